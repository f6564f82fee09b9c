# Building a past of three years

**The problem.** `scenarios/old-harbour.toml` has 200,000 control events and 40,000 epochs. Without its leaves and single admissions, `moot-lab prepare`
had not ended after 36 minutes. The goal is five minutes on 32 idle cores.

All times are processor seconds of the debug build, on a machine that was several times oversubscribed. No run had idle cores.

## What was slow

A profile at a fortieth of the age showed little but the curve: about 120 key agreements a rotation, on one core. The quadratic parts were found by reading.

| Cost | Whose | What was done |
| --- | --- | --- |
| `Keyring::inheritance` decodes every epoch's header, for each rotation | Every steward's | The lab works it out directly, since its rotations are one honest line. A test compares the links with the keyring's |
| `is_request_key_stale` goes through all grants after each rotation | Every steward's | The lab renews the key after a demotion, without asking |
| `renew_request_key` derived a public key for every earlier renewal | Every steward's | Fixed: it compares secrets |
| The agreements of a small rotation are made on one core | The lab's | `Groundwork::advance` makes them on all |
| Each worker kept a fold for every epoch, and searched all epochs for each event | The lab's | It keeps only those that its members start from |

The changes were not timed one by one.

| Age | Envelopes | In all | On the builder's own thread | On the relay import's two busy threads | Wall time |
| --- | --- | --- | --- | --- | --- |
| A tenth | 100,000 | 76 s | 11 s | 4 s | 45 s on four shared cores |
| The whole | 993,000 | 950 s | 138 s | 67 s | 516 s on 32 shared cores |

The rest, 745 s, spreads over all cores. So 32 idle ones should take 138 + 67 + 23 = **about 230 s, which is arithmetic and not a measurement**.
The builder peaks at 2.1 GB, and a relay's folder is 1.9 GB. Sorting the renewals for each new one is still quadratic, and small.

Measured later on 32 idle cores, in a release build: 413 s, and **283 s** once the builder's small rotations were spread over 8 threads and not 32.

## Choices

- **Who comes singly.** Those who later go. Letting present members arrive through the years would be truer, but then each would need its own first epoch for the
  messages that it wrote and the keys that it holds. So the roster shrinks from 65,000 to 40,000.
- **How long it lasts.** The file gives no span, and ten minutes an epoch makes nine months. Leaves and single admissions now come no faster than one in 800 s,
  which gives three years and leaves the other scenarios' dates alone.
- **Keys in homes.** All secrets would spare members every old epoch, and none is what no returner has. A member holds each with the chance that it was online.
- **No tallies.** Stewards would have signed over a million, mostly daily silences. Without them, a page of the past is incomplete while three relays are silent.
