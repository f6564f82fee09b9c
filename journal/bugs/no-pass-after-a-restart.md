# A connection that began without the relay's document never learned its terms

Found by a model that was tracing seed 13051 of the check under load.

**A wrong guess.** In that seed an owner restarted with her links cut, and then showed three relays no pass. This bug fits that, but the seed still broke after its fix: [those were former relays](relay-never-gets-a-listing.md).

**Cause.** The document and the WebSocket are asked for side by side, so a cut can take one and spare the other. The client then went on with the last terms that it knew, or with none. It reconnected only if it had never had a document, and the late one offered feeds.
So it never learned that a relay without feeds takes passes, or that any relay had restarted with other terms.

**Fix.** Such a connection goes on asking, and ends if the document differs from what it assumed.

**Test.** `no_pass_after_a_restart` in `runtime/tests/late_document.rs`.

**Cost.** One more connection, to a relay whose late document states any limit.
