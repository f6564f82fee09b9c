# A link into a new conversation was refused

**Found by** a model that tested the clients from outside.

**How it showed.** On a device that had not run since a conversation began, `download LINK` said "you are not in this private channel" in 10 runs of 30, and `search --all` exited with 4 in 5.

**Cause.** Neither waited for the list of conversations, as `dms` does.

**Fix.** Both do.

**Test.** `e2e::direct::their_conversation`. The bug is a race, so it tries several new devices.

**Cost.** That wait.
