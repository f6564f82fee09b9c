# Deleted text was still shown

**How it showed.** A reply on screen went on quoting a message that had been deleted or edited, and so did a desktop notification. Search showed the messages of a deleted channel, and the old text of anything in a channel that was not open.

**Cause.** A reply is not pushed again when the post that it quotes changes. Nothing closed a notification. The store hid posts by author and id, but not by channel. A device heard of a deletion only in a channel that it followed.

**Fix.** The app updates quotes when a post changes, and looks at its notifications again whenever posts are said to be stale. The store hides a deleted channel's posts from every query. An edit or a deletion also goes to the addresses of those whom its post mentions, and to a second address of its channel. A search first fetches what is at that address for every channel that it covers, from where the last search left off. Having every member listen for all deletions was rejected, since that would send each one to 40,000 members.

**A failed attempt.** Each post first had an address of its own, and a search asked only about its results. An independent review showed that a member who runs a relay could read the results from that, and so work out the words. Nothing that is asked may depend on the results.

**Limits.** If too few relays answer, or there is more than a few seconds' worth to fetch, each result that could not be checked says so. Deletions by older versions have neither address. The last of 16 mentioned members [was at first not told](last-mention-misses-a-deletion.md).

**Tests.** `app/search-shows-deleted-channel`, `app/deleted-mention-is-found`, `app/closed-channel-is-searched-stale`, `disk/search_asks_only_about_its_results`, `disk/offline_search_shows_deleted_text`, and the tests of quotes and notifications in `web/tests/untrue.spec.ts`.

**Cost.** A search takes one query of each relay, and the first one fetches every edit and deletion since the oldest stored post. Nothing is asked otherwise. Relays can tell edits and deletions from posts, and see that a client has searched. `messages.db` has format 6. The outbox's records have a new field, and old ones are still read.
