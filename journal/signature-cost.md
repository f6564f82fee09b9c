# Signature cost

**The problem.** The starting design held that checking signatures is most of a reader's work, at about 32 µs for Schnorr
against 15 to 21 µs for batched Ed25519. Should members sign with Ed25519?

**Measured** in a scratch crate, not in the product: `secp256k1` 0.29 and `ed25519-dalek` 2, 4,096 signatures over 32-byte
hashes, each by a different key. A check includes parsing the key, as ours does. These are the thread's CPU times in nine
alternating rounds, on a Xeon that was overloaded by other work, so trust the ratios more than the figures.

| µs for one signature | Median | Range |
| --- | --- | --- |
| Schnorr, check | 47.3 | 39.4 to 65.7 |
| … with the key already parsed | 44.1 | 34.1 to 59.4 |
| Ed25519, one strict check | 55.1 | 52.8 to 67.2 |
| … in a batch of 2 | 45.2 | 40.5 to 54.4 |
| … 4 | 34.4 | 32.3 to 43.5 |
| … 16 | 26.2 | 25.3 to 34.6 |
| … 64 | 26.4 | 25.5 to 35.5 |
| … 256 | 20.8 | 20.2 to 26.6 |
| Schnorr, sign | 26.8 | 21.1 to 33.1 |
| Ed25519, sign | 19.4 | 17.7 to 29.1 |

**What it would buy.** One of Tidewater's readers gets about 600 messages a second, whose authors' signatures take 2.8% of a
core. Gathered for 20 ms they make batches of 12, which would take about 1.7%. A quiet channel has nothing to batch, and would
pay more than now. A first join would gain most: about 0.3 s for each 10,000 events in the log. Relays would gain nothing,
since Nostr fixes the outer signature.

**What it would cost.**

- A member is a Nostr key, which signs and also agrees on wraps. Ed25519 means a second key for each, bound to the first in
  the log: at least 32 bytes more, on the 87 that a member costs every newcomer.
- The library's batched and single checks do not accept exactly the same signatures. An insider could craft a control event
  that some clients fold and others refuse, unless all kept to one rule such as ZIP 215.
- One bad signature fails its batch, which is then checked singly. A member who sends one every 20 ms would make reading
  dearer than it is now.

**Chosen: Schnorr throughout.** One percent of a core does not pay for a second identity and a new way to disagree.

