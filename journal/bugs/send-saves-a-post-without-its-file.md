# `send` saved a post whose file no server had

**Found by** a model that tested leaving, roles and queued work from outside.

**How it showed.** A record from another community, or one given with `later` before a restart, was sent and called saved. Every download failed.

**Cause.** `Community::attach` took a record that this process did not know for one that had been uploaded elsewhere, without asking.

**Fix.** It asks the servers. If all of them deny having the file, and no former one gives it, the call fails.

**A failed attempt.** It queued a fresh copy whenever fewer servers showed the file than an upload needs. A model that compared two builds found that one slow server then left the first copy behind for good once the post was deleted, and that a sound record was refused offline.

**What was left.** While any server is out of reach, such a record is believed. It would take a queued post that waits until the servers have answered.

**Test.** `a_record_from_elsewhere` in `runtime/tests/files.rs`.

**Cost.** Such a record takes up to 2 s to check. Those of the running process cost nothing more.

**Closed.** A post with a record from elsewhere waits in `Hold::Uploading` until a server shows the file, and is refused once all deny having it. The test is a plain assertion.
