# A newcomer without history could never read what followed her approval

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** `approve` was run beside a steward, for an applicant who was offline. No rotation came until she connected. The same befell a kicked member whom a greeter approved before any steward started (`later-steward-never-keys-the-readmitted`), and one whom a greeter's steward admitted (`greeter-admits-without-a-key`).

**Cause.** Only the signing process learned that a rotation was needed. Stewards looked only for the readmitted, and only among new events.

**Fix.** Every steward looks at all admissions since the current epoch, through a new index of the fold: in full at a start or a new epoch, and otherwise at each new one. A steward admits nobody unasked who needs a new epoch unless someone who may rotate is online. So the greeter's story cannot be played to its end.

**Test.** `hostile::newcomers::an_approved_newcomer_who_is_away`, `hostile::newcomers::a_greeter_admits_nobody`.

**Cost.** A few lookups for each admitted member, on each steward.

## The posts before her rotation

**How it showed.** What was said in public channels between such an admission and its rotation stayed closed to her: a few seconds, which is when people say welcome, or hours if a greeter approved her with no steward online.

**Fix.** Whoever may rotate publishes the admission together with its rotation. A sender who has the one without the other waits (`keys/newcomer_hold.rs`). A greeter's approval is refused while nobody who may rotate is online, and the applicant stays in the queue.

| Considered | Why not |
| --- | --- |
| Hold sends with no limit, as private channels do | A greeter, or an older program's `approve`, would stop the whole community until a steward came |
| Senders seal those posts again after the rotation | A sender who is gone by then never does |

**Tests.** `hostile::newcomers::a_newcomer_without_history`, `a_greeter_approves_nobody` and `a_greeters_made_up_admissions`.

**Cost.** Such an admission, and whatever its signer signs next, is kept back for up to 3 s. Everyone's sends wait for the rest of the rotation, or for all of it after a greeter's admission.

**What is left.** The wait ends 15 s after the admission. If the last steward stops just then, later posts are closed to her until one is back. `a_newcomer_misses_no_post_if_the_last_steward_stops` is expected to fail.
A steward of an older program does not rotate for a greeter's admission, so beside one, senders wait those 15 s in vain, once in an epoch (`newcomer-holds-beside-an-old-steward`). Its announcements do not say how old it is.

**An attempt that failed.** We took the limit off the hold. The newcomer then missed nothing. But a greeter's made-up admission stopped all chat while no steward was online, and so would a real one beside an older steward.
`a_greeters_made_up_admissions` and `no_send_waits_for_a_newcomers_rotation` failed. A sender sees the same in the two open cases, an admission with no rotation, so no length of the hold mends both.

Senders could keep such posts and seal them again once the rotation comes. That was not built: the copy has a later date and key than a moderator's deletion of the post, so the newcomer would read deleted text.

**Left to try.** A greeter could ask a steward to admit, and sign nothing herself. That takes a new kind of request, which older stewards would ignore.

## Later

Staff who may not rotate now ask a steward to admit, and the timed hold is gone. See [the decision](../who-admits-a-newcomer.md). That ends `newcomer-misses-posts-before-her-rotation` and `newcomer-holds-beside-an-old-steward`.
