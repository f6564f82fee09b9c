# A little junk by former staff made every read slow

**How it showed.** A banned moderator left some 240 small envelopes among her rotations. Every `moot read` then took seconds, and beside distant relays it gave up after 10 s and called itself incomplete.

**The cause.** A reader listed her rotations in pages of 8, 16, 32 and so on, and each page takes several round trips.

**The fix.** The second page asks for as many as would fill her budget of 256 KB, going by the largest so far.

**Test.** `hostile::whole_pages::a_former_moderators_small_junk`. With two relays 400 ms away, the first page of a run fell from 6.8 s to about 3 s. Seed 7045 under load then held. Seed 7041 had [one read run out of time](late-pages-after-lies.md).

**The cost.** Eight small envelopes, where it took some 500, now make a reader ask for a page of large ones. It stops at the budget, but a stock relay may have sent more by then.
