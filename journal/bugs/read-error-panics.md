# A read that failed was a panic, and the app stayed closed

Found by a model that tested the client from outside.

**How it showed.** A disk failed all reads for two seconds, under a log that is kept in pages. The app panicked with "the saved fold and the stored log have lost the same entry", though nothing was lost, and the community was still closed 50 s later.

**Cause.** Any failure to make a page again was taken for a double loss. The app then tried once to open the community, during the fault, and never again.

**Fix.** The community [stops with the real error](../one-community-fails.md), and is opened again with a backoff. A real double loss takes the same path, so it mends itself.

**Test.** `pages_that_cannot_be_made_again_just_now_stop_the_community_and_lose_nothing`, `an_entry_that_both_databases_have_lost_stops_the_community_once`, and the story `disk/unopened_community_stays_closed`, which fails on 7224acf9.

**Cost.** A failed read of `fold.db` alone still has the log folded again, on the client's thread. That file is a cache, and a bad sector in it must not stop the community for ever.
