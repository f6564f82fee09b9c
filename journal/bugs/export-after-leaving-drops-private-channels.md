# An export after leaving had no private channels

**Found by** a model that tested the clients from outside.

**How it showed.** It exited 0 and called itself complete, though a search still found their posts.

**Cause.** It went by present membership.

**Fix.** Search and export take in the private channels that the home has posts of.

**Cost.** None.

**Tests.** `e2e::export::an_export_after_leaving_has_the_private_channels`.

The first fix also had search and export try to fetch such channels, which left a gap for good, so that every search exited with 4 (`former-channel-makes-every-search-incomplete`). They are exported as far as the home has them, and what it never fetched of them is not reported. The test is `e2e::export::a_former_channel_makes_no_search_or_export_incomplete`.
