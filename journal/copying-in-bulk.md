# Copying in bulk

A refill or a move copied 200 events a second, so a million messages took 83 minutes for each relay. The aim was three minutes at 100 Mbit/s, under a relay's default limits, and a move
within twice its line's floor. **The refill now takes 145 s. The move misses its aim**, since [looking for files](#what-is-left) still reads the whole history at the old pace.

All figures are from `scripts/bench-copy`: real processes, the owner's device behind a line of 100 Mbit/s and 30 ms, three relays, 2,000 members, 100 channels and 100 epochs, and two members
chatting. The builds had no link-time optimisation, and the machine was busy with other work, so each figure has its load beside it. Each was run once.

## The floor

| For a million short messages | |
| --- | --- |
| The line | An envelope is about 640 bytes in binary, and 1,000 as JSON. So 51 s for each target, and a little more down, beside it, for the lists |
| The client | It checks the envelope's signature, decrypts, and checks the author's, or it would carry a relay's junk to the others. Signatures were 55% of its time, on one core |
| The relay | One signature, and an insert. It used 104 core-seconds, over several cores |

So three minutes need binary frames, and a client that spends under 180 µs on a message. The client's core is what limits it now: 116 s of the 145.

## What held it back

| Limit | Change |
| --- | --- |
| A connection may publish 200 events a second | [Copies](../docs/reference/feeds.md) are a message of their own, in binary. Those over a minute old draw on one allowance for the whole relay, `--copies-per-s`, and wait instead of being refused. Quotas are charged as for any event |
| Lists and fetches of 512, one after another | Both grow while they are quick, and copying begins before a slice has been listed to its end |
| The relay's socket buffers, which are small so that idle members cost little | 16 connections at a time get wide ones |
| 128 KB of copies in flight | A window that follows the delay, up to 1 MB |
| Two signatures for each message | An envelope's key that has proved to be an author's vouches for her other envelopes. The same event is also checked once, whichever relays serve it |
| The search for files, which read the same history beside the copy | It gives way |

| A refill of one relay | Messages | A second | Down | Owner's processor | p99 of the owner's posts | Load |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 100,000, stopped after 40 s | 201 | | | 278 ms | 182 |
| Copies and long strides | 100,000 | 2,150 | 137 MB | 28.5 s | 573 ms | 66 |
| Window scaling, and files give way | 100,000 | 2,150 | 94 MB | 21.8 s | 929 ms | 152 |
| A window by rounds, shorter turns, one signature | 1,000,000 | **6,840** | 765 MB | 116 s | 446 ms | 32 |

Chat in the last run, where every post was read:

| p50 and p99 | Before the copy | During it |
| --- | --- | --- |
| Between two other members | 47, 64 ms | 53, 88 ms |
| To the device that copies | 63, 98 ms | 97, 252 ms |
| From it | 93, 119 ms | 189, 446 ms |

The rows differ in load as well as in code, so they do not say what each change is worth.

With the owner's process stopped and started again after 8 s, 100,000 messages took 43 s at a load of 79, and 47 were sent twice.

**A move** of 100,000 messages to three new relays took 126 s at a load of 41, against a floor of 17. The copy was about 60 s of that, the changes of the list 10, and the search for files 55.
Posts from the owner had a p99 of 828 ms, and between other members 278.

## Wrong guesses

- **That the rate limit was the limit.** Lifting it gave 2,150 a second.
- **That TCP's window was the rest.** It was real: Linux fixes a connection's window scale at the handshake, from the listener's small buffer, so no later setting could widen it. Mending that changed nothing.
- **That any slow answer means a queue.** The window shrank at each one, and a disk or a busy processor kept it at its least. Only a queue delays *every* answer of a round trip, so the quickest of each round now decides.

## Options not taken

| Option | Why not |
| --- | --- |
| A higher rate for ordinary `EVENT`s | JSON alone takes 80 s, and a flooder's live posts would get the same rate |
| An allowance for staff | A relay does not know who they are. One allowance for old events, under the same quotas, gives a stranger no more room, only the same room sooner |
| A second connection for copies | It would spare the copier's own posts some 100 ms, but doubles what the pool must track, and counts against limits by address |
| One relay fetches from another | It cannot tell junk from chat, and would connect wherever it was told |
| Leaving the envelope's signature to the target | A source could spoil it, and the client would take the target's refusal for its fault |

[An earlier entry](refilling-a-relay.md#it-held-up-bans) refused a window that follows the delay, since a relay chooses its own. That stands: a liar can still draw out 1 MB, as it could by early acknowledgements.

## What is left

- **A move reads everything once more, to find files.** That goes by pages of history, at about 2,000 messages a second, after the copy. The copy already decrypts every post, so it could hand over those that have files.
  It would have to say exactly which channels it has seen whole, since a file that is missed is lost for good.
- **The copy to three relays used only a quarter of the line.** The machine was compiling meanwhile, and the cause is not traced.
- **The client checks on one core,** and a browser will be slower. It was not timed there.
- In a slice that is much denser than the last, tallies can have up to 262,000 events fetched twice.
- The decisions on moves and files are still in the runtime, and not under the simulator.
- Stock relays go at their old pace. A slow line and eight relays were not timed.
