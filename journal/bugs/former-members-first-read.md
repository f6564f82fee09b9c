# A former member's first read did not wait for a key

Found by a model that compared two builds from outside. It is what is left of [a read that lacked such posts and exited with 0](former-member-misses-public-posts.md).

**How it shows.** A device is away through a rotation, a post and another rotation, and its member is then kicked. Its first `moot read` lacks the post and exits with 4 at once, saying that a key has not arrived, though every relay is up. The second is whole.
The tester gave `status` first, which makes no difference. With one missed rotation the first read is whole.

**Cause.** By reading, a page first opens the newest key of her time. That gives the earlier epoch's text key but not its secret, so `missing_keys::left_unopened` no longer names it. The secret is sought once its envelope turns up.
`Reader::locked_history` waits only for keys of the scopes that she is in, and she is in none.

**Fix.** A page also waits for keys of the community and of its own channel that she has left, if they were made for her. It does not wait for those from after her removal.

**Test.** `hostile::leavers::a_former_members_first_page`.
