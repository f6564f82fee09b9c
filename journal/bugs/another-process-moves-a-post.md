# A second process can put a post on two pages

It is what was left of [a post that two pages showed](moved-post-on-two-pages.md).

**How it shows.** Two processes share a home, such as the app and a follower. One reads a page with a post that was sealed twice. The other then gets the earlier copy, and moves the post to that date, so the next page back can have it again.
An independent review showed the move in the store, and did not play it on real processes. Nothing is lost.

**Cause.** Each process kept in its own memory which posts it had paged.

**Fix.** A page also writes the channel's last serial to the database, before and after it is read. Holding the write lock for the whole page was rejected, since a page can have 200,000 posts.
If the disk is full, or the lock is not free within 100 ms, the write is queued and the page is given all the same. Only a process that was suspended in the middle of moving a post can then still move it.

**Test.** `cargo test -p folkmoot-runtime nor_does_another_process`.

**Cost.** One unsynced write for each page that is read after a post has been stored.
