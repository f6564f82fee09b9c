# A liar's forged events were downloaded without limit

**How it showed.** One relay sent events by throwaway keys, in envelopes that claimed to be the owner's. The client took 20 MB in 9 s and stayed connected.

**Cause.** A forged envelope was excused if it held any event that the client lacked.

**Fix.** It is excused only if that event is by sitting staff and its signature holds. Anything else counts against the relay's budget.

**Test.** `hostile::second_audit::a_relay_that_forges_new_control_events`.

**Cost.** One more signature check for each forged envelope.
