# A command that failed was carried out

**Found by** a model that tested homes, devices and upgrades from outside.

**How it showed.** While `fsync` failed, `moot leave` and `moot ban` exited with 1. She left, and the next command signed the ban.

**Cause.** Frames do not wait for the disk, a failed commit is tried again, and one whose sync failed is in the log at the next start.

**Fix.** Every failure after the client has a command is `Error::Undecided`: exit code 5, and `unconfirmed` in the API. So is a refusal of staff work that the disk has not taken. Holding work until it is stored would not do, since a failed sync leaves it unknown whether it is.

**Test.** `runtime/tests/queued_work.rs` fails the disk at a seeded write, for posts, bans, leaves and picks.

**Cost.** A refusal of staff work waits for one sync.
