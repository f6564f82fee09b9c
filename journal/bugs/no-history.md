# Someone who was invited without history read it

**How it showed.** They read all that was said since the last rotation, which in a calm community is everything.

**Cause.** A newcomer was always handed the current key, however old it was.

**Fix.** Such a member gets only the keys of epochs that were made after their admission, so a steward rotates for them. Their reading begins at that rotation, normally within a few seconds of the admission. They never read what is said in between. The first fix rotated for each newcomer, so a stream of them made an epoch every few seconds. They now share one in 12 s.

**Tests.** `security/no_history`, and `hostile::churn::newcomers_without_history`.

**Cost.** Such a join takes a rotation, and up to 12 s more if another has just happened. It needs a steward who may rotate.
