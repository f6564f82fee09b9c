# A drop that took back a waiting pick was sent only once

**Found by** a model that tested the core from outside, on real processes.

**How it showed.** With no steward online she picked a role. Her lines hung, she switched it off, and she closed the app. A steward later granted the pick.

**Cause.** A wish that was met already was deleted as it was sent, with no acknowledgement.

**Fix.** It stays queued and listed until an honest relay must have it.

**Test.** `hostile::wishes::drop_exits_0_unsent`.

**Cost.** Such a pick or drop takes a round trip.
