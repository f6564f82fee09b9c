# A move leaves requests to join behind (open)

Found by a model that tested the owner's tools from outside.

**How it showed.** An applicant was listed. After `relays set`, `applicants` said "Nobody is waiting" and exited with 0. If the old relays go off before she runs `moot` again, her link is dead too.

**Cause.** By reading, `Subject::addresses` in `replication/comparison` has no `Place::Requests`.

**Still open.** No fix has been tried. `hostile::old_requests::a_move_drops_no_request` is expected to fail.
