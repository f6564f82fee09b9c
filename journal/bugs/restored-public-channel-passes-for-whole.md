# A public channel on a restored relay passes for whole (open)

Found by a model that tested the operator's tools from outside.

**How it shows.** The only relay is restored from a backup. Once the owner has vouched for it, `read` and `search` exit with 0 without the posts that were saved after the backup. The same follows a wipe of every relay at once.

**Cause.** A page asks only whether a relay that may still have a post is unread. It does not ask whether every holder has lost one.

**Why it is open.** A relay whose folder was merely copied to another disk also has a new store that began with events, and has lost nothing. Its answers are the same as a stale backup's. Marking both would give every
such community exit code 4 for good. Only a device that holds a post which the relays lack can tell, so a fix needs the owner's device to compare and to sign the loss into the log, as [a move does](given-up-history-reads-as-whole.md). That was not built.

**Test.** `hostile::emptied_pages::a_public_channel_on_a_restored_relay`, expected to fail.
