# One member had a ban that nobody else got

**How it showed.** A relay showed a moderator's ban to one plain member, and stored it nowhere. Ten minutes later that member had the ban and nobody else did, though a steward was online.

**The cause.** Members passed on rotations alone. The others looked for the head that this member's messages named, but no relay had it.

**The fix.** Ten seconds after an event becomes a head of its log, a client checks that more relays have it than can lie. Usually they have all announced it, and nothing is asked. Otherwise the client gives the relays the envelope
that it came in. After a restart it makes a new envelope and tells the stewards, who publish the event under their own key. It does the same for up to 64 events of the head's past.
The code is `crates/client/src/uncited.rs`.

**Tests.** `hostile::silent_losses::a_control_event_that_only_a_plain_member_was_shown_reaches_the_others` and `hostile::uncited::a_member_hands_round_*`.

**The cost.** A client keeps the envelope of each head in memory. In a large community members take turns to check, so it can take minutes. A command that exits within ten seconds does not check.