Schnorr signatures can be batched too, and [packs now are](what-the-control-plane-costs.md#a-first-join).

**Wrong guesses.** We expected Ed25519 to be faster even singly, and it was not. Keeping parsed keys would save about 7%, which
is within the noise.

## Known signers

**The problem.** Signatures were 1.05 of the relays' 6.3 cores with 5,000 connected, 44 µs each on the full machine, and a third of what a member who shares nothing spends.
Nearly all are by keys that have signed before: a sender keeps one envelope key for an epoch, and one member key for good.

| Option | |
| --- | --- |
| Batches, as packs use | A shard reads three messages in a turn, and a batch pays from 48 |
| Eight signatures at once, one in each lane of AVX-512 | Five lanes would be empty on a relay, and seven in a quiet channel |
| Trust a connection that has proved its key | Its owner could store a bad signature, and so frame an honest relay |
| A library that keeps multiples of a key | We know of none. libsecp256k1 keeps only the generator's, and does not expose its points. `k256` does, but with half the work it would by our estimate only match libsecp256k1 |
| One signature spread over eight lanes, from multiples of its key | Chosen. Nothing waits, and every caller gains |

Only the last was built. It is 400 lines of our own curve arithmetic, in `crates/feeds/src/verify`. Three things keep that risk small. It uses complete formulas, so a signer has no special case to aim at.
It sees nothing secret. And its tests compare whole points with libsecp256k1's, on factors chosen so that lanes meet as equal or opposite points, and the field with plain arithmetic at the edges of its limbs.

`cargo bench -p folkmoot-feeds` checks one signature by each of 1,000 keys, eight times over. This is one run on an EPYC core, while the machine's other cores were full.

| A key's | µs | libsecp256k1 in the same round |
| --- | --- | --- |
| Third signature | 35 | 46 |
| Fourth, which makes its comb | 43 | 32 |
| Fifth to eighth | 11 to 14 | 32 to 46 |

In the relays, at 10,000 connected, signatures went from 1.0 cores to 0.35. A thread keeps 2 KB for each known key, and at most 9 MB. Browsers and processors without IFMA gain nothing.

A third of what is left is the one inversion, in `crypto-bigint`. That of libsecp256k1 takes a third as long, but cannot be called. We did not think 2.5 µs worth more arithmetic of our own.

## Are our own 760 lines worth keeping?

The rule was to use libsecp256k1 alone unless ours saves a tenth of a member's or a relay's time. **Both parts stay.** These are the processor seconds of a first join, in two runs each on a busy machine.

| The comb and batches | The comb alone | Batches alone | libsecp256k1 alone |
| --- | --- | --- | --- |
| 0.86, 0.91 | 0.84, 0.76 | 0.81, 0.97 | 1.22, 1.31 |

Either saves about 30% of a join, and the second adds nothing. Batches are for browsers and processors without IFMA. The comb is for chat, which batches do not serve.

| Signatures, in cores, at the peak | Without the comb, on Zen 3 | With it, on Zen 4 |
| --- | --- | --- |
| Relays' connections | 1.44 of 5.07 | 0.52 of 4.66 |
| Members who share nothing | 1.95 of 4.46 | 0.72 of 3.49 |

Those are profiles of two kinds of processor, so some of the gain is the processor's. The comb was not switched off on one machine at that size.

### Switched off on one machine

Later we played one build with and without the comb, at once, on the same four cores of a busy EPYC with IFMA. It had 300 connected and 200 messages a second, with three liars and one rotation. These are samples of one profile of 26 s, at 499 a second.

| | Without: signatures, of all | With | The comb saves |
| --- | --- | --- | --- |
| Readers who run the app, with their archives | 3,343 of 14,018 | 1,332 of 13,145 | 14% |
| Relays' shards and writers | 1,108 of 6,007 | 527 of 5,655 | 10% |
| Passive members who run the app | 51 of 1,089 | 35 of 1,046 | 1% |

The totals differ by only 6%, since other work took longer in the second run. In three such pairs all members took 2, 8 and 5% less with the comb, and the relays 6, 9 and 2%.
A reader's share grows with her rate. At 400 messages a second signatures were 13% of her with the comb, so by the ratio above it saves 17%, and Tidewater's readers take 600.
A relay saves 30 µs an event, which at the peak would be 0.7 of about 6.7 cores.

**So the comb stays, for a busy reader's sake. For a relay it is just at the tenth.** The whole peak was not played without it, and the batches were not measured again.

## An independent review of the comb

A model that wrote none of it worked through `feeds/src/verify` by reading, and found no input on which it differs from libsecp256k1. That is no audit.

| Question | Finding |
| --- | --- |
| Limbs of a product | A column has at most 9 terms under 2^52, and the reduction adds just over one. Its carry is at most 18, so that times 16·`WRAP` loses no bits |
| The largest loose limb | 63·z² in `double`, about 631 · 2^52, and 21·xz in `add`, about 421 · 2^52. The limit is 1,024 · 2^52 |
| `tight` | The top limb ends within 2^11 of the range 2^48 to 2^49, so it is never negative or over 52 bits |
| `lane` | It always gives the least residue, so parity and equality are right |
| The formulas | They are the complete ones for a = 0, term by term. The curve has prime order, so no sum is (0, 0, 0) |
| r at or above p | It is compared unreduced with a reduced x, so it is refused |
| s or e at or above n | s is refused, and e is reduced, as in the library |
| s or e of 0 | The digits come to n or -n, which gives infinity for that term. The library does not refuse s = 0 either |
| A nonce at infinity | z reduces to 0 and has no inverse, so it is refused |

The inversion is `crypto-bigint`'s, and was not reviewed. The tests of the lanes pass without checking anything on a processor that lacks IFMA, and BIP-340's own vectors are not played through the comb.
