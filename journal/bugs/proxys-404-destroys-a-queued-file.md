# A proxy's 404 or a portal's redirect destroyed a queued file

Found by a model that tested the clients from outside. 0fc936e does not have this bug.

**How it showed.** One of three relays was down for 25 s behind a proxy that answered 404. A queued post was refused after 15 s, and its file deleted. So it was behind a captive portal, while the app said that it was offline.

**Cause.** [The earlier fix](offline-file-is-never-sent.md) waited out only 408, 429 and 5xx, and did not ask who had answered.

**Fix.** Redirects, 404 and 410 are waited out too. No answer counts as a refusal while the client is offline, or for a relay that it has no connection to.

**Test.** `a_queued_file_outlasts_a_restart_but_not_a_refusal` in `runtime/tests/files.rs`.

**Cost.** A post waits until it is cancelled for a server that answers 404 for good.
