# A page dropped a relay that was still sending

**How it showed.** In a test written for [the liar that drips junk](liar-drips-a-page.md), one honest relay held the only copy of a message under a stranger's junk, and needed over 30 s to send it all.
The page ended without the message and did not say so. It took a longer `--timeout` than the default, or the caller had given up by then.

**The cause.** A page waits at most 30 s for a minority, and then took it for one that had not answered. One or two of those mark nothing.

**The fix.** If envelopes that nobody else had were still coming then, the page says that a relay holds too much junk.

**Test.** `hostile::whole_pages::a_page_says_so_if_it_stops_waiting`.

**The cost.** The liar that drips junk now has a page marked however long its caller waits.
