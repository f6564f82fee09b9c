# A reply marked a whole backlog as read

Found by a model that used the site as a new member would.

**How it showed.** She jumped to a mention among 80 unread posts, and replied. All were marked read, and her place was lost.

**Cause.** Sending went to the newest post in the same way as Esc, which means to skip the rest.

**Fix.** It goes there and skips nothing. "First unread" leads back.

**Test.** "a reply from the middle of a backlog leaves the rest unread".

**Cost.** Someone who writes in a channel without reading it must still press Esc to clear its mark.
