# A change of relays just after a wipe is slow, and holds sends (open)

**How it showed.** In seed 7102 of the check under load, all eight relays are wiped, two keep lying, and the owner replaces all eight at 15 messages a second. In two runs the change had not ended 90 s after the faults.
In the second, sends took up to 20 s with only the two liars at fault. No message or staff action was lost. The check's proxy was behind for 110 and 56 s of those runs, though not when the sends were held.

**What the second record shows.** The owner asked at 41 s. Her work waited until 90 s for the wiped relays to be refilled, and she listed the new ones at 134 s. Filling them took until 205 s.
Members said that the relays had been emptied from 154 to 180 s, just as the two liars claimed to have new stores.

**The likely cause.** While 16 relays are listed, a quorum needs some new ones, and those count only once they have been filled. Why the filling took 72 s is not known. No fix has been tried.

**Test.** Only `make under-load SEEDS=7102`.
