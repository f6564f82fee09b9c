# A refill with nothing to copy left no mark

Found by the check under load, seed 13309.

**How it showed.** All eight relays were wiped and refilled. With two down, reads then said that three had not answered.

**Cause.** A wiped relay answers for an absent one only if its mark shows a refill from it. A comparison that found nothing to list wrote no mark.

**Fix.** A steward, or any member of a private channel, writes the first such mark after a wipe even then.

**Test.** `hostile::emptied_pages::relays_that_were_all_wiped_and_refilled`.

**Cost.** One envelope for each wiped relay and scope.
