# Judging a message that was sent before a restriction

**The problem.** Readers judged every message by its author's present rank, and by whole seconds. An independent review showed that
demoting an admin erased their announcements on every new device, and that a timeout hid a message saved earlier in the same second.
Looking for others of the kind found three more:

- A demoted moderator lost what they had said in a lockdown, and their quick posts in slow mode.
- A lockdown, an announcement-only channel and slow mode each compared whole seconds, as a timeout did.
- A moderator could sign a timeout and a removal against an admin. They had no effect until the admin was demoted, and then hid the
  admin's messages.

It also went wrong the other way. A timed-out member who backdated a post was shown as normal: live for the first 5 s, and in history for ever.
What a moderator had removed did stay removed after their demotion.

## The options

| Option | Why not |
| --- | --- |
| Judge by the fold at the message's `head` | The author chooses the head. A demoted admin could cite an old one and announce for ever |
| Give control events dates in milliseconds | Two clocks differ by more than that, and the author chooses the date too |
| Have staff sign a list of the messages that came before | It is the only real proof, but the signer would need every channel's history, private ones included |
| **Use date, head and epoch only against the author, and mark the rest** | Chosen. It is the rule that banned authors already had |

Only the last was built. A live message is judged by the restrictions that the reader holds now. An older one is hidden if its date,
head or epoch shows that it came after the restriction, and otherwise is shown as "date unverified". Edits about a member count only if
their signer outranked that member both then and now. `docs/reference/protocol.md` has the rules.

## What it costs

- A message that is on its way when a timeout or lockdown arrives is hidden live, and appears when history is next fetched. The old 5 s of
  grace showed it, but showed backdated posts too.
- During a lockdown, everything by members that a device fetches is marked, and so does not notify or count as unread. That includes
  what it missed while offline. At first we did not pass those on as new either, and an independent review found that a bot which was
  cut off for 18 s never saw a message from 8 s before a lockdown. They are now passed on with their mark. So a restricted member can
  get a backdated post, marked, in front of a follower who reconnects, as they already could in history. A stored message loses its mark if it is fetched again after the restriction has ended.
- A reaction cannot carry a mark. Dropping all of them during a lockdown would hide honest ones, so a backdated one is shown.

Six of the eight tests in `crates/lab/tests/hostile/restrictions.rs` failed on the old code. The other two guard what was already right.

## Making the mark last

A marked post lost its mark when it was fetched again after the restriction, and a lifted restriction counted for nothing. So a post that was openly dated within a lockdown became an ordinary one when that ended.

| Option | Verdict |
| --- | --- |
| Go on hiding what is dated within a lifted restriction | Lifting is the remedy for a rogue's lockdown, and for one that the other side of a partition never heard of. It would lose saved posts for good |
| Mark for good all that is dated before any lockdown | One lockdown would mark the whole history of every member, and the mark would single out nothing |
| **Mark for good what is dated within a lockdown, or before the end of its author's timeout, and clear no stored mark** | Chosen, and the only one built |

A device that had the honest posts before keeps them unmarked, so the backdated ones stand out there. One that first loads history during a lockdown keeps the mark on all of it.
Edits and reactions still lose theirs. They show no date, and could as well have been made afterwards. Each post of history costs three more lookups in the fold, and a live one none.
