# Checking the promises

Tidewater makes 240 million deliveries, and each is a case of three promises. The check had to see every one, cost the run
next to nothing, work across 1,000 machines, and owe nothing to the code that it judges. [promises.md](../docs/security/promises.md)
says what it checks. This says why it is built as it is, and how we know that it can fail.

## What to record

Only the third was built. The figures for the others are arithmetic.

| Option | Cost | Why not |
| --- | --- | --- |
| Log each delivery, and judge centrally | 2 GB at 8 bytes each | Cannot be gathered from 1,000 machines |
| Histograms as messages arrive, and a count and checksum for each follow | Tiny | Says that something is missing but not what, so cannot excuse it. Whether a pair counts depends on the reader's next 10 s |
| **Two bytes for each message shown, reduced after the run** | 480 MB, spread over the workers | |

Every process knows every planned message from the seed, and a message's text is its number followed by bytes drawn from
that number. So one comparison both identifies it and checks it, and its place in its channel is the index of a cell that
holds the latency. An empty cell is a loss, and a full one a repeat.

`cargo bench -p folkmoot-check`, twice, on a machine with a load average near 180 on 32 cores:

| One worker | To record a delivery | To reduce it | Latencies in its record |
| --- | --- | --- | --- |
| 100 readers | 67 and 110 ns | 105 and 175 ns | 415 KB |
| 1 reader, as on 1,000 machines | 102 and 302 ns | 160 and 285 ns | 224 KB |

We had hoped for 50 KB from a small worker, so that all 1,000 would fit in 64 MB. A histogram for each sender and each
second is most of the difference, and coding buckets by their gaps saved only 12%. Coarser ones would have cost the figures
more than it costs to gather the records on one of the machines and merge there.

## Who is an intended reader

Letting a client say when it has caught up would let a slow one choose when to be measured. Dropping the pairs that were
undelivered when a reader left would drop exactly the slow ones. So the scenario alone decides: a pair counts if the reader
has been connected for 5 s, or says sooner that it is ready, and stays for 10 s more.

## A second reading of the rules

`crates/check/src/rules` is the design's section 2 as memoised recursion over explicit sets of ancestors. On random
histories it differed from the fold twice. Both were choices that the design had left open, and are now in
[protocol.md](../docs/reference/protocol.md): the owner's events ignore the grant that they name, and staff may put themselves out of a
private channel.

## Can it fail?

The doctored tapes show that each check fires. To see whether the simulator also *reaches* each check, we broke the product
in one line at a time and ran `moot-lab simulate --seeds 0..300`.

| Break | Seeds that failed | Promise |
| --- | --- | --- |
| A message is saved one acknowledgement early | 300 | `saved_at_three` |
| Send under an unsendable epoch | 206 | `no_stale_key` |
| An ended term still authorises | 115 | `authority` |
| Deliver a readmitted account the epochs of its absence | 104 | `secrecy` |
| Show messages of the removed | 39 | `silence` |
| Batch for 120 s | 29 | `lockout` |
| Do not batch | 24 | `bans_batch` |
| Reuse a removed maker's cohorts | **0**, then 24 | `secrecy` |
| A send quorum of one relay | 3 | `no_stale_key` |
| One fresh relay is enough, if a quorum is connected | **0** | |
| Forget the third sending condition | **0** | |

Eleven members fit one cohort, so nothing was ever reused: half the seeds now admit a crowd. The last two still pass. We think
that the first stays within the 10 s that the promise allows, since a silent connection is dropped by then. The second needs a
void rotation with a removal that its replacement has not seen, which 300 random plots do not produce. It did show that the
checker had no check for that condition, and now it has. [Written plots](hostile-review-of-the-relay-and-runtime.md#the-checker) have since
caught both, and shown the first guess wrong: an idle sender takes longer than 10 s to drop a silent connection.

## Where the checker was wrong

Each was a false alarm from the simulator, and was settled by the design's words and not by what the client did.

- With three relays a majority is two, and that is what saves a message. The brief speaks only of three of eight.
- A grant after a ban readmits only if it ranks high enough to lift the ban.
- A client restored from an old disk is not bound by a removal that the disk has lost, and an author may see their own message.
- Majorities of an odd number of relays share only one, so they allow no liar at all in a partition.
- A ban after 40 quiet seconds rotates at once, however recent the last rotation. So may a steward that has just arrived, or one
  that is getting past a rotation whose parent is withheld.
- With a small quorum, the far side of a partition goes on under a key that a readmitted account may never be given.
- A readmission that turns out void rightly lets its account be heard until the reader learns of that.
- An account that only a void grant let in is out again with no removal, and is owed nothing (seed 424761 with `--scarce` at fd9e105). One that any admission names, even a void one, is judged as before.
- A grant or ban that reached no relay before its signer lost the disk never happened. The checker saw it leave, folded it, and
  so took a banned account for a member (seeds 14871, 36046, 54609, 57598, 64041, 85831 and 91422 at ff9bc78). Such an event is
  now left out, but only if no relay acknowledged it and no other client, nor the signer afterwards, is known to have held it.

A second review of these corrections found two checks too loose, and both were tightened: only sitting staff can excuse an early
rotation by withholding a parent, and a relay whose lies lose nothing is still held to its acknowledgements.

A third review, of the last three changes to tests:

- **The excuse for a readmitted reader was too loose, and hid a bug.** It rightly covers only keys that `secrecy` denies to the
  reader, but it had no end while the reader was away, even with a steward online throughout. Only the readmission's signer
  rotated unasked. Since 051d0a8 every steward does, and the excuse ends once one has had 10 s with the readmission saved. With
  that, seeds 0 to 9,999 pass, and the plot in `races.rs` fails on 40 of 40 seeds if the fix is taken out.
- **Leaving out an event that died with its signer is as strict** for everyone else. It was never saved, so it set no deadline,
  and `authority`, `same_state` and `saved_at_three` still see it. Only its signer's own `silence` and `secrecy` for such a
  ban go unjudged, until the disk is lost.
- **The hostile tests' check for spinning is as strict.** A client may be given the time twice in a tick, but the clock stands
  still meanwhile, so one that keeps asking for a moment that has passed always fails.

## Under load

At 5330138 we ran 16 of `scenarios/faults`, once each, with real relay processes: `ban-wave`, `demotion-races-ban`,
`return-after-200-epochs`, `seven-relays-lost`, `partition-majority`, `partition-any-three`, `removed-maker`,
`removed-keep-posting`, `rotator-killed`, `no-staff-online`, `staff-backdate`, `staff-race-rotations`, `eight-liars`,
`relays-discard`, `relays-lose-power` and `relays-come-back-empty`. All passed, and every promise had cases: 2,347,856 of
`delivery`, 125,396 of `secrecy`, 102,477 of `no_stale_key`, 3,517 of `adoption`, and 12 of `bans_batch`, the fewest. The
simulator broke `no_stale_key` and `delivery` on that same commit, so these runs alone would have said too little.
