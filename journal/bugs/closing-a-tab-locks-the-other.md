# Closing one tab locks the other (open)

Found by a model that tested the clients from outside.

**How it showed.** With a passphrase, closing one tab of the web app locked a hidden one, whose title did not change. It notified of nothing, and its queue waited.

**Cause.** By reading, the key is only in the closed tab's worker (`web/src/site/worker.ts`).

**Still open.** No fix has been tried, and there is no test.
