# A caller never heard that its message was saved

**Found by** a model that tested the local API under strain.

**How it showed.** Of 3,000 queued messages, some got no last `delivery`.

**Cause.** A connection that fell 1,024 pushes behind lost them all, and the fresh state has no endings, mentions or direct messages.

**Fix.** Each connection has a mailbox, which keeps those when it drops the rest. If the community's own updates overflow, endings are taken from each message's tracker.

**Test.** `pushes::tests`.

**Cost.** Memory while a connection lags, within `MENTIONS_BACKLOG` and `ENDINGS_BACKLOG`.
