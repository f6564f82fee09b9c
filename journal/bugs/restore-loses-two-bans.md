# Restored relays lost bans that a member still held

**Who found it.** A model that tested keys from outside.

**How it showed.** While the owner was away, a moderator banned two accounts, each with a rotation. All the relays were then restored from a backup, and the owner returned. She never learned of the bans, though a member who held them was online.
Those who missed them sent under a key that the banned could read. With one ban, everyone agreed again.

**Cause.** A member put back from its disk only the community's newest rotation. Once every relay had denied its past, a lone junior's waiting rotation held no sends. The past went with a rotation [only under a small quorum](late-adoption-in-a-rift.md).

The same fault lost a removal from a private channel, a demotion, and a ban that no rotation had followed. A running member checks a head of its log once, and a restore did not make it look again.

**Fix.** `replication/lost_past.rs`. A member asks whether the relay has anything at the parent's address, and if not publishes a pack of its past. It goes on backwards until it meets what the relay has.
It asks the same of a head that is older than the stores of most relays, once they have been refilled.

| Tried | Result |
| --- | --- |
| Carry the past under any quorum, as across a partition | One line, but every member publishes. With 40 devices online among 1,000 members, a relay gained 46 packs and 2.3 MB. And 40 KB was all that came back |
| Ask first, after a random wait | One pack and 0.2 MB. With 1,000 devices online among 5,000 members, one pack and 1.6 MB. The rest is each member's copy of the rotation, as before |
| Leave each older pack at its own newest event's address alone | Readers drop a pack whose past they lack before they look further. Each now also has the first one's address |
| Put a lost head in the pack | A reader who got a private channel's rotation by itself looked only at its parent's address |

**Tests.** In `hostile::restored_relays`: `a_member_gives_restored_relays_the_bans` and `…_the_other_removals`, which failed before, and `of_many_members`, which fails with the one line.

**Cost.** One small question to each relay for each such head or parent, once on a connection. A few members upload up to 256 KiB to each relay that lacks it. No format changed.

## What is left

`long-loss-outlasts-a-restore`. A message can go out under the old key until a member who holds the ban has been online, as in [`stale-owner-vouches`](emptied-old-relays-take-a-stale-post.md). Beyond that, a steward who holds it is still needed in three cases, for which no fix was tried:

- The relays have lost more than 256 KiB of the log. That bound limits what a relay which keeps nothing can cost. `a_member_gives_back_more_than` is expected to fail.
- A stock relay does not say that it was restored, so a running member does not check its heads again.
- Anything at the parent's address counts as its past, so junk there stops members from publishing.

## Later

A member now gives back the whole past, checks its heads on each new connection to stock relays, and takes only a signed event as present. See [the decision](../giving-back-a-lost-past.md). Until a holder has been online, the ban still looks as if it was never made.
