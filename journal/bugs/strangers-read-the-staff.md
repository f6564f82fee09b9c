# Strangers can read who is staff (open)

Found by a model that tried to break [the fix for wiped relays with `--carry`](wiped-carrying-relays-get-no-files-back.md), which brought it.

**How it shows.** A connection with no invite or key asks such a relay for its events. It gets every version of the owner's appointments: her key, the key and rank of each of the staff, and the date.

**Cause.** `Appointments::renew` stores them unsealed. Only the copy inside a pass has to be plain, so the stored one could be sealed under the control key.

No fix has been tried.
