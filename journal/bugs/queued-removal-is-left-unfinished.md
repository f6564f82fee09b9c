# A queued removal was left unfinished

**How it showed.** `moot demote` was queued offline. The next command reached every relay and exited with 0, but the moderator kept their role. A queued `moot channel remove` was signed, but the channel's key was never changed.

**Cause.** A demotion waits for one more read of the relays, and a command did not stay for that. The look for a removal that nobody is seeing to covered only the community's key, and left it to any steward that was online, even one outside the channel.

**Fix.** A command that has caught up stays until queued staff work is signed, for up to its `--timeout`, and warns if some is left. It then changes the key of each private channel that a removed member still holds, unless someone else does within 2 s. A first fix stayed for only 3 s, which was too little with slow relays, and still trusted a steward outside the channel.

**Tests.** `disk/next_run_leaves_demotion_queued`, `disk/slow_relays_leave_demotion_queued`, `disk/queued_channel_removal_never_rotates` and `disk/outside_steward_leaves_channel_key`.

**Cost.** The first command after being offline can take up to `--timeout` longer. A command does not leave a private channel's removals to be gathered into a steward's later rotation.
