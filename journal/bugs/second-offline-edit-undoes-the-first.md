# A second offline edit undid the first

**Found by** a model that tested the clients from outside.

**How it showed.** Offline in the app, "monday" was changed to "friday", and then "five" to "six". The post ended as "monday at six".

**Cause.** The box was filled from the stored post, which has no queued edit.

**Fix.** It is filled from the last edit that waits (`editOf` in `web/src/chat/drafts.ts`).

**Test.** `a second offline edit` in `web/tests/unseen.spec.ts`.

**Cost.** None.
