# An export after leaving had no private channels

**Found by** a model that tested the clients from outside.

**How it showed.** It exited 0 and called itself complete, though a search still found their posts.

**Cause.** It went by present membership.

**Fix.** Search and export take in the private channels that the home has posts of.

**Cost.** None.

**Tests.** `e2e::export::an_export_after_leaving_has_the_private_channels`.

The first fix also had search and export try to fetch such channels, which left a gap for good, so that every search exited with 4 (`former-channel-makes-every-search-incomplete`). That was undone, so what a home had never fetched of them went unreported.

**The third fix.** The gap had stayed because the reader looked for a key only among the channels that the member is in, and a page then called that key missing. The reader now opens whatever epoch the keyring has,
and search and export fetch a former channel up to the member's removal. A model that tried to break this found that a key from while the member was offline was never opened, so a page tries her own wraps of those, and reports a gap if that fails. A former channel of which the home has no post is not exported.
The tests are `e2e::export::an_export_fetches_the_rest_of_a_former_channel` and `a_former_channel_makes_no_search_or_export_incomplete`.

That model also saw an export bring a post from 1 s after its reader had dropped the role. The fetch allows 3 s for clocks, and such a member [can read until the next key](../../docs/reference/roles.md#keys) anyway.
