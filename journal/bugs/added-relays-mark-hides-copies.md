# One added relay's mark hid the copies

Found by a model that [reviewed the code](../reviewing-the-last-changes.md).

**How it showed.** Two of three relays saved a message, and five were added. A member's copy reached only one of those, which then showed its mark and hid the copy. With the two holders down, a page lacked the message and passed for whole.

**Cause.** One added relay's mark was enough to show that a first relay had been copied.

**Fix.** It takes the marks of as many added relays as save a message, or of all that have answered if they are fewer.

**Test.** `hostile::whole_moves::one_added_relays_mark_hides_no_copies`.

**Cost.** While the first relays are down, a page is incomplete until the copy has reached that many.
