# A former server's outage gave files up for good

**How it showed.** Found by a model that tested files and moves from outside. The old server was down for 7 s as the app started, and no later run tried again. `servers copy` exited with 0.

**Cause.** The faults of servers that were no longer listed were dropped, so the file counted as lost.

**Fix.** Such a file is stranded, not lost. It stays owed until it is copied, every server has denied having it, or its member gives `servers copy --anyway`.

**Tests.** `e2e::moved_files::former_servers_restart_gives_files_up_and_servers_copy_calls_an_outage_a_loss`.

**Cost.** A member whose file really went with a server is warned until they give it up.

**Not done.** Letting a stranded file hold the owner's next change. The servers that she leaves do not have it, and one forged record would stop every later move.

**Too wide at first.** A second tester found that an author was warned at every command of a file that had expired before a clean move. Files that a change has dealt with are no longer their author's debt (`expired_file_is_stranded`). For one in a conversation the device still cannot tell.
