# A demotion had every member read every stored post

**Found by.** A model that profiled the peak.

**How it showed.** At a demotion the archives' writers went from 1.1 to 3.6 cores, and new posts waited behind steps of 4,096 rows. It grew with the archive.

**Cause.** The end of a term can void an act that had shown posts again. The sweeper could not tell which acts were void, so it looked at all posts.

**Fix.** `store/reach.rs` asks the fold which events have changed their verdict since the last look. All posts are read only if one of those bears on hiding, or staff had hidden posts of the account itself. A step is 512 rows, with no query for each.

**Test.** `a_demotion_has_all_posts_read_only_if_it_bears_on_which_are_hidden`.

**Cost.** A search that is needed takes eight times as many steps. At first they stayed 10 ms apart, which by estimate made it 20 s for a million posts, and let old purged text outlast its minute beyond about three million.
Now they are 1 ms apart, and fill the gap between commits. A new message waits for one step at most. That was not timed, and no test bounds the search's length.

**What is left.** A purge still reads all posts, and so does a demotion that was stored just before a crash.
