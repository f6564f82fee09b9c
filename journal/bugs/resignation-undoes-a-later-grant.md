# An old resignation ended a later grant

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** A moderator resigned while no steward ran, and was then made an admin. The next steward demoted her.

**Cause.** A promotion ends no term, so the resignation stayed pending, and its answer ended every term.

**Fix.** A resignation is not pending once its signer has a sitting term of as high a rank that it had not seen. A lower grant does not count, or a junior could cancel a resignation with a badge.

**Test.** `hostile::old_decisions::a_resignation_undoes_no_later_grant`.

**Cost.** None. No roster, rank or fingerprint changes.
