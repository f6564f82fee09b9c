# A name on a post that had been hidden

**How it showed.** An impostor posted under a member's name, and a moderator banned him with `--purge`, or removed the post. An admin who had heard of it ran `moot ban` of that name, and the innocent member was banned.

**Cause.** The command [reads the channels first](namesake-on-an-unread-post.md), but it took names only from stored posts, and a hidden post is never stored.

**Fix.** The store keeps the name and the author of each hidden post that it is given, without the text, and looks names up there too.

**Tests.** `disk/namesake_on_a_purged_post` and `disk/namesake_on_a_removed_post`.

**Cost.** A new table in `messages.db`, which is added when the file is opened. A purged account can make a name ambiguous, as any other banned one could, and staff must then add the start of the key.
