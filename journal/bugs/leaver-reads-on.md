# Someone who has left reads on until the next rotation (partly fixed)

Found by a model that tested the clients from outside.

**How it shows.** Ann leaves, and a steward answers. Bob posts 25 s later. Her `moot read` prints his public posts under the warning that nothing new can be read.
`moot thread` on an old post of a private channel printed its new replies, and her search and export then had that channel's later posts. If she rejoins, she reads that part of her absence. A kick in place of the leave gives her nothing.

With a steward online the key changed after 600 s, and her reads stopped. With only a short command by the owner each minute, it had not changed after 724 s.

**Cause.** A leave [waits for the next rotation](../starting-design.md), or for `LEAVE_ROTATION`, which a steward counts from when it sees the leave. Private channels go on meanwhile, so she holds every key in use.
Her client cut a search of a former private channel at her removal, but not threads, links or the fetch for reactions. 0fc936e held the same keys, and did not ask for the private posts.

**First fix.** Those fetches of a private channel now end at her leave. `e2e::export::someone_who_has_left_fetches_no_later_posts` tests it, under keys that outlast the leave.

**Second fix.** In a scope of up to 1,000 members a leave is rotated out at once, but no sooner than 60 s after the scope's last rotation (`steward/schedule.rs`). Each scope goes by its own size, so that covers the small private channels and roles of a large community.
A member who leaves and returns can force no more than before: returns already take a rotation in 38 s, and leaves wait longer than that, so they ride along. `hostile::churn::members_who_leave_and_rejoin` still holds.

**Cost.** Up to one rotation a minute in a small scope that people keep leaving, in place of one in ten minutes. Whoever comes back soon after leaving now needs a new epoch, and so a steward who may rotate. Tidewater's own key changes as often as before.

**Tests.** Three of `hostile::leavers` failed before it, and `e2e::export::someone_who_has_left_reads_no_later_public_posts` was an expected failure.

**Still open.** `hostile::leavers::in_a_large_community` is expected to fail.

| Case | Why it stays |
| --- | --- |
| Over 1,000 members: ten minutes | Tidewater loses 120 members a minute, so it would rotate ten times as often at its peak. That was not measured |
| Up to a minute after the last rotation | A rotation for each leave would let any member force them |
| A private channel with none of its staff online waits for the community's key | Its senders could hold their posts and deal a key, as after a kick. Anyone who may pick its role could then hold it up again and again. Not built |

## Later

Every scope now rotates a lone leave out at once, and later ones in batches of 42 s to two minutes. See [the decision](../batching-leaves.md).

`hostile::leavers::a_leave_soon_after_a_rotation_leaves_the_key_in_use` is expected to fail. Two more fixes were weighed, and neither was built:

- **The bans' 38 s at every size** takes about 15 epochs in `tidewater`, whose limit is 12.
- **Answering a leave only when its rotation is due** would list her as a member for as long as she can read, and would cover the time without a steward. She would read just as much, and `moot leave` would take up to two minutes after any rotation.
