# An added relay cleared a private channel's loss

Found by a model that tested the operator's and owner's tools from outside.

**How it showed.** A private channel rightly read as lost after every relay had been wiped. The owner added a relay, and it read as empty, with exit code 0.

**Cause.** The loss was reported only if every listed relay had lost data.

**Fix.** A relay that was listed later than another counts as having begun without all that came before.

**Test.** `e2e::moved_history::added_relays_do_not_answer`.

**Cost.** [A channel that was silent](silent-channel-is-called-lost.md) until relays were added is called lost once all the earlier ones have been wiped.
