# A refused `forget` ended every follow

**Found by** a model that tested homes, devices and upgrades from outside.

**How it showed.** Connections got no more `posts`. Likewise, a `follow` that was refused at the limit later succeeded and brought nothing (`refused-follow-succeeds-when-repeated`).

**Cause.** The counts of followers lived in the seat, which was replaced, and counted refusals too.

**Fix.** `Followers` belongs to the account, counts only what the client has accepted, and is given to each new seat.

**Test.** `homes.spec.ts`, for the first.

**Cost.** None.
