# Replaced relays make a search incomplete (open)

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** Ann sent a direct message, and all three relays lost their disks in turn beside a steward. Her search exited with 4 and "run this again", with nothing missing. 0fc936e does not have this bug.

**Cause.** Not traced. It may be waiting for the other member to carry the conversation, and then only the advice is wrong.

**Still open.** No fix has been tried, and there is no test.
