# A lockdown that arrived late hid what had been said meanwhile

**How it showed.** An admin's `moot lockdown on` was signed, but no relay took it, and the command exited as queued. Members went on talking. Her next command delivered it,
and every post from in between vanished for every reader, with exit code 0. Timeouts and announcement-only channels did the same.

**Cause.** A restriction starts when it is signed, and readers hide what is dated under it. New readers always did. Since [stored posts are judged again](bug-post-under-a-timeout-stays.md), those who had seen the posts lost them too.

**Fix.** If a restriction is saved over 30 s after it was signed, and nothing has replaced it, its author's client signs it again to start now. Readers go by the newest edit, so the posts come back. A timeout keeps its end.
Readers cannot put this right alone, since they must agree and only the author knows when the relays took it.

**Tests.** `hostile::restrictions::a_restriction_that_reaches_the_relays_late`, `hostile::restrictions::a_late_lockdown_is_not_started_again` and `disk/late_lockdown_hides_saved_posts`.

**Cost.** A second entry in the log, and the posts are hidden for the moment between the two. A client that was killed before it heard that its restriction was saved signs it again too, which shows what altered clients had posted under it.

**Still open.** Posts from a delay of under 30 s stay hidden while the setting lasts. So do those from a longer one, if the author loses her role or her device before she can sign again, until other staff give or end the restriction.
The read gives no sign of it. `hostile::restrictions::a_restriction_that_is_under_half` and `a_late_restriction_that_is_never` are expected to fail, for a lockdown and for a timeout.
Their control is a delay of 60 s after which the author stays online. No fix has been tried for either case.
