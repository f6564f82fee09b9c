# Strangers can read who is staff

Found by a model that tried to break [the fix for wiped relays with `--carry`](wiped-carrying-relays-get-no-files-back.md), which brought it.

**How it shows.** A connection with no invite or key asks such a relay for its events. It gets every version of the owner's appointments: her key, the key and rank of each of the staff, and the date.

**Cause.** `Appointments::renew` stores them unsealed. Only the copy inside a pass has to be plain, so the stored one could be sealed under the control key.

**Fix.** It now is.

**Test.** `e2e::operating::so_does_one_whom_the_operator_does_not_name_with_the_files` finds none bare on the relay. That check was not run without the fix.

**Cost.** The stored copy is about twice as large.
