# Linking claimed a device that had nothing

**Found by** a model that tried the app's screens as a user would.

**How it showed.** The new device had been reloaded. The old one said that it had the account, and stopped asking for a backup.

**Cause.** Nothing was acknowledged.

**Fix.** The new device leaves a receipt once it has stored the account. `confirmLink` answers as before, and `awaitReceipt` waits for it.

**Test.** `homes.spec.ts`.

**Cost.** About a second. A new device of an earlier version leaves none, and is counted at the next round.

**A lost receipt.** If the code's relay went down just after the account was sent, the first device took itself to be alone, and compared notes too rarely to learn better. `devices.spec.ts` met that once. A device that has sent the account now compares notes as often as one that knows of another.
