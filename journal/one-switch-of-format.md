# One switch of format

**The problem.** Resets and acceptances needed room in the log, and posts needed room to name what their author had seen. Filters, reports, imports, polls, profile pictures and checkpoints
will need more. Released programs take an unknown field for a malformed event, and stop sending when the owner signs an unknown action. Asking each owner to stop her members' programs once is acceptable. Asking for every feature is not.

## In the log

| Option | Verdict |
| --- | --- |
| Three new actions: switch, reset, accept | Each needs its own index in the fold, a command, a stored form, and cases in undo, reissue and the queue. And the next feature needs a fourth, which stops every program again |
| New field tags in an ordinary edit | A released program calls the event malformed, so it never places anything after it, and says only that it is catching up |
| **One new field, an extension, whose kind names the permission that it needs** | Chosen. It travels under action 128, which released programs read past. A version that does not know a kind still gives the same verdict and fingerprint. Undo, reissue and the audit log needed a few lines of words |

Known extensions have no variants of their own. Edits must be sorted by their fields, and two versions that knew different kinds would have sorted them differently.

A reset was first one number for each relay. Of two concurrent edits one wins, and not the greater. Taking the greatest of the concurrent ones would have let a losing edit count while `undo`, which looks at winners, could not reach it.
So each reset is a flag of its own, with its second inverted in the subject. The newest is one lookup, and each is undone like any edit.

An acceptance carries the time at which it was given. Without that, accepting the past once would also have excused every later loss of it.

A new community has the switch in its first edit, so founding takes no further event.

## In a message

| Option | Verdict |
| --- | --- |
| A new body for posts | Bots and 40 places in the code match on the two bodies that there are. Polls and pictures would each need another |
| Any body wrapped under tag 128, with a list of extras | Built first. Released programs skip it quietly. But three independent decoders in the black box read a post's text at a fixed place, and one of them would have stopped checking posts without saying so |
| **The list of extras at the end of the sealing** | Chosen. The body stays where it was, the id covers the extras, and unknown ones are passed over. Released programs count such a post as junk, but by then they have stopped |

A post that names three others grows by 27 bytes before padding. [The order that follows](order-follows-causes.md#naming-what-was-seen) is worked out when posts are shown.

**A trap.** A released program in a switched community fetches a span, drops the posts that it cannot read, and stores the span as fetched. After its upgrade the home would have called those pages whole.
So the first start after an upgrade reopens all time since the switch.

## Flags that had no field

| Flag | Was | Is, once a community has switched |
| --- | --- | --- |
| A list of relays will be confirmed | A final line break | True of every list after the switch |
| A list of file servers is open | A final line break | An extension in the same edit |
| The date of a role's pick | The `identity` of its admission | Action 129 |

The earlier forms are still read, and are still written until the switch. The short form of an opening, which only 0fc936e needed, is gone.

## What went wrong

- The black box decodes the log by itself, and failed on tag 128 until it was taught it.
- Every event's id changed, and two seeded tests then failed. One found [a client that never sent again](bugs/rewound-majority-stops-sends.md). The other, `a_new_device_downloads_the_log_once…`, gave 1.45 to 1.58 against its bound of 1.5 in eight variations.
  A member's comparison fetches the old envelopes that a relay lists beyond the common page, as one does that lacks some new ones.

## What is left

A released program stops only while the present owner has signed something that it cannot read. After a change of owner it sends again, and lacks the posts that have extras, until the heir signs an extension.
Having her program do so unasked was not built: whatever an heir signs first also settles which of a thief's guests she has seen.
[It was later fixed](a-verdict-right-both-ways.md) by writing the change of owner so that such programs cannot read it.
