# An invite's last place stays taken (open)

Found by the model that made staff [claim an invite's places](../safe-defaults-for-invites.md).

**How it shows.** Two of the staff claim the last place for different applicants, and both stop before they have read each other's claims. Nobody can have that place. The same goes for one claimant whose applicant gives up.

**Cause.** A claim never lapses, since its admission may be signed and lie on a device that is offline. That device publishes it on its return, and it then counts.

**An attempt that failed.** We let claims lapse after 60 s. The place was given, but an invite for one then admitted two: `hostile::invites::nor_if_an_admission_lies_on_a_device_that_is_offline`.
The returning device could discard its admission, but not one that has reached a relay which is down.

**Left to try.** A claimant that comes back could release what it never signed. That takes a stored record of each claim, which only one process may take up, and no copy of the home. It does nothing for one that stays away.

Staff can make a new invite.

**Test.** `hostile::invites::a_last_place_that_two_vanished_rivals` is expected to fail.
