# Members adopted a rotation late during a partition

**Who found it.** A model that played `scenarios/overload/rift.toml` on new seeds.

**How it showed.** At 435b7ab, seed 3424 had two members take 15 and 16 s to adopt a rotation that was saved at 54 s, during the partition. With seed 3501, 360 of 2,576 adoptions were late, and the slowest took 34 s.
Runs that kept the promise showed it too. In seed 53007, all chat on the larger side stopped for 10 s when thirty members joined it, and seven of eight cores were busy for 20 s, where two had been.

**Cause.** Three faults, each reproduced on the virtual clock. The two seeds depend on timing, and were not replayed.

1. A mover gave its old side's rotation to the new side's relays, and tried to fetch that rotation's past for them from relays that it could no longer reach. So everyone there held a rotation that they could not judge.
   The past came only once the mover had been stuck for 5 s, and never if the new side had not rotated, or if the branch was over 64 events long.
2. Meanwhile everyone's search for that past backed off, toward 30 s. A new rotation restarted it once, and only if its signer was new to the gap. So the steward's rotation that ended the fork waited for the backoff.
3. The past came as single events, each at its own address. A reader found one in each pass, and each pass also downloaded the newest packs and loose events again. Forty events tripled a reader's requests.

**Fix.** Under a small quorum, a rotation that is published from a member's disk goes with its past, in packs at its own address and its parents' (`replication/crossing.rs`). A stuck member shows a branch in the same way.
Under any quorum, a search is repeated within 2 s for the 10 s after a new rotation by staff. In seed 53007 the pause is now 3 s, and the slowest adoption 1.8 s where it was 4.3.

A fourth fault then showed. If the new side had not rotated, what the mover said in its first seconds there was under a key that nobody there could open until the heal. The outbox already sealed such messages again after a rival rotation, and now also does after one that has no link to their epoch.

**Wrong guesses.**

- Carrying the past only when some relay is disconnected. In a partition that hangs, all eight connections still look open.
- Leaving the packs at the parents' addresses alone. A steward pushed the parent by itself, and readers then looked only further down.
- That one place publishes a rotation from disk. Three did: passing on, a relay's proof, and the check of the log's heads.

**Tests.** These failed before the fix: `hostile::small_quorum::a_new_rotation_does_not_wait`, and in `hostile::changing_sides`, `a_mover_whose_epoch_has_no_rival`, `a_long_branch` and `a_branch_is_not_fetched`.

**Cost.** Under a small quorum a mover uploads up to 40 KB, or 256 KiB for a fork, and each reader downloads that once for each mover who was in time to do so. Under any quorum, staff who keep signing rotations without a past
can have everyone search every 2 s, and not every 30. No format changed.
