# `forget` in the app dropped queued work and the recovery key

**Found by** a model that tested the local API from outside.

**How it showed.** Without `force` it deleted a queued message and a founder's only recovery key.

**Cause.** Only a request to join was looked for.

**Fix.** It refuses, and says what would be lost.

**Test.** `homes.spec.ts`, in "refused-forget-ends-follows".

**Cost.** None.
