# A newcomer without history could never read what followed her approval

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** `approve` was run beside a steward, for an applicant who was offline. No rotation came until she connected. The same befell a kicked member whom a greeter approved before any steward started (`later-steward-never-keys-the-readmitted`), and one whom a greeter's steward admitted (`greeter-admits-without-a-key`).

**Cause.** Only the signing process learned that a rotation was needed. Stewards looked only for the readmitted, and only among new events.

**Fix.** Every steward looks at all admissions since the current epoch, through a new index of the fold: in full at a start or a new epoch, and otherwise at each new one. A steward admits nobody unasked who needs a new epoch unless someone who may rotate is online. So the greeter's story cannot be played to its end.

**Test.** `hostile::newcomers::an_approved_newcomer_who_is_away`, `hostile::newcomers::a_greeter_admits_nobody`.

**Cost.** A few lookups for each admitted member, on each steward.

**What is left.** What is said in public channels between such an admission and its rotation stays closed to the newcomer. That is a few seconds, or until a steward starts if someone who cannot rotate approves by hand. Holding sends, as private channels do, would stop the whole community at every return, and let a greeter stop it until a steward came.
