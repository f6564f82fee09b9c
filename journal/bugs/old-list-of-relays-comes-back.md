# An unpublished list of relays overruled a later move

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** The owner's laptop signed a list and lost its line. She moved the community from another device. When the laptop next ran, a returning member stayed on the retired relays and sent under a key that a banned account held.

**Cause.** Unsaved events were published at each start, and concurrent edits tie by id. Settings, demotions and bans came back in the same way.

**Fix.** [The event is compared with the log first](../delayed-decisions.md), and is discarded and listed as set aside if it has been overtaken.

**Test.** `hostile::old_decisions::an_old_list_of_relays_does_not_come_back`, `hostile::old_decisions::of_what_was_signed_and_not_published`, `hostile::staff_properties::the_last_decision_on_each_matter`.

**Cost.** A delayed decision waits for a quorum to be read.
