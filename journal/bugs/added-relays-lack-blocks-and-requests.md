# Added relays lack a member's blocks and requests (open)

Found by a model that tested the clients from outside.

**How it showed.** `relays add` took one relay to five, and the first went down. A new device's `dms` was empty and exited with 0, where `read --dm` exited with 4. It mended when the relay returned.

**Cause.** By reading, the list of choices counts as read once a quorum of the present relays has answered, though only the first held it.

**Still open.** No fix has been tried, and there is no test.
