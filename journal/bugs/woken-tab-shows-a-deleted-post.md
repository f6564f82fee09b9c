# A tab that woke showed old text, and hid a hole

**Found by** a model that tested the static site in real browsers.

**How it showed.** After a minute hidden, it kept deleted and edited posts, and joined its old rows to the newest 50 with no note.

**Cause.** The screen's copies beat those of the stored page.

**Fix.** The stored page replaces every row that was not pushed since it was asked for.

**Test.** `feed.spec.ts`.

**Cost.** None.
