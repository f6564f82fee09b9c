# A page of a followed channel was called whole while offline

**Found by** a model that tested a message's path from outside.

**How it showed.** An app that had lost every relay gave a deleted text, with no doubt.

**Cause.** What was known of a followed channel reached into the future, whether or not anything was being received.

**Fix.** Before a read, that span is cut where the last gap begins.

**Cost.** One more fetch after a reconnection.

**Tests.** `a_page_of_a_followed_channel_is_not_called_whole_while_offline`, in `session`.
