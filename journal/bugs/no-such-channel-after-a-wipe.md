# After a wipe, a new device denied a channel

Found by a model that tested moves and restored relays from outside.

**How it showed.** The only relay was wiped and refilled, and an admin's new device recovered the community. `read general` exited with 1 and said that there was no such channel, and `channels` exited with 0 and gave it no name.

**Cause.** The wipe took the key out of her inbox. Her new device made a new one, which could not lead to the old. So it had the current key, which was all that commands asked for, and not the one that opens the names. That lasted until a steward delivered it.

**Fix.** While a public channel's name is under a key that has not arrived, `channels` and `read` exit with 4, and other commands say so beside their refusal.

At first that held for former members too, whose `channels` then exited with 4 for good.

**Tests.** `e2e::moved_history::a_channel_whose_name_cannot_be_opened` and `someone_who_is_out`.

**Cost.** Staff who may name channels can make `channels` exit with 4, by sealing a name under a made-up key.
