# A rotation crosses a partition without its past (partly open)

**Who found it.** The check under load, in [seed 13028](../runs/under-load.md#from-seed-13000-after-the-last-fixes).

**How it showed.** Under a send quorum of three, devices that had reached both sides brought a rotation to the side of three relays, but not an earlier one. Sends there waited 19 s, until the heal.

**Cause and fix.** A member passed a rotation on from its disk, but its past only from other relays. [Both now go together](late-adoption-in-a-rift.md), and a steward on that side then rotates.

**What is left.** The rotation's own signer publishes it to whatever relays she reaches, without its past. If she reaches the small side for that moment alone, and nobody who has the past comes after her, sends there wait for the heal.
Sending anyway would be a message under a key that the sender knows the owner to have replaced, so we did not. Sending every rotation with its past would cost each rotation up to 40 KB, and was not built.
Without a steward that side would still lack the new key.

**Test.** `hostile::small_quorum::a_rotation_that_crosses_a_partition_without_its_past` is expected to fail. The fixed part has the tests in `hostile::changing_sides`.
