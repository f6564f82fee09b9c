# Forged copies were checked at thirteen times their address's rate

**Who found it.** A model that [attacked the relay's copies](../attacks-on-lanes-copies-and-reports.md).

**How it showed.** One address had 21,600 forged copies a second checked and refused, where it may publish 1,600 events.

**The cause.** Old copies have one rate between all addresses. Quotas bound those that are stored, and nothing bounded those that are refused.

**The fix.** A refused copy counts as an event of its address, and an address in debt has its copies wait.

**What stays.** Sound copies, and repeats of them, still go at the shared rate, which is what a refill needs. NIP-01 subscribers whose filters match them get them live, as they would any event.

**Test.** `relay::copies::forged_copies_are_judged_no_faster_than_their_address_may_publish`.

**The cost.** An honest copier whose copies are refused, as for a full quota, uses up to 1,024 of its address's events before it gives up.
