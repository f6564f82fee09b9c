# What members wrote on a thief's relays was not copied back

Found by a model that read the documents.

**How it showed.** A thief moves the community, a member posts there, and `owner take` undoes the move. The heir's read lacked that post, and exited with 0.

**Cause.** A succession ends a list with no former relays, so nothing was owed.

**Fix.** The heir's client queues a list that has his relays as former ones, and `owner take` tries to retire them. So they are read and copied as in any move, and count toward no quorum.
A new device may never see his void lists. So a former relay that no counting list has had is taken to have been able to save a message alone.

**A wrong guess.** This was at first turned down because it shows him the new epoch's addresses. Any relay is shown those, and they open nothing.

**Tests.** `e2e::moved_history::thiefs_relays_are_not_copied`, and for a relay that is gone `e2e::owner::a_thief_purges`.

**Cost.** Members connect to his relays until they are retired. While one is out of reach reads exit with 4, and after `retire --anyway` so do those that reach back to before the take. Only the lists that the heir had seen count, up to 16 relays.

**What the fix broke** (`thiefs-one-relay-marks-all-history`, found by a model that tried to break it). One relay that he had only added, and then switched off, marked all reads for good. The heir lists his relays, and calls them lost, only if they could save a message by themselves under a list of his. The test is `hostile::successions::a_thiefs_relay_that_could_save_nothing`.

**What it missed** (`take-then-rescue`, found likewise). If most of the earlier relays were gone, the rescue overtook the queued list. It names his relays itself. The test is `a_rescue_that_follows_a_take`.
