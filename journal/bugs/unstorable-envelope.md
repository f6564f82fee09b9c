# A member handed round an envelope that no relay would store

**How it showed.** A relay showed a moderator's ban to one member, in an envelope that was ephemeral or was dated a day ahead. Ten minutes later that member
had the ban and nobody else did, though a steward was online.

**The cause.** The fix for [a ban that only one member had](shown-to-one.md) gives the relays the envelope that the event came in. Its signer chooses that envelope,
and the member offered it again and again.

**The fix.** If the relays still lack the event after one offer, the member also makes a new envelope and tells the stewards, as it does after a restart.

**Test.** `hostile::stock_tricks::a_ban_that_one_member_was_shown`.

**The cost.** From the second offer on, one more envelope to each relay that lacks the event, and one request to the stewards.
