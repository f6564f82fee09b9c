# Closing one tab locks the other

Found by a model that tested the clients from outside.

**How it showed.** With a passphrase, closing one tab of the web app locked a hidden one, whose title did not change. It notified of nothing, and its queue waited.

**Cause.** By reading, the key is only in the closed tab's worker (`web/src/site/worker.ts`).

**Fix.** The serving worker gives the key to the workers that wait for the home, over a `BroadcastChannel`. It is only ever in memory, and goes with the last tab.

**Test.** `site/tabs.spec.ts`.

**Cost.** A script that got past the content security policy could listen there. It could already read the passphrase as it is typed, or replace the cached client.

**Considered.** A shared worker would hold the key just as openly, and some phones' browsers have none.
