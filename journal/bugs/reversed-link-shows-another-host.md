# A link was drawn with another host than its own

**Found by** a model that tested the static site in real browsers.

**How it showed.** After U+202E, `https://evil.example/#/…knab//:sptth` read as `https://bank.example`.

**Cause.** Any link whose letters were its address was trusted.

**Fix.** The true host is shown unless the words plainly begin with it, and always in a post with a character that steers direction. It has a box of its own.

**Test.** `markup.spec.ts`.

**Cost.** None.
