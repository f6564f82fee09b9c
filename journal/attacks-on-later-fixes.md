# Attacks on the later fixes

An independent review attacked the fixes that nobody had attacked yet, and then those for slow starts and slow lines. It read each for its weakest assumption, and played that on the virtual clock.
**Nothing was played on real processes.**

## What broke

| Fix under attack | Attack | Now |
| --- | --- | --- |
| Telling the last of 16 mentioned members | The client is upgraded before its relays. They refuse the deletion, which then holds up every later message. Any other refusal does too | [Fixed](bugs/refused-message-holds-the-outbox.md) |
| Moves | A private channel is deleted before a move, and restored after it | [Fixed](bugs/move-drops-deleted-channels.md) |
| Reading from former relays | A move from three relays to more, while two of the three are silent | [Fixed](bugs/few-former-relays-hide-a-message.md) |
| Signing late restrictions again | With 60 timeouts on relays that take an event a second, each is late again, and their author's messages wait until the timeouts end | [Fixed](bugs/late-restriction-hides-saved-posts.md), since nothing is signed again |
| Refills | A steward on a line of 500 kbit/s refills a stock relay. Her connections die behind the pages, so it never ends, and her sends wait for minutes | [Fixed](bugs/stock-pages-fill-a-slow-line.md) |
| Turns for a starved gap | A relay drops the fetch of one turn, and the siege ends before the next | [Fixed](bugs/dropped-turn-strands-a-gap.md) |
| One list of buried removals | A moderator signs 520 bans that are dated a year ahead. Or a signer who was cut off for 20 minutes has left 60 envelopes of one ban. Either way a buried ban is missed | Fixed, in `buried_removals.rs`. Both attacks were played again, and failed |

If the only holders of a buried ban answer 1.5 s later than the rest, it is still missed. At 0.9 s it is found. That takes more than three faulty relays, like [`slow-holders`](bugs/slow-holders.md).

## What held

About 780 random runs had 250 steps each, on three, five or eight relays of either kind or of both. They mixed:

- changes of some or all relays, one after another, after which the old ones were switched off;
- kills, also of the owner in the middle of a move, and some that lost the last second of the disk;
- relays that were down, restarted, wiped, up to 4 s late, limited in rate, or that kept nothing;
- slow lines, fast clocks, and second and new devices of the owner, an admin and a member;
- rotations that raced a demotion, bans, pardons, leaves, and a private channel that the owner was mostly not in.

No run lost a saved message, gave a whole page that lacked one, kept one from a follower without reporting a gap, sent under a key that was 10 s stale, or panicked.
In 11, a send or a move had not ended some minutes after the faults had. All but one of those had stock relays and slow lines, and were played before pages from stock relays followed the line. The other was a move on rate-limited relays, which ended after 12 minutes.
Of some 80 runs after that change, one had a move unfinished after ten minutes, with stock relays that limit events, liars and slow lines. Runs like it were [traced later](bugs/slow-line-drags-out-a-move.md).
The program that played them was not kept.

**Only read, and nothing found.** The pool's changes for the peak, batches of envelope keys, the bookmarks and rests of comparisons, the wait for slow holders, lent text keys, cancellations that are given to relays again,
the mending of a relay's journal, the single question about all staff on stock relays, sends that no longer wait for the past of former staff,
the signatures that are no longer checked, and the wait for a rotation's announced past.

**Seen by reading, and shown later.** A private channel with no members was not copied in a move, which [is fixed](bugs/move-drops-empty-channels.md).
After relays have only been added to a list of three or fewer, a read does not say that it may be incomplete when two of the first are down. That [is fixed too](bugs/added-relays-hide-a-message.md).
