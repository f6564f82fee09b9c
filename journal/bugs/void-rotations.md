# A banned moderator's void rotations kept clients busy

**How it showed.** After 4,500 tiny void rotations the owner's app used a whole core, and its next rotation took 17 to 41 s to be adopted.

**Cause.** The verdict on each void event went through all the rotations, so listing the rotations took quadratic time.

**Fix.** The fold keeps the set of void rotations and skips them. A term with one ending needs no search at all. No verdict changes: the fold's tests compare it with the reference and the written histories.

**Test.** `security/void_rotations`.

**Cost.** None.
