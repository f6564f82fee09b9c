# A second process can put a post on two pages

**This bug is open.** It is what is left of [a post that two pages showed](moved-post-on-two-pages.md).

**How it shows.** Two processes share a home, such as the app and a follower. One reads a page with a post that was sealed twice. The other then gets the earlier copy, and moves the post to that date, so the next page back can have it again.
An independent review showed the move in the store, and did not play it on real processes. Nothing is lost.

**Cause.** Each process keeps in its own memory which posts it has paged. No fix has been tried. Keeping that in the database would cost a write for each page, which a full disk refuses.

**Test.** `cargo test -p folkmoot-runtime nor_does_another_process` is expected to fail.

**Cost.** None, since there is no fix.
