# An interrupted conversion emptied the folder

**Found by.** A model that tested a cluster from outside, on real brokers.

**How it showed.** Started alone after SIGTERM in a conversion, the relay served 0 of 20,000 events, and `backup` succeeded with none.

**Cause.** The events lay in `unlogged/`, which only a cluster's start read.

**Fix.** `folder.rs` opens every folder. A single relay takes those events in, under a new name. `backup` and `export` refuse until a start has finished.

**Test.** `positions::an_interrupted_conversion_does_not_empty_the_folder`.

**Cost.** Going back to a single relay changes the store's name.
