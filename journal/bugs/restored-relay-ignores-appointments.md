# A restored relay with `--carry` ignored later appointments

**Found by.** A model that tested the operator's tools from outside.

**How it showed.** The owner appointed a steward after a backup, and left. Three relays were restored in turn beside that steward, refused her refill, and a file was gone for good. Wiping them instead kept it.
A relay that was only down during the appointment and a rotation likewise took nobody's files until the owner was online.

**Cause.** A relay looked at [the owner's appointments](wiped-carrying-relays-get-no-files-back.md) only if it had no listing of hers at all.

**Fix.** It takes them whenever they are newer than her listing. She signed both.

Keeping her old listing's write key beside them was rejected: under their version it would outrank a newer key. Once she has been heard from, the other keys of `--carry` still do not count.

**Test.** `shares::appointments_count_on_a_relay_that_has_only_an_older_listing_of_the_owners`.

**Cost.** A relay decodes the appointments of each connection of staff, and checks their signature only if they are news.
