# Late relays made a page run out of time

**How it showed.** In two runs under load, a read ran out of time and called itself incomplete, although six or more honest relays were in reach. Some relays were delaying their answers by up to 6 s.

**The cause.** A page has several steps, and it waited up to 6 s for a late relay at each. The app gives a page 12 s, and the command line 15 s.
A test on the virtual clock shows this. The records of the two runs were not kept, so it is not proved that it was their cause.

**The fix.** The slower relays get 8 s for the whole search. Only an envelope that nobody else had, or a turn that they spend on another of our searches, gives them more.

**Test.** `hostile::whole_pages::late_relays_do_not_make_a_page_outlast`.

**The cost.** A relay whose every answer takes over 4 s may be left out of a page's last step. See [what is left of that](bug-page-leaves-two-slow-relays.md).
A liar that [sends junk slowly](bug-liar-drips-a-page.md) can still hold a page for 30 s.

**What is left.** Two later runs each had one read that called itself incomplete beside six honest relays. Neither cause is proved.

- Seed 6073 had one late relay. A call of the app can take several fetches, each of which may wait for that relay, and the 12 s are for the whole call. Giving each fetch its own limit has not been tried.
  A wait for former staff's rotations does not add to it in `hostile::whole_pages::waits_for_one_late_relay`.
- In seed 6091 two relays were killed during a page, and a third had outlasted an earlier page. Waiting for such a relay when the page would otherwise be incomplete has not been tried.
