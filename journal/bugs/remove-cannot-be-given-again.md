# `relays add` and `remove` could not be given again

Found by a model that tested the operator's and owner's tools from outside.

**How it showed.** After either had stopped halfway, the same command failed with "listed twice" or "not one of the relays".

**Fix.** `add` takes a listed relay, and fills the list again. `remove` takes a former one.

**Test.** `e2e::moved_history::an_addition_and_a_removal`.
