# Deleted text was still shown

**How it showed.** A reply on screen went on quoting a message that had been deleted or edited, and so did a desktop notification. Search showed the messages of a deleted channel, and the old text of anything in a channel that was not open.

**Cause.** A reply is not pushed again when the post that it quotes changes. Nothing closed a notification. The store hid posts by author and id, but not by channel. A device heard of a deletion only in a channel that it followed.

**Fix.** The app updates quotes when a post changes, and looks at its notifications again whenever posts are said to be stale. The store hides a deleted channel's posts from every query. An edit or a deletion also goes to the addresses of those whom its post mentions, and to an address for that post alone. A search asks the relays at those addresses about its results before it gives them. Having every member listen for all deletions was rejected, since that would send each one to 40,000 members.

**Limits.** A device that cannot reach the relays within 5 s searches what it has. Deletions by older versions have neither address. An envelope has room for 16 further addresses, so the last of 16 mentioned members is not told, and finds out by searching or reading.

**Tests.** `app/search-shows-deleted-channel`, `app/deleted-mention-is-found`, `app/closed-channel-is-searched-stale`, and the tests of quotes and notifications in `web/tests/untrue.spec.ts`.

**Cost.** A search with results takes one query of each relay, and up to three if results keep turning out deleted. Nothing is asked otherwise. Relays can tell that two envelopes change the same post, though not which post, and that a client has asked about it. The outbox's records have a new field, and old ones are still read.
