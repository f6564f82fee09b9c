# Small cases that the redesigns left or made

Each was noticed by the model that wrote the change beside it, mostly by reading. Those that have been fixed are under [How they ended](#how-they-ended).

| Bug | Beside | Cause |
| --- | --- | --- |
| `repeat-is-in-no-tally` | [Making tallies](../making-tallies.md) | A repeated envelope can be saved inside a span that has been tallied, and is not treated as a late find |
| `search-lacks-the-newest-post` | [One verdict](../one-verdict.md) | A page fetches the last 15 s even of a followed channel. Searches and exports still rely on following for those |
| `carried-note-returns-late` | [Making tallies](../making-tallies.md) | `has_choices` in `direct/mod.rs` leaves the note out. In one run it came back a minute later, after a further wipe |
| `longer-name-of-a-stranger` | [Names](one-name-is-taken-for-another.md) | A space ends a name unless a present member has the longer one. [Former members now count too](../what-a-disk-loses-and-keeps.md#names) |
| `backup-counted-without-a-file` | [The app](../the-app.md) | The client notes the backup when it has made it, and another tab then has nobody to give it to |
| `purged-raider-stays-listed` | [Pardons](pardon-brings-back-spam.md) | A purge no longer takes direct messages from those who received them, and a request is one |

Two more each failed a browser test once, on a busy machine. Their causes were read, and not proved.

| Bug | Cause |
| --- | --- |
| `quick-reply-mentions-nobody` | The composer takes the root's author from the thread's feed, which may not have loaded. The client should add that mention itself |
| `quick-restore-says-not-a-member` | A request is listed on the relays only after a backup names them. A device that looks before that takes itself for alone, and does not look again soon |

An older program that has stopped at [the switch of format](../one-switch-of-format.md) also goes on after a change of owner, until the heir signs an action of the new format. It lacks newer posts until it is upgraded.

## How they ended

| Bug | Fix | Test |
| --- | --- | --- |
| `quick-reply-mentions-nobody` | `send` takes `mentionRoot`, and the client finds the author. It fetches a root that it lacks, which holds that connection's calls meanwhile | `threads.spec`, with the thread's pages held back |
| `quick-restore-says-not-a-member` | A backup lists a waiting request before it is given. A restored device says nothing until its first round has ended, and repeats the round while the list lacks the community | `devices.spec`, once with the first device killed and once with the request listed late |
| `backup-counted-without-a-file` | The site asks for an `uncounted` backup, and calls `countBackup` after the download has begun | `backup.spec` |
| `carried-note-returns-late` | The note alone is now reason to look into a relay that has restarted. That costs each member of a community that has moved one search for each restart | `direct_moves::a_wiped_relay_is_given_the_note…` |
| `purged-raider-stays-listed` | The row was wrong, since a ban already took requests off the list. But a pardon put them back while the purge was kept, and no longer does | `purges::a_purged_raiders_request…` |
