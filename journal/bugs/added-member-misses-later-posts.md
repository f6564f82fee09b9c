# Someone added to a private channel could never read what followed

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** With history off, or after an earlier removal from the channel or role, posts made long after `channel add` or `role give` were closed to the new member, and `read` exited 0. The stories are `added-member-misses-*`, `readded-member-loses-later-posts` and `role-given-again-exits-before-its-rotation`.

**Cause.** Members went on under a key that may not be delivered to her, and nothing in the log called for another.

**Fix.** Such a channel needs a key, as it does after a removal. Its members hold their messages, its stewards rotate at once, and otherwise the next writer deals.

**Test.** `hostile::newcomers::an_added_member_who_is_away`, `hostile::newcomers::an_admin_who_adds_herself`.

**Cost.** The channel's messages wait until any steward is online.

**A second cause.** An admin who added herself then made a key that linked to no earlier one, and never got the channel's name. Members may deal again after such a key, and a steward in the channel rotates. Letting the steward deal, as members do, did not work on real processes.
