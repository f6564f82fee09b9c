# A follower prints a message from its first seconds late

**How it showed.** Seed 8263 broke `prompt_delivery` in [the runs on the final code](../runs/under-load.md#from-seed-8200-on-the-final-code). Nothing was lost.
`moot read --follow` was started beside three liars, which sent junk and then left requests unanswered. It printed nothing for 12 s.
One message, sent 6 s after the start, came only with the first page of history, 13 s after it was saved. It was what was left of [an earlier bug](follow-waits-for-history.md).

**Cause.** New messages overtook a slow first page only if they came live and were sent after the command had caught up. Their 5 s of waiting also began only then.

**Fix.** Both are counted from the command's start, and a message from that time is printed even if it comes as history.

**Test.** The story `disk/post_during_a_slow_start`. Seed 8263 broke in only four of eight runs, so a run that holds proves little.

**Cost.** After a start of over 5 s, messages from that time are printed before the earlier ones, however soon those come.
