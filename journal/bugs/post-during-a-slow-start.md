# A follower prints a message from its first seconds late (open)

**How it showed, and the likely cause.** Seed 8263 broke `prompt_delivery` in [the runs on the final code](../runs/under-load.md#from-seed-8200-on-the-final-code). Nothing was lost.
`moot read --follow` was started beside three liars, which sent junk and then left requests unanswered. It printed nothing for 12 s.
One message, sent 6 s after the start, came only with the first page of history, 13 s after it was saved. Probably the command had not caught up by then, so this is what is left of [an earlier bug](follow-waits-for-history.md).

**Fix.** None has been tried.

**Test.** Only `make under-load SEEDS=8263` has shown it. A seed fixes the plan and not the timing, so it may hold when it is played again. It broke in four of eight runs, two of them on 120caf3, where a message was up to 23 s late.

**Cost.** None, since there is no fix.
