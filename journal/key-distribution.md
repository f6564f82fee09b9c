# Key distribution

## The problem

A removal needs a new key that everyone else gets and the removed cannot. The brief rules out one wrap for each member
for each ban. Three more things rule out the textbook trees:

- Most members are offline, and must open the newest epoch without replaying the ones that they missed.
- Several staff rotate, sometimes at once, so there is no one tree to edit.
- Staff get removed too, and whoever made a key for others still knows it.

And one came from the latency target: 10,000 connected members cannot send until they hold the new key, so every round
trip between a rotation's arrival and its opening is added to the p99.

## What was built

Members sit in a trie by the hash of their key. Each node is an immutable *cohort*, and a rotation makes new ones on the
paths that changed. [docs/reference/protocol.md](../docs/reference/protocol.md#keys) has the details.

`RAYON_NUM_THREADS=1 cargo bench -p folkmoot-protocol --bench keys` gives these figures. They are for one core of a 32-core Xeon that was
busy with other builds. Counts and bytes repeat to within the seed; times are medians, and a million members was run once. Bytes are before envelopes, which
add about 40%.

| | Target | 40,000 members | 1,000,000 members |
| --- | --- | --- | --- |
| One ban: wraps | 100; 150 at a million | 42, at most 48 | 52, at most 60 |
| One ban: size and time | 10 KB, 10 ms | 2.4 KB in one piece, 2.3 ms | 2.8 KB, 3.5 ms |
| 3,000 scattered bans in 8 epochs | 60,000 wraps | 48,197 wraps, 0.28 s an epoch | 79,187 wraps, 0.42 s an epoch |
| Full build | 3 s | 1.9 to 2.1 s, 3.0 MB, 385 pieces | **56 s**, 86 MB, 4,673 pieces |
| 400 bans and 400 joins | | 0.48 s, 644 KB, 65 pieces | 0.82 s, 925 KB, 65 pieces |
| …pushed to one member | | 14 KB, at most 21 | 18 KB, at most 30 |
| …opened by one member | | 0.17 ms, one ECDH, no fetch | 0.20 ms |
| A member with no keys, after 200 bans | | 4 rounds, at most 5; 14 KB | 5 rounds (6 seen after a wave); 30 KB |
| A steward with no forest, after those | | 5 rounds, 3.4 MB, 0.09 s | 6 rounds, 87 MB, 4 s |

The worst run, on a busier machine, took 3.07 s for the full build and 11.3 ms for the slowest of its 200 single bans.
Both are over the target.

## Flat wrapping against cohorts

Flat wrapping was built in its best form: one ephemeral key, 512 routes, and a four-byte hint instead of each member's
key. It is `crates/protocol/benches/keys/flat.rs` at commit 3a0f06b.

| 40,000 members | Flat, any rotation | Cohorts, one ban | Cohorts, 400 bans and 400 joins | Cohorts, full build |
| --- | --- | --- | --- | --- |
| Wraps | 40,000 | 42 | 10,752 | 45,353 |
| Rotator | about 2 s | 2.3 ms | 0.48 s | 2.0 s |
| To each relay | 1,457 KB, 512 events | 2.4 KB, 1 event | 644 KB, 65 events | 3,008 KB, 385 events |
| To each member | 3.0 KB, 46 µs | 2.4 KB, 92 µs | 14 KB, 168 µs | 11 KB (at most 49), 161 µs |

At a million members flat wrapping took 48 to 55 s and 36 MB for every rotation.

We expected cohorts to win everywhere, and they do not. **In a wave, a member downloads nearly five times as much as
with flat wrapping**, because it gets its neighbours' wraps with its own, and relays store only 2.3 times less. A flat
rotation also has no makers to track, and every epoch opens in one round. Cohorts were chosen because a lone ban must
lock out within 2 s, which flat wrapping uses up before it has sent a byte; because 200 epochs would leave 290 MB on each
relay instead of 3.5; and because a million members are out of its reach. For a community of a few thousand, flat would
have been the better design. Up to 16 members, the two are the same thing.

## The fan-out

Each row is the same benchmark at 40,000 members, at commit 3a0f06b with `COHORT_BITS`, `MAX_COHORT_MEMBERS` and
`ROUTE_DEPTHS` changed.

| Fan-out | Members a cohort | Routes | One ban, wraps | 3,000 bans, wraps | Wave: pieces, KB a member | Full build: wraps, MB | Return, most rounds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 4 | 0 6 8 12 | 30 | 36,171 | 65, 12.2 | 65,422, 4.4 | 7 |
| 4 | 16 | 0 6 8 12 | 34 | 45,365 | 65, 14.9 | 45,825, 3.0 | 7 |
| 8 | 8 | 0 6 9 12 | 39 | 42,414 | 65, 12.2 | 61,007, 4.2 | 5 |
| **8** | **16** | **0 6 9 12** | **42** | **48,206** | **65, 14.0** | **45,353, 3.0** | **5** |
| 8 | 32 | 0 6 9 12 | 42 | 48,553 | 65, 14.0 | 44,680, 2.9 | 5 |
| 16 | 16 | 0 8 12 16 | 58 | 53,968 | 246, 17.1 | 45,376, 3.0 | 4 |
| 32 | 32 | 0 5 10 15 | 89 | 71,865 | 33, 26.9 | 61,096, 4.3 | 4 |
| 64 | 64 | 0 6 12 18 | 138 | 59,889 | 65, 13.4 | 44,160, 3.1 | 3 |

Fan-out 4 wraps least, but a returner pays a round trip for each level. Fan-out 16 saves one round and has no good depth
for a route: 16 pieces are too large and 256 too many. 64 is surprisingly good in a wave and misses the target for one
ban. With 8, smaller cohorts save 12% in a wave and cost 35% in a rebuild, which is when everyone is waiting. The sizes
interact with the roster's: 40,000 members happen to give cohorts of ten, a million give cohorts of four.

## Decisions along the way

**A trie, not a balanced tree.** A member knows its place before any rotation, so it can subscribe for good to the four
routes where its wraps will appear. They arrive before the rotation does, and adoption takes no round trip. The price is
that keys can be ground to crowd a place. That only lengthens that one path, to 20 levels at the very most, and the
position is a hash because staff can admit 32 bytes of their choosing at no cost.

**Who made a cohort.** The plan was to attribute a cohort to the signer of the rotation that introduced it. But a piece
is published before its rotation and cannot name it, so proving the link means walking that old rotation from its top,
for every rotation that still has a cohort in use. Instead the maker signs each piece. That costs 96 bytes and is as hard
to forge, and reuse becomes a local question that does not care whether a rotation won, lost or was void. It also lets a
steward fall back, branch by branch, on an earlier epoch's cohorts when a hostile rotation withholds its own.

**Secrets derive from the maker's key and a salt.** Erasing them would protect nothing, since a removed maker must be
assumed to have kept them. In return the genesis needs no pieces, a rotator who lost their disk reopens their own epochs,
and the attacker in the tests gets exactly what a maker knew without any hook in the product.

**The top cohort's secret is the epoch's**, and a top is never reused. A joiner who is handed the key therefore learns no
cohort, and banning them before the next rotation taints nothing.

**Wraps have no tags.** Each unwrapped secret is checked against its cohort's public key instead. That saves 16 bytes
a wrap, and it catches a maker who publishes a false public key. With tags, that lie would show only when
an honest rotator wrapped to it, and the honest one would be blamed.

**Address secrets hang on the text key**, so one chain of links serves both, and a newcomer finds all earlier addresses
in headers that it already has. A header is 162 bytes.

## What was wrong

- **The design's commitment was not enough.** "A rotation commits to its secret" lets a moderator copy the header of a
  private channel, or of an epoch that they missed, into a rotation of their own. Others open it, and a steward helpfully
  delivers "the current key" to its keyless signer. Found by reasoning before the code was written. The commitment now
  covers the signer and the scope, and a test fails without either.
- **"Each epoch links back to the last" fails with only honest staff.** The readmission test failed because a readmitted
  admin rotated without the keys of her absence, which cut every newcomer off from all earlier names. A losing rival is a
  second such gap. Rotators link to every text key that nothing else leads to, and `Keyring::unlinked`, added after that
  failure, tells a steward which epochs to open first.
- **The first planner looked at everything.** It walked the forest to find who had gone, and the roster to find who was
  new. At 40,000 members that hid inside the 10 ms target (7.7 ms, 15 ms with a join). At a million, one ban took 600 ms
  and 1.3 s with a join, for 2 ms of cryptography. Forest and roster both share memory between versions, so it now
  compares pointers: 3.5 and 5.2 ms. A steward's first load doubled, from 2 to 4 s.
- **A check that no test needed.** We broke twelve conditions one at a time, and the tests caught eleven. The twelfth
  replaces a cohort that has lost a child. It looks redundant, since losing members already does that, but a hostile maker
  can add an *empty* cohort, wait for someone honest to build above it, and read on after being banned. It has a test now.
- **Demotion does not end a hostile maker's reach.** The design retires a demoted maker's cohorts in the background,
  because they are still entitled to the key. But one who gave a cohort's secret to an outsider keeps that outsider in
  until it is retired. Removal ends it at once. The threat model says so.

## How secrecy was tested

The attacker pools the keys of all accounts that an epoch left out because of a removal, derives all that they made,
opens all that was delivered to them, and tries every key on every published wrap until nothing new turns up.

    SECRECY_SEEDS=500 cargo test --release -p folkmoot-protocol --test keys histories -- --show-output

Over 500 random histories with forks, demotions, voided bans, readmissions, cohorts dealt ahead and a private channel, it opened **0 of 6,134**
epochs. With a rotator who ignores makers, on the same seeds, it opened **1,231**. That rotator is a `Roster` written in
the test; the product has no such switch. The run takes about 40 CPU minutes, and `make test` plays 12 seeds.

The vectors in the specification were also reproduced once by a separate script, with other libraries.

## What is left

- Whoever first builds the forest makes nearly all of it, and removing them is a full build. That fits the 15 s budget
  at 40,000 members. At a million it is 56 s on one core, so demote first and let the cohorts retire, which at 128 a
  rotation is slow: about 2,300 rotations. [Wrapping now uses every core](dealing-ahead.md#when-every-cohort-must-go), which leaves the upload. Spreading
  the making among stewards is not built.
- Retirement goes through the trie in order, so each rotation's share falls on a route or two, whose members get up to a
  full piece.
- Every steward holds the whole forest, 87 MB to download at a million members. One ban needs only a path of it, if the
  makers below each cohort were summarised in a way that a hostile one could not falsify.
