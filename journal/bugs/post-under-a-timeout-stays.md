# A post that came before word of its author's timeout stayed

**How it showed.** In a partition, a timed-out member posted, and a reader on her side got the post. When the partition healed he still had it, with no mark, and nobody else did.

**Cause.** Timeouts, lockdowns and announcement-only channels were applied only when a message arrived.

**Fix.** The store judges each message's date against them whenever it is read, as it does for bans. A post or a reaction that they rule out is left out. An edit has already replaced the text, so its post is marked. The app is told to read again when one of them is set.

**Tests.** `promises/post-under-a-timeout-stays`, and `cargo test -p folkmoot-runtime what_came_before`.

**Cost.** `messages.db` has format 5, with the date of each edit and reaction. An older one is upgraded. A post dated within 2 s of the restriction stays, as it does for a ban.
