# On a checkpoint, a member who had come back passed for a newcomer

**Found by** a model that tested the client from outside.

**How it showed.** She had left before the base and returned after it. On her new device a leave and a pick were accepted and dropped, and a third of a conversation was given as whole.

**Cause.** A checkpoint leaves out those who had left, so her only admission followed the base.

**Fix.** An account is taken to have a past unless this device asked to join. Commands are also refused on a checkpoint unless they are listed as safe, where before only the unsafe ones were listed.

**Test.** `hostile::checkpoints::stand_ins::a_member_who_left_before_the_base_and_came_back_verifies_before_she_asks`.

**Cost.** A newcomer's second device verifies before she leaves, picks a role or lists her conversations.
