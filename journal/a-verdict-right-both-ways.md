# A verdict that is right both ways

[The verdict](one-verdict.md) had been built to err on the side of doubt. [Attacks on it](attacks-on-tallies.md) and [a review of the changed tests](changed-tests.md#what-the-weaker-tests-hide)
found three wrong answers, and a dozen healthy communities that read as lost. Paths are under `crates/client/src`.

## How it showed first

`e2e::rescue::an_owner_moves_the_community_from_its_last_relay` failed on a fast machine. It makes a channel after a rescue, and reads it.
We guessed at a race within one second. In fact a list of relays counted for 30 s after the next, so the test had passed only where its other steps took longer than that.

## The rules that changed

| Rule | Closes | Not chosen, and why |
| --- | --- | --- |
| **Causes before dates.** A list or a store whose end is in the past of a channel's creation, or of the reader's first key, is no evidence for that read | The failed test, and a channel that is made within 5 s of a wipe | Less slack: any slack is a race |
| **A change is tallied as soon as its second is over.** That round claims up to the present, and the next reads those seconds again | Relays that are wiped in turn seconds apart. It took 60 to 75 s between wipes, and now takes under 12 | Believing a finished refill: a mark names no ids, so a later rollback would not show |
| **A change that only adds relays ends with a tally.** The old list then counts for 13 s, where it was 30 | Reads without the first relay, after `relays add` with no steward | A tally that claims the rest of the 30 s ahead of time. Two relays that were wiped within them would pass for whole |
| **A store lacks what its ancestors lacked.** A backup's date is always believed, and a reset records it | All history was in doubt after a restore, if nobody had tallied it. `copy-hides-an-earlier-wipe` | Believing dates only before the switch of format |
| **An acceptance is a handover** to the relays of that moment. Their later readings are claimed under a source of their own | `acceptance-ends-with-a-relay` | Claiming them as ordinary readings: undoing the acceptance would then forget the loss |
| **A store counts against a list only if it began while its relay was on it** | `relisted-relay-is-called-lost` | |
| **A purge ends a signer's word only from then on,** and her power to raise an alarm | `purge-voids-tallies` | Dropping all her tallies, which nobody can make again. The price is that a purge no longer unmasks a false tally from before it |
| **A tally says how long the relays kept chat.** An id that can have expired raises no alarm, and accounts for nothing | `expired-post-is-called-missing` | Counting it as found, which would hide a wipe after the retention was raised |
| **A reset is undone only by its entry, and only while its relay is listed** | `undo-forgets-a-loss` | |
| **After the switch, a change of owner is an action that earlier programs cannot read.** They never learn of the heir, so they stay stopped | `heir-unstops-older-programs` | The heir signing the switch again: earlier programs go on until she has been online |
| **A search or an export always fetches the last 15 s, and asks again for time that it had found lost** | `search-lacks-the-newest-post`, and one cause of `untraced-false-alarms` | |

## A purge ends her word after all

Keeping a purged member's earlier tallies let a read exit with 0 without a post that she had left out (`purge-keeps-a-false-tally`). No reader can tell whether she did, and a warning would leave the exit code wrong.
So they count for nothing again, and the owner's acceptance ends the doubt, as for a thief's keys. It arises only if nobody else tallied that time and most of its relays have since been replaced. A ban without a purge keeps her tallies.

## What an early tally risks

A post can reach the relays some seconds after its date, and so after an early tally has claimed that date. If its holders are then replaced one at a time, each refill copies it. If they are replaced at once, the seconds just before that are untallied,
so a read that reaches the present is incomplete anyway. Only a page that ends between the post's date and that time is wrong, and only if no later round had listed the post.

One race remains. A relay acknowledges a post and is wiped, the sender does not notice, a second relay takes the post only after the refill has read it, no third ever does, and the second is wiped within 30 s.

## What cannot be known

| Case | It looks just like | So |
| --- | --- | --- |
| Two of three relays are restored at once, and the third stayed up | The third was cut off from a sender, whose post the other two saved. No relay's outages or heartbeat show that | The time since the later of the backups and the last tally is incomplete. a0c9632e called both whole, which was `majority-restored-while-the-third-was-down` |
| Most relays were wiped in turn under a0c9632e | All were wiped at once, and then all but one again. Marks name no store, and an old envelope says nothing of older ones | The owner accepts that time once, after the switch of format |
| Every relay is replaced while no member of a silent channel is online (`silent-channel-is-called-lost`) | The same, with posts | Incomplete until she accepts it |
| A member gives a wiped stock relay the log before any staff see it empty (`emptied-relays-answer-is-final`) | A relay that was never given the post, for every later reader | Members hold back while an absent relay may be the last holder. Otherwise the refill has copied from every holder that is left, so a post is lost only if all of them were wiped. Staff's tallies show that. Taking a member's word for a wipe would let any member mark all history as lost |

A post that its sender repeats after its date was tallied (`repeat-is-in-no-tally`) is now tallied by a steward who meets it as it comes from stock relays. On relays with feeds her client lets it pass, and the cause was not found.
We guessed that it looked like the end of a stall, and then that the other relays named it too late. Neither steady chat nor asking again for 8 s helped. They had named it too early: the pool forgot who had announced an id once its envelope came, so the post seemed to be on a minority. It now keeps that for late envelopes.

## Cost with age

Each round went through all of a scope's rotations five times. `replication/tallies/outlook.rs` keeps the result until a rotation, a key or a verdict on staff changes, and a round takes only the addresses of its own dates from it.
So a round at rest does no work for older epochs. The first round after a rotation still goes through them three times. This was not timed.
