# An unpublished hand-over voided all that the new owner had done

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** A hand-over was signed on a laptop, not published, and given again elsewhere. The old one later won, and the account that the heir had banned was a member again.

**Cause.** Both had the same number, and tied by id. With no second hand-over, the old one voided whatever the giver had signed meanwhile.

**Fix.** [The event is compared with the log first](../delayed-decisions.md). It is dropped if the log has another succession, and signed anew if the owner has signed anything since. Of two successions that follow the same one, the later has the higher number.

**Test.** `hostile::old_decisions::an_old_hand_over_voids_no_ban`.

**Also found.** An heir was told that his take was saved while a higher succession waited for its past. `successions::an_heir_is_told` showed that once the numbers changed. Such a succession now counts as overruling his.
