# A waiting ban held its target's posts only during the search (partly fixed)

**Who found it.** A model that tested [the hold](chat-overtakes-a-ban.md) from outside.

**How it showed.** A reader had a ban and the rotation after it, but no relay had their past. Her sends stayed held. Once her first search had failed, she showed the banned account's new posts.

**Cause.** Two things hold sends: a gap, until one search has failed, and a rotation that cannot be judged, until it can. The reader was told only of the first.

**Fix.** While such a rotation of the community holds sends, the waiting bans and kicks of all sitting staff hold their targets' posts (`CatchUp::believed`).
Nobody can be singled out by that: it lasts only while the reader can send nothing, which she is told, and a demotion of the ban's or the rotation's signer ends it.

| Considered | Why not |
| --- | --- |
| Believe those whom `blamed()` names | That is the rotation's signer, who is usually a steward and did not sign the ban. It also names the signer of a private channel's rotation, who could silence a member while public chat went on |
| Hold for as long as the ban waits | A moderator could silence a member for good, with nothing in the log to see or undo |

**Cost.** A look through the waiting events in each turn of `sync/`, only while such a rotation waits.

**Tests.** In `hostile::overtaking`, `a_waiting_ban_holds_its_targets_posts_for_as_long_as_a_rotation_holds_sends` and `what_such_a_ban_held_is_shown` failed before the fix. `a_moderator_cannot_silence_a_member` guards it.

## Still open

A ban with no rotation above it, whose past a quorum says it lacks, holds nothing after the search. A reader cannot tell it from a made-up one, so holding on would let a moderator silence a member.
`hostile::overtaking::a_ban_with_no_rotation` is expected to fail, as `ban-without-a-past-holds-nothing`. It and `but_not_for_good_if_that_past_is_withheld` cannot both pass while a post is only shown or held.

**An attempt that failed.** Readers held the target's posts for as long as any sitting staff's ban of it waited. The expected failure then passed, and three tests showed a moderator silencing a member for good with a ban that never counts.
Until the past comes, a reader gets the same answers in both cases, so any rule shows both posts or holds both. Once it has come, the store [hides what is dated after the ban](post-after-ban-stays.md).

## Closed by a third verdict

A waiting ban marks its target's posts for as long as it waits, and holds none. See [the decision](../a-third-verdict.md).
