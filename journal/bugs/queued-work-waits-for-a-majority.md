# Queued work waited for a majority that the community had not asked for

**How it showed.** A community had a send quorum of 3, and five relays hung. With one message left in the outbox, `moot send` took 15 s, which is all its patience. It had taken 2 s.

**Cause.** Work from the disk waits until the relays have been asked [whether it was withdrawn](restored-home-runs-withdrawn-work.md), and all other sends wait behind it.
A quorum of answers is enough for that, but a search went on until a majority had answered or the others had been given up.

**Fix.** That search gives the other relays its usual short wait as soon as a quorum has answered.

**Test.** `hostile::queued_work::under_a_small_quorum`.

**Cost.** None under the usual quorum. Under a small one, a withdrawal that only slow relays hold can be missed, as it could if they were down.
