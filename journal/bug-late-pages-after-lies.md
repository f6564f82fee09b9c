# Late relays made a page run out of time

**How it showed.** In two runs under load, a read ran out of time and called itself incomplete, although six or more honest relays were in reach. Some relays were delaying their answers by up to 6 s.

**The cause.** A page has several steps, and it waited up to 6 s for a late relay at each. The app gives a page 12 s, and the command line 15 s.
A test on the virtual clock shows this. The records of the two runs were not kept, so it is not proved that it was their cause.

**The fix.** The slower relays get 8 s for the whole search. Only an envelope that nobody else had, or a turn that they spend on another of our searches, gives them more.

**Test.** `hostile::whole_pages::late_relays_do_not_make_a_page_outlast`.

**The cost.** A relay whose every answer takes over 4 s may be left out of a page's last step. See [what is left of that](bug-page-leaves-two-slow-relays.md).
A liar that [sends junk slowly](bug-liar-drips-a-page.md) can still hold a page for 30 s.
