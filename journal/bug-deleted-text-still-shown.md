# Deleted text was still shown

**How it showed.** A reply on screen went on quoting a message that had been deleted or edited, and so did a desktop notification. Search showed the messages of a deleted channel.

**Cause.** A reply is not pushed again when the post that it quotes changes. Nothing closed a notification. The store hid posts by author and id, but not by channel.

**Fix.** The app updates quotes, and closes the notification, when it is told that a post has changed. The store hides a deleted channel's posts from every query. A device hears of a deletion only in a channel that it follows, so a notification for another channel stays, and search finds the old text there, until that channel is read.

**Tests.** `app/search-shows-deleted-channel`, and three tests in `web/tests/untrue.spec.ts`.

**Cost.** None.
