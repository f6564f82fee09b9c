# Demoting a steward withdrew her word for refilled relays

**How it showed.** An admin refilled two wiped relays and [vouched](replayed-relay-vouches.md) for them, and was then demoted. Three other relays went down. A member who knew the old stores was held, though the owner was online.

**The cause.** Only the present staff's vouchers counted. The others had seen hers, and never looked again.

**The fix.** At first, whoever ended a term vouched for every store again. Now only the owner's vouchers count, and her term never ends.

**Test.** `hostile::witnesses::a_refilled_relay_still_counts`.

**Cost.** Until the owner has been online, a refilled relay [counts as faulty](replayed-relay-vouches.md) for a device that knew its old store.
