# Refilling a relay

A steward copies the log, the keys and the chat to a relay that lacks them. The owner's client does the same when the community moves, and then drops the old relays. Until
now every test of it ran on a LAN, where a refill is over in moments. Four independent checks in a row each found faults.

## It held up bans

**How we knew.** A new scenario, `dealt-ahead-to-liars`, gave the staff home lines and had three relays discard most of what they acknowledged. It failed: a ban took 6.9 s to lock out, against a limit of 5.
The steward kept finding the liars behind, and sent them 80 MB in 50 s. Each had 1 MB in flight, so all else waited 1.35 s at every step, and up to 7.5 s where the copies were ahead of it in the same queue.

| Option | |
| --- | --- |
| One allowance for the copies to all relays | Not built. A liar that never acknowledged would keep all of it |
| A window that follows the delay, as in LEDBAT | Not built. A relay chooses its own delay |
| **A second queue for each relay, served last, with 128 KB in flight** | Chosen. That still fills a home line to one relay 50 ms away |

| `dealt-ahead-to-liars` | Before (f4f8736) | After (f84e026), twice |
| --- | --- | --- |
| Lockout | 6.9 s | 1.3 s, 1.6 s |
| p99 from send to read | 1,360 ms | 467, 459 ms |

A far relay is now refilled with large events up to eight times more slowly, which we did not time. Liars who know what is coming can acknowledge it early, and draw it out at full speed; no scenario does so.

## It could stop early, and say that it was done

**How we knew.** The next reviewer read the mend above, and saw that it made an old fault likelier. A refill stops fetching while 1,000 copies wait. Its search took that pause for the silence of
its sources, and ended after 5 s. Copies also expired after a minute, without a word. The audit looks for only three events, so it then passed.

We wrote the test first. **Moving 4,000 messages to a relay that takes ten a second left it with 749 events, and reported success.** The old relays would then have been dropped.

- The pause no longer counts as silence.
- A copy that expires, or a search that no source finishes, now marks the refill as unfinished. A member who asked for it gets an error, and both sets of relays stay listed. A steward begins it again later.
- Copies that a member asked for may wait an hour. A steward's wait a minute, since it cannot tell a slow relay from one that is stalling the refills of the others.

So a steward never finishes with a relay that takes fewer than about 25 events a second, where it used to stop in silence. Remembering how far it had come would mend that, and is not built.

## Our first mend was too strict, and not strict enough

It passed every scenario, and the third reviewer found seven holes in it by reading. Copies that a relay refused still counted as done, and so did a refill whose only source was down. A stalling
relay could restart it for ever. And we had lifted the limit on a straggling source, so that a liar could serve junk without end. We also saw that one liar among the relays that stay could now fail any removal.

A requested refill now succeeds if **a majority of its relays took everything**, and waits long only for a copy that has yet to reach a majority. No rule tells an old relay that will not serve from a liar that
should be dropped, so the owner decides, with `--anyway`. The app has no such choice yet.

The fourth reviewer ran the real command, and lost history twice more. Putting the limit on stragglers back had cut off an honest source, the only one that held the chat, because two empty ones had finished at once:
2,559 of 4,500 messages arrived. A requested refill now waits for every source that is still serving. And an old relay that is out of reach was dropped without a word, which we had always done so that a
dead relay can be removed. It still is, with a warning on the command line. A last reading found that a source which broke off half way was excused by any other that finished; that is now an error too.

What is still not checked is in the [threat model](../docs/security/threat-model.md#relays).
