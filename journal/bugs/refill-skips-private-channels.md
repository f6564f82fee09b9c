# A refill left out the channels that the steward was not in

**How it showed.** Each relay in turn lost its disk and was refilled by the owner, who was outside a private channel. The channel's history was then gone, although an admin in it had come online after each loss.

**Cause.** Only a channel's members know its addresses. Once the owner had been, the relay passed the only check that there was.

**Fix.** Each private channel is [compared and marked](old-relay-never-catches-up.md) by itself, by any of its members, staff or not. Its marks are at an address that only they know.
A mark also says which epochs its writer could not find and how many rotations it knew of, so that it misleads nobody who knows more. The writer compares again when a key or an old rotation turns up (`hostile::whole_copies::chat_under_a_rotation_that_is_learned_…`).

**Tests.** `hostile::refills::a_private_channel_is_refilled_by_any_of_its_members`, and the story `promises/refill-skips-private-channels`.

**Cost.** A channel without staff gets no lists of copies, so under junk its refilled history is found by its members' envelope keys. Its marks are signed with a key
of the current epoch, so after each rotation the next member to start lists its history again.
