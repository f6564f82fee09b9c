# Replaced relays make a search incomplete

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** Ann sent a direct message, and all three relays lost their disks in turn beside a steward. Her search exited with 4 and "run this again", with nothing missing. 0fc936e does not have this bug.

**Cause.** Not traced. It may be waiting for the other member to carry the conversation, and then only the advice is wrong.

**Traced.** Only the advice was wrong. Ann was offline through all three wipes, so Bob may have answered in between, and she cannot know until he has been online. Exit 4 is right, and 0fc936e's 0 was [a bug](dm-left-behind-by-a-move.md).

**Fix.** The search gives that reason, and does not tell her to run it again.

**Test.** `e2e::direct::replaced_relays_make_search_incomplete`.
