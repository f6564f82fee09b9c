# A community that was joined again did not reach the other device

**Found by** a model that tried the app's screens as a user would.

**How it showed.** She left on A, removed it on B and rejoined on A. B never got it.

**Cause.** While out, A had no relays to visit, so it had not seen B's entry, and found nothing new to tell.

**Fix.** A round starts whenever the member is back in a community.

**Test.** `homes.spec.ts`.

**Cost.** None.
