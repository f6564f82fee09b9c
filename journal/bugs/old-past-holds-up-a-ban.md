# A ban waited behind old events that the relays already had

**How it showed.** Simulator seed 63000234 (`--scarce --compound --insider`) broke `sends_complete`. Four of five relays took one event a second. The owner's ban was saved after 30 s, and two messages were not saved in over a minute.

**Cause.** The limit had made those relays late with a rotation. A client passes a rotation on to a relay that lacks it, and then the 32 newest events of its past, ahead of everything else. It never asked whether the relay had those, and it had nearly all of them.

**Fix.** The relay is first asked for that past, and is given only what it does not show.

**Test.** `hostile::holding::a_relay_that_missed_a_rotation_is_given_only`.

**Cost.** One more round trip before the past goes to a relay that missed a rotation.
