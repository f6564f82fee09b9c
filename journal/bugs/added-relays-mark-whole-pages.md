# After relays are added to a short list, a whole page can say that it is incomplete (open)

This is the price of [a fix for a hidden message](added-relays-hide-a-message.md).

**How it shows.** Relays are added to a list of three or fewer, and a plain member copies a private channel to them. The first relays go down, and there is a rotation while no member of the channel is online.
Reads then exit with 4, though nothing is missing, until those relays are back or the owner has taken them off the list.

**Cause.** Plain members sign the marks of a copy with a key that they share. Marks under an earlier key are not believed, since a removed member has it too.

**Why it is left.** Believing them would let a banned account make an incomplete page pass for whole, which is the worse bug. They could be believed if nobody has been removed since, but most rotations follow a removal. Neither was coded.

**Test.** `hostile::whole_moves::a_page_is_whole_without_the_first_relays_after_a_rotation_that_no_member` is expected to fail.

**Cost.** None, since there is no fix.
