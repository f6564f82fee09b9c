# One liar made a refill go through history a second at a time

**How it showed.** An independent review had one relay of eight say of every listing that it had a full page in the next second. A wiped relay got none of five old messages in 15 minutes.

**Cause.** A page ends at the middle one of the places where the relays stopped. Once the honest relays have listed everything, only the liar has such a place.

**Fix.** Relays that end four pages far sooner than a source needs go on in passes of their own. Relays that are slow are split off one by one, so that a liar shares no pass with an honest one,
and a page waits for them 5 s at most. Letting the relays that have finished vote was considered. It would make a page of a whole history wherever few relays hold it.

**Test.** `hostile::whole_copies::one_liar_cannot_make_a_refill_…`.

**Cost.** After a split, the targets list their ids once for each pass, and an envelope may be sent twice.
