# After relays are added to a short list, a whole page can say that it is incomplete (partly fixed)

This is the price of [a fix for a hidden message](added-relays-hide-a-message.md).

**How it shows.** Relays are added to a list of three or fewer, and a plain member copies a private channel to them. The first relays go down, and there is a rotation while no member of the channel is online.
Reads then exit with 4, though nothing is missing, until those relays are back or the owner has taken them off the list.

**Cause.** Plain members sign the marks of a copy with a key that they share. Marks under an earlier key are not believed, since a removed member has it too.

**Fix.** Most rotations follow a removal, but seldom from that channel. A page now also believes marks under the channel's current key and the community's last 32, back to the last removal of anyone who was ever in the channel or on the staff.

**What is left.** After such a removal or a rotation of the channel, earlier marks are not believed, or a banned account could make an incomplete page pass for whole. Nor do staff believe their juniors' marks.

**Tests.** `hostile::whole_moves::a_page_is_whole_without_the_first_relays_after_a_rotation_that_no_member` and `marks_from_before_a_ban`.

**Cost.** Up to 32 more keys in a request that is made only while the first relays are down.

**Since the verdict.** Fixed by [one verdict](../one-verdict.md). A tally counts whatever has been rotated since, unless its signer is purged.
