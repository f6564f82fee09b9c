# A program from before an upgrade took queued work, and gave it up

**Found by** a model that tested homes, devices and upgrades from outside.

**How it showed.** An app of 0.1.0 that was left running took over a queued direct message, and found no such channel.

**Cause.** Any process inherited any vacant seat's work.

**Fix.** Each format of `state.db` files its work in a range of its own, and takes up only its own and earlier ones. The format has gone up by one, so an old program that starts afresh says that the files are of another version, and does not call them damaged.

**Test.** `old_program_takes_the_outbox` in `runtime/tests/home.rs`.

**Cost.** Work that a new command queues waits for a new program. A home cannot go back to an earlier release.
