# "Mark all as read" left mentions in threads unread on other devices

**Found by** a model that tested leaving, roles and queued work from outside.

**How it showed.** One device counted no mention, and the other one, also after a restart.

**Cause.** A device named every mention of a stretch as shown, even if it had shown the channel without its threads. So readers ignored the names of mentions in threads.

**Fix.** It names those only if `markRead` included the threads, and readers go by every name.

**Test.** `another_device_reads_a_mention_in_a_thread` in `runtime/src/store/tests/unseen.rs`.

**Cost.** Names that an earlier, unreleased build wrote clear a mention in a thread that was not shown. As before, a device names only its last 100 mentions, and an older one in a thread stays unread on a device that was away meanwhile.
