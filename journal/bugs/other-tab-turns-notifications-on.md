# Another tab turned notifications on again

**Found by** a model that tested the static site in real browsers.

**How it showed.** They were switched off in one tab, and a change of channel in another undid that.

**Cause.** Each tab wrote its whole copy of the preferences.

**Fix.** A tab reads them again on each other tab's change, and before each of its own.

**Test.** `site/installed.spec.ts`.

**Cost.** None.
