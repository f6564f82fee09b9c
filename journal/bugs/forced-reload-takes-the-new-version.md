# A forced reload took the new version

**Found by** a model that tested the static site in real browsers.

**How it showed.** Every later tab ran a version that she had not accepted.

**Cause.** A page from the host made its version the one in use.

**Fix.** Such a page goes back to the copy before it starts a worker. The screen for a breakdown offers the update, since that is the way out of a broken version.

**Test.** `site/installed.spec.ts`.

**Cost.** None.
