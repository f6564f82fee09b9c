# A mention that an edit added was counted but not announced, and a rebuilt store lost its mentions

**Found by** a model that tested the clients from outside.

**How it showed.** In a channel that the member did not follow, no `mention` event came. And after `messages.db` was deleted, as the error for a damaged one advises, an unread mention never came back.

**Cause.** Only the edit is sent to whom it names, and nothing fetched its post. The mark up to which mentions have been received is in the other database.

**Fix.** The store says which post it lacks (`Update::MentionToFetch`), and the app fetches it. A new archive drops those marks.

**Test.** The story `app/edit-mention-has-no-event`, and `store::tests::unseen::a_rebuilt_store`.

**Cost.** One page of history for each such edit, at most eight at once. Any beyond that are only counted.
