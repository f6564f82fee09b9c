# A relay that had left the list was expected to get a listing

Found by the check under load, in seed 731216. The fault was the check's.

**How it showed.** `listing_comes` said that relay 2 had no listing from 51 s on, in a move of all eight relays.

**Cause.** The record shows that no old relay was sent anything after 44.7 s, when they became former ones. Relay 2 was wiped at 50 s. Clients show passes only to listed relays, and what a former one is offered is the owner's, which needs none.

**Fix.** The check judges a relay that goes only until the last envelope that any such relay took or refused. The record then holds, and the self-test of `listing_comes` still shows a listed relay that gets none.
