# Attacks on the fixes for removal

An independent review read the fixes for sends under a stale key, for hostile staff and for requests that never end, and attacked the weakest assumption of each.
It used the keys of a moderator, an admin, former staff and plain members, and lying or stopped relays of both kinds.

Every attack was played on the virtual clock of `crates/lab/tests/hostile`, with the real client and simulated relays. **None was played on real processes.**
Those that broke something are in `hostile::crafty_staff` and `hostile::stock_tricks`. [The index of bugs](bugs/README.md) says which are fixed. Most of those that held were not kept as tests.

## Sends under a stale key

| Fix | What broke it | What held |
| --- | --- | --- |
| [stock-sync](bugs/stock-sync.md) | An equal's junk, dated ahead, hid a rotation from the sync (`buried-at-sync`). Four large envelopes came again with every sync, so nobody on a slow line could send or ban their signer (`heavy-syncs`). With no attacker at all, a dozen rotations in one second hid the community's (`many-rotations`) | A stranger's large envelopes, on a line of 1 Mbit/s |
| [uncited-ban](bugs/uncited-ban.md) | Before it, twenty junk envelopes [hid an equal's ban](bugs/crowded-out.md). One liar could then [drag out](bugs/dragged-look.md) the look past such junk for 30 s | Events that are not envelopes, in one second or in several. A moderator whom the returner had never heard of, with junk among the rotations |
| [shown-to-one](bugs/shown-to-one.md) | An [envelope that no relay stores](bugs/unstorable-envelope.md) | An envelope that lacks the event's own address |
| [empty-relays-vote](bugs/empty-relays-vote.md), [strangers-copy](bugs/strangers-copy.md), [irremovable](bugs/irremovable.md) | | These were only read. The ways round them that we saw need more than three faulty relays |

## Hostile and former staff

| Fix | What broke it | What held |
| --- | --- | --- |
| [hidden-past](bugs/hidden-past.md) | The hider resigned, and so no longer counted as staff (`hider-resigns`) | A parent that was given to one, four, five or eight relays, and then deleted or wiped from three. A deleted event two levels below an admin's rotation. A hidden past below a new moderator's grant. In the last two the returner waits, as the fix intends |
| [withheld-parent](bugs/withheld-parent.md) | The missing parent lay below a long chain (`long-chain`). The rotation was [of a private channel](bugs/private-orphan.md) | Such rotations by a banned admin, dated far ahead, before and after a restart |
| [drip-feed](bugs/drip-feed.md) | A [steady stream](bugs/steady-stream.md) just under the limit for floods, on stock relays and a slow line | A ban, with or without a reason, while its target signs a rotation without keys twice a second |
| [returner](bugs/returner.md), [private channels](bugs/private-channel-reopened.md), [no-history](bugs/no-history.md), pardons and invites | | These were only read |

## Requests that never end

| Fix | What broke it | What held |
| --- | --- | --- |
| [shut-out](bugs/shut-out.md) | Events that are not envelopes had become free. So [every start downloaded them all](bugs/odd-heap.md), and one liar could [fill its answers](bugs/free-answers.md) with them | |
| [closed-subscription-burst](bugs/closed-subscription-burst.md) | A [member's flood](bugs/flood-cuts-off.md) in a channel | Bursts of 1.2 MB every 5 s among the rotations, and in a channel without its write key |
| [unanswered-once](bugs/unanswered-once.md), [endless-answers](bugs/endless-answers.md) | | These were only read. A liar can make a client ask again only of that liar, and the waits double |
| [overlapping-gaps-hold-sends](bugs/overlapping-gaps-hold-sends.md) | | This was only read. It releases a send at most 9 s after a quorum was asked, and never while a rotation waits |

## What the breaks had in common

- Most were made by a fix. Each new question to the relays was one more answer that staff could fill or a liar could drag out, and each kind of byte that became free was one more way to fill a line.
- "The newest few" is safe only against those who cannot write there. Equals can, and so can an honest steward with many channels.
- Many need stock relays. Those send every envelope whole, eight times, so a limit on what one signer publishes says little about a member's line.
