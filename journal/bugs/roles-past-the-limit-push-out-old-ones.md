# A role past the limit hid an old one

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** Two of the staff each made the 250th role during an outage. An old role vanished from the list, and could not be taken from its holder.

**Cause.** The limit was checked at typing, and the list was cut by id.

**Fix.** It is checked at signing too. Roles made at the same moment can still pass it, so up to 500 are listed, and beyond that the newest give way.

**Test.** `hostile::lost_powers::roles_past_the_limit`.
