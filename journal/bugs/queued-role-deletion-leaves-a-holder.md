# A deleted staff role kept a holder

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** A queued `role delete` missed someone who had been given the role meanwhile. He could still ban.

**Cause.** The demotions were chosen at typing.

**Fix.** `signing/steps.rs` works out what a command entails when it is signed, and its events are signed together. The relays are read afresh first.

**Test.** `hostile::lost_powers::a_queued_deletion_takes_the_role`.

**Cost.** One round trip.
