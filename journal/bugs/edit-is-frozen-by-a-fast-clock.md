# A fast clock froze an edit

**How it showed.** A member whose clock was fast edited a post while offline. Their next edit was saved, but nobody was shown it.

**Cause.** The edit with the latest date wins, and offline the clock cannot be corrected.

**Fix.** An edit or a reaction is dated after the author's last one on that post that this device has stored. Another device of theirs must have read the channel since, as it has when it shows the post.

**Tests.** `disk/fast_clock_freezes_an_edit`.

**Cost.** One query before each edit or reaction.
