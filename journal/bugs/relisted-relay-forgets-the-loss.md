# A loss is forgotten while a relisted relay is down (open)

Found by a model that tried to break [the fix for relays that come back empty](emptied-former-relay-counts-as-copied.md).

**How it shows.** Two lost relays come back empty and are added again, and reads rightly exit with 4. Once one of them is down, removed or wiped, reads exit with 0 without the saved post.

**Cause.** `abandoned::brings_back` takes a relay whose store has no known date for one that came back whole.

No fix has been tried.
