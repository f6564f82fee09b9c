# A refill told every follower to read again what they all had

**Who found it.** A model that traced [a steward's stall in the lab](recorder-stalls-a-steward.md).

**How it showed.** One relay has holes, and another is refilled after an outage. The steward gave thousands of messages to relays that had them, and published announcements of late finds in their channels. Each has every follower search those dates again, just when a relay is returning.

**The cause.** A relay with holes lists further back in a page than the others. A bulk refill copies such a message at once, if the target has listed past it. It then took the page's holders for all that there were, so most relays seemed to lack the message.

**The fix.** A message that looks like a late find is left for a later page, until all the relays that seem to lack it have listed past it.

**Test.** `hostile::background::a_refill_beside_a_relay_with_holes_announces_no_late_finds`.

**The cost.** Such messages are downloaded twice.
