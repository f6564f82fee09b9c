# A move dropped a private channel that had no members

**How it showed.** An independent review saw it in the code. Everyone was put out of a private channel, the relays were changed and retired without `--anyway`, and the members were added again. Their history was gone.

**Cause.** A move left out every channel that nobody could read at that time. But a former member who is added again brings the keys back.

**Fix.** Such a channel is owed like any other. The command says that a former member must be added again to copy it.

**Test.** `hostile::whole_moves::a_private_channel_that_is_empty`.

**Cost.** A community with an abandoned private channel needs `--anyway` to retire relays.
