# `relays add` undid a move

Found by a model that tested the operator's and owner's tools from outside.

**How it showed.** On a device that had missed a move and began offline, `relays add` or `remove` moved the community back to the retired relays, and exited with 4.

**Cause.** The new list was made from the stored one, before the wait for the relays. The warning from the start then stayed a doubt.

**Fix.** Both wait for the present list first. A change that has ended well has no doubts.

**Test.** `e2e::moved_history::an_addition_from_a_device_that_is_behind`.
