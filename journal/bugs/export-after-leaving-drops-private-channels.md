# An export after leaving had no private channels

**Found by** a model that tested the clients from outside.

**How it showed.** It exited 0 and called itself complete, though a search still found their posts.

**Cause.** It went by present membership.

**Fix.** Search and export take in the private channels that the home has posts of.

**Cost.** None.

**Tests.** `e2e::export::an_export_after_leaving_has_the_private_channels`.
