# The up arrow edited a cancelled post

**Found by** a model that tested the app during short outages.

**How it showed.** Her mended text reached nobody, and left the screen.

**Cause.** The box remembered the last post that it had sent.

**Fix.** It passes over those that were cancelled or given up.

**Test.** `queued.spec.ts`.

**Cost.** None.
