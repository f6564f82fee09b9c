# A member who returned under a new name kept the old one

**Found by** a model that tested leaving, roles and queued work from outside.

**How it showed.** On a device that had read one of her old posts, `members` gave the old name, and `@newname` mentioned nobody.

**Cause.** The name on a stored message always beat the one in the log.

**Fix.** A later admission of one who has returned beats it.

**Test.** `e2e::names::one_who_returns`.

**Cost.** None.
