# A mention that an edit added was counted but not announced, and a rebuilt store lost its mentions

**Found by** a model that tested the clients from outside.

**How it showed.** In a channel that the member did not follow, no `mention` event came. And after `messages.db` was deleted, as the error for a damaged one advises, an unread mention never came back.

**Cause.** Only the edit is sent to whom it names, and nothing fetched its post. The mark up to which mentions have been received is in the other database.

**Fix.** A new archive drops those marks. The missing event is **still open**.

**A failed attempt.** The app fetched the post that such an edit names. That stored a whole page while nobody followed, and a post is announced only once, so a bot that then followed missed all of that page (`edited-mention-swallows-a-followers-backlog`). That was worse, and the fetch was taken out. It needs a way to fetch one post alone, or to announce the others later if they are after the follower's mark.

**Test.** `store::tests::unseen::a_rebuilt_store`. The story `app/edit-mention-has-no-event` is expected to fail.
