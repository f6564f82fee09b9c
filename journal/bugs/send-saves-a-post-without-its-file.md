# `send` saved a post whose file no server had

**Found by** a model that tested leaving, roles and queued work from outside.

**How it showed.** A record from another community, or one given with `later` before a restart, was sent and called saved. Every download failed.

**Cause.** `Community::attach` took a record that this process did not know for one that had been uploaded elsewhere, without asking.

**Fix.** It asks the servers. If fewer show the file than an upload needs, it is downloaded and queued afresh with the post. If none gives it, the call fails.

**Test.** `a_record_from_elsewhere` in `runtime/tests/files.rs`.

**Cost.** Such a record takes up to 2 s to check, or a download, and is refused offline. Those of the running process cost nothing more.
