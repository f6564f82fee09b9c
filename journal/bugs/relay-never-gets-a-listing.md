# A former relay was shown no pass

Found by the check under load, in seeds 731216 and 13051.

**How it showed.** In a move of all eight relays, wiped ones never got the community's listing, and refused what the owner sent them.

**Cause.** They were former relays by then, and clients showed passes only to listed ones. In seed 13051 the owner was cut off from three just as the move began, which makes those former at once. But stewards give a former relay the move and its past, for members who still wait there, and other staff's events need the listing.

**Fix.** Former relays are shown passes too.

**A wrong guess.** This was first taken for a fault of the check, which was narrowed. Playing seed 13051 again showed the refusals, and the check is as it was.

**Test.** The end of `hostile::passes::a_change_of_relays_hands_no_pass`.

**Cost.** A former relay that takes passes sees the staff's keys and ranks until it is retired.
