# The owner vouched for a restored relay that lacked her log

Found by a model that tested the operator's tools from outside.

**How it showed.** Every relay was restored from before a removal from a private channel. Some 3.5 s after the owner's steward started, a member who had been away sent under the old key, and the removed member read it. Where the backup lacked a ban, the relay got its rotation alone, and members waited for good (`restored-relay-never-gets-the-ban`). If no audit ran, she asked for her heads once, too early, and never vouched (`owner-online-never-vouches`).

**Cause.** A restored store has the start of the log, so it got only the refill of a relay that was away, which copies from other relays and never from the disk. The audit then compared the backups with each other, and found them whole.

**Fix.** The owner refills a store that began as a backup before she vouches for it. Backups do not count as sources that make her disk needless.

A model that tried to break this found that a cluster never said that it was restored (`restored-cluster-is-vouched-for-unfilled`), nor does a relay on 0fc936e. A cluster says so after its first generation, and a new store with no date counts as a backup.

Requiring the heads of her log was rejected: a head that is a rotation is passed on by itself, without its past.

No disk has the pieces of the newest key, which is [a bug of its own](lost-key-waits-for-a-steward.md).

**Test.** `hostile::restored_relays`.

**Cost.** One refill by the owner for each restored relay. A relay that lies about that is refilled three times, and then ever more rarely.
