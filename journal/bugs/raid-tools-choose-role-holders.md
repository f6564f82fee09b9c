# The raid tools chose holders of member roles

**Found by** a model that tried the app's screens as a user would.

**How it showed.** The page said that nobody with a role is chosen, ticked a member who had one, and named nobody in the confirmation.

**Cause.** Only staff were left out.

**Fix.** Whoever has a role that only staff can give is listed unticked. An open role spares nobody, since a raider can pick it. The confirmation names the first five.

**Test.** `edges.spec.ts`.

**Cost.** None.
