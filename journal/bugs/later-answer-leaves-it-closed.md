# A later answer leaves a conversation closed

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** A laptop accepted and closed a request. Later an offline phone answered it, and that was saved. `dms` on the phone was then empty. 0fc936e does not have this bug.

**Cause.** By reading, `direct/choices.rs` ranks openings and closings by a count, so the device that decided more often wins.

**Fix.** `at_ms` says only which block a choice knew of. Choices that knew of the same one are ordered by a new date, `made_ms`.

**Test.** `hostile::direct_lists::later_answer_leaves_it_closed`, in both orders.

**Cost.** Six bytes inside the padding.

**Considered.** Ranking openings by the time in seconds, below any block's milliseconds, needs no field. But after one block it can outrun a second that it has not seen.
