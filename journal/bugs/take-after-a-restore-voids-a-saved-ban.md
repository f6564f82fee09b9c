# A take after a restore voided a saved ban

**Who found it.** A model that tested restores from outside.

**How it showed.** The owner banned an account, and then her key was lost and every relay restored from before the ban. `owner take --lost` exited with 0, and promised that all which she had signed stood. When a member who held the ban returned, it was void, and its target read new posts.

**Cause.** Whatever the old key signed outside a succession's past falls. So a take waits for enough witnesses. But an heir was given the owner's [last word on emptied relays](emptied-old-relays-take-a-stale-post.md), and took their answers for enough.

**Fix.** She has it only once the succession is signed. The take is refused, and names `relays rescue --take`, which says what may be undone and asks first.

To sign such bans again when they turn up was rejected: whoever found the lost key could backdate new ones.

**Tests.** `hostile::restored_relays::an_heir_does_not_take`, which failed before, and `but_she_can_by_a_rescue`.

**Cost.** If most relays have lost data and the owner's key is lost, it takes a rescue or `--stolen-after`, even if no ban was lost. A rescue can still void one.
