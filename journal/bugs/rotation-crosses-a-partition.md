# A rotation crosses a partition without its past (partly open)

**Who found it.** The check under load, in [seed 13028](../runs/under-load.md#from-seed-13000-after-the-last-fixes).

**How it showed.** Under a send quorum of three, devices that had reached both sides brought a rotation to the side of three relays, but not an earlier one. Sends there waited 19 s, until the heal.

**Cause and fix.** A member passed a rotation on from its disk, but its past only from other relays. [Both now go together](late-adoption-in-a-rift.md), and a steward on that side then rotates.

Played again after that fix, the seed still broke. There a moderator reached both sides and rotated. Asked for what was missing, she published only the events that she had cited herself, and left the rest to the first two stewards, who could not hear the request.
Under a small quorum a steward now answers such a request with her own rotation's past, once for each rotation. That costs up to 40 KB.

**What is left.** The rotation's own signer publishes it to whatever relays she reaches, without its past. If she is no steward, or reaches the small side for that moment alone, and no steward with the past comes after her, sends there wait for the heal.
Sending anyway would be a message under a key that the sender knows the owner to have replaced, so we did not. Sending every rotation with its past would cost each rotation up to 40 KB, and was not built.
Without a steward that side would still lack the new key.

**Test.** `hostile::small_quorum::a_rotation_that_crosses_a_partition_without_its_past` is expected to fail. The fixed part has the tests in `hostile::changing_sides`, and `hostile::small_quorum::a_rotator_who_reaches_both_sides`.
