# A site whose data was cleared called a message kept

**Found by** a model that tested the static site in real browsers.

**How it showed.** After a reload the message and the account were gone.

**Cause.** Open handles go on writing to deleted files.

**Fix.** The worker looks for its folder every 2 s, and before each call that promises anything. If it is gone, every tab stops, shows what may be unsent, and offers a backup. Storing the home again would undo what may have been the member's wish.

**Test.** `site/storage.spec.ts`.

**Cost.** One look at the storage before such a call.
