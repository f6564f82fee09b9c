# A post that took an earlier date was on two pages

**How it showed.** Seed 7062 of the check under load broke `exactly_once`. A member paged back through a channel during a change of relays, and was given four posts twice.

**Cause.** The fix for [shuffled posts](resent-posts-are-shuffled.md) lets a post move to the date of an earlier copy. It fixed the dates only when a fetch ended well. A page that ran out of time, or was read from the disk alone, fixed nothing.

**Fix.** Reading a page is what fixes the dates, for that channel. A lock keeps a move from being committed during that read.

**Test.** `cargo test -p folkmoot-runtime a_post_moves_neither`, which now reads a page and fetches nothing.

**Cost.** Storing messages can wait for one page to be read.
