# A connection that began without the relay's document never learned its terms

Found by the check under load, in seed 13051.

**How it showed.** An owner restarted, and her links to three wiped relays were cut until 0.1 s later. She showed those no pass, so they refused her chat.

**Cause.** The document and the WebSocket are asked for side by side, so a cut can take one and spare the other. The client then went on with the last terms that it knew, or with none. It reconnected only if it had never had a document, and the late one offered feeds.
So it never learned that a relay without feeds takes passes, or that any relay had restarted with other terms. That seed's record was not kept, so it is inferred that this is what happened there.

**Fix.** Such a connection goes on asking, and ends if the document differs from what it assumed.

**Test.** `no_pass_after_a_restart` in `runtime/tests/late_document.rs`.

**Cost.** One more connection, to a relay whose late document states any limit.
