# A ban that had lost its parent overruled a later pardon

Found by a model that tested [the fix that caused it](queued-action-loses-its-parent.md) on real processes.

**How it showed.** The relays told no time. An admin's ban was signed on top of a topic that his app discarded. The owner then banned and pardoned the same member, and a moderator whose clock was 60 s slow made an invite. The admin's ban was signed again, though both deciders' clocks were right.

**Cause.** `Known::assume_until` took the invite as known to the admin, since it was dated before his ban. That brought its whole past along, the pardon included.

**Fix.** An event is not taken as known if one that is dated later is in its past.

**Cost.** In that one case, a check of each event against those that are dated later. What follows a fast clock's event now counts as newer, so an action can be set aside that need not be. `moot outbox` lists it.

**Test.** `hostile::old_decisions::an_orphan_overrules_no_pardon_that_a_slow_clock_has_followed`.

## Still open

`orphan-is-judged-by-dates`: the deciders' own clocks still count. With the admin's 60 s fast the ban is signed again, and with it 60 s slow his lockdown is set aside for an older entry. The end of the test is expected to fail.
The earlier fix stays, since without it such an action was lost unlisted whatever the clocks said.

**Closed.** Now [one process owns a home](../one-owner-for-a-home.md). It has one signer, who knows what cites a discarded event.
