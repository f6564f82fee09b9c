# A new community's layout came before any call could name it

Found by the check of promises under load.

**How it showed.** A bot that answers each `layout` with `follow` was told that the home has no such community, in 4 of 12 runs.

**Cause.** A seat pushed its state, and was listed only afterwards.

**Fix.** It is listed first, and so no longer pushes everything a second time.

**Test.** The black box's `layout_can_be_followed`. It is a race, so no test fails for sure without the fix.
