# The author of a removed post cannot delete its files

Found by a model that tested the clients from outside, and seen once.

**How it shows.** Staff remove a post with a file, or delete its channel. Its author's `moot delete` is then refused, since the post is hidden. Staff cannot delete files either, so it stays on the servers, encrypted.

**Cause.** By the error, `delete` first looks the post up among those that are shown.

No fix has been tried. A relay's operator can [take a file down](../../docs/reference/relay.md).

**Test.** `e2e::files::the_author_of_a_removed_post`, expected to fail.

**Fixed since.** `delete` also looks among the member's own hidden posts, and a deletion may be sent in a deleted channel. That test now passes, for a removed post and for a deleted public and private channel. The app shows no hidden post, so there it takes the local API.
