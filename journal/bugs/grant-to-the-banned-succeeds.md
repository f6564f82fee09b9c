# A grant to a banned account was saved, and gave it the request key

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** An admin granted a role to someone whom the owner had banned. The command succeeded and did nothing, but the banned key opened later requests to join (`banned-grantee-reads-requests`).

**Cause.** Only an unban was checked against a senior's ban. The request key was not stale, since the ban that ends such a term lies before the renewal.

**Fix.** The grant is refused. If another program signs one, the key is stale because the grant has the renewal in its past, and a steward renews it.

**Test.** `hostile::old_decisions::a_grant_to_someone_whom_a_senior_has_banned`.

**A wrong guess.** Changing the fold's answer was not enough. Stewards asked for it only when the staff or the epoch changed, and such a grant changes neither.
