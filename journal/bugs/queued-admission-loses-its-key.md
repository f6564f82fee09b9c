# An admission that a later command saved brought no key

Found by a model that tested the core from outside, on real processes.

**How it showed.** No steward was online, and the owner's lines hung as `channel add` published. Her next command saved the admission, but the new member had no key until a steward came. `role give` and `approve` did the same.

**Cause.** The signed event was on the disk, but the delivery that goes with it was only in memory.

**Fix.** A run that takes on an unsaved admission delivers its keys once it is saved, and rotates if the newcomer needs a new epoch. It waits for that, since an admission that is set aside must bring no key. Nothing more is stored.

If the relays save the admission and lose only the delivery, the member asks a steward, as for any key.

**Test.** `hostile::newcomers::an_admission_that_a_later_run_saves_brings_its_key`.

**Cost.** A second delivery, where the first had got through.
