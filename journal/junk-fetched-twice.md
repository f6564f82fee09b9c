# A read under a banned account's junk comes close to the promised megabyte

**What was seen.** In the plots `banned_floods` and `banned_floods_refilled` a single read downloads 420 to 930 KB, by chance, and about 680 KB on average. The promise is under 1 MB more than in calm.
None of about 60 reads passed that. But the fetches in a trace add up to about 1.1 MB in the worst case, so these plots may fail once in some hundreds of runs.

**The cause.** A page that meets junk begins again and names the write keys. A banned account's junk has one, so it comes again. `Reader::receive` drops envelopes that the page has had already without counting them as junk,
so the reader downloads all of that a second time before it begins to notice. Meanwhile its fetches, which double while they are answered well, grow from 4 envelopes to 16 on each of eight relays.

**Attempts, none of which was kept.**

1. The pool went back to its smallest fetch whenever history was given up half fetched. Alone, that made no difference to the plots.
2. As well as that, repeated junk counted against any narrower search. Two tests of `hostile::late_writes` then failed, because their page, on a slow line, did not end in 90 s.
3. Repeats counted only in the step that first names the write keys. The plots' reads fell to 320 to 690 KB, but three of those tests failed in the same way.

Those pages do end, but a minute later: after about 85 to 100 s, where they now take 24 to 42 s. Counting the repeats is enough to cause that. We did not find out what they wait for.
That is the next thing to look at, since other junk may bring about the same wait already.
