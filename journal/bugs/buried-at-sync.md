# An equal's junk hid a rotation from a sync

**How it showed.** An independent attack on the fix for [stock-sync](stock-sync.md) found it. Stock relays did not push a rotation, and a message went out under the old key.

**Cause.** A moderator's junk, dated ahead, filled her tier's answer to the sync.

**Fix.** Whoever fills an answer is left out of it, and is asked about apart.

**Test.** `hostile::stock_tricks::an_equals_junk`.

**Cost.** A sync with a stock relay asks more questions.
