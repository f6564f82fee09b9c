# A mention that an edit added was counted but not announced, and a rebuilt store lost its mentions

**Found by** a model that tested the clients from outside.

**How it showed.** In a channel that the member did not follow, no `mention` event came. And after `messages.db` was deleted, as the error for a damaged one advises, an unread mention never came back.

**Cause.** Only the edit is sent to whom it names, and nothing fetched its post. The mark up to which mentions have been received is in the other database.

**Fix.** A new archive drops those marks. The app fetches the post that such an edit names, up to eight at a time, and announces it even if the edit is stored in the same commit. It looks where the post was written, and then before the edit (`app/edit-of-a-queued-post-has-no-event`).

**A failed attempt.** At first that fetch stored a whole page while nobody followed, and a post is announced only once, so a bot that then followed missed all of that page (`edited-mention-swallows-a-followers-backlog`). That was worse, and the fetch was taken out. It came back once [whatever is stored is owed to the next follower](restarted-bot-misses-posts-that-name-it.md).

**Tests.** `store::tests::unseen::a_rebuilt_store`, and the stories `app/edit-mention-has-no-event` and `app/edited-mention-swallows-a-followers-backlog`.

**Cost.** A page of 100 messages for each such edit.
