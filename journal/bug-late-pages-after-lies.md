# Late relays made a page run out of time

**How it showed.** In two runs under load, a read ran out of time and called itself incomplete, although six or more honest relays were in reach. Some relays were delaying their answers by up to 6 s.

**The cause.** A page has several steps, and it waited up to 6 s for a late relay at each. The app gives a page 12 s, and the command line 15 s.
A test on the virtual clock shows this. The records of the two runs were not kept, so it is not proved that it was their cause.

**The fix.** The slower relays get 8 s for the whole search. Only an envelope that nobody else had, or a turn that they spend on another of our searches, gives them more.

**Test.** `hostile::whole_pages::late_relays_do_not_make_a_page_outlast`.

**The cost.** A relay whose every answer takes over 4 s may be left out of a page's last step. See [what is left of that](bug-page-leaves-two-slow-relays.md).
A liar that [sends junk slowly](bug-liar-drips-a-page.md) can still hold a page for 30 s.

## Two more causes

Seeds 6073 and 6091 each had one read that called itself incomplete beside six honest relays. Their records suggested two causes. Both were real, though it is not proved that they were what those runs met.

- A call of the app can take several fetches, each of which may wait for a late relay, and the 12 s were for the whole call. Each fetch now has 12 s, and the call 36 s. `a_page_has_time_for_four_fetches` in `moot` checks the limits.
- A relay that had outlasted one page got only a second from the next, even if two others had gone meanwhile. It now gets the full 8 s whenever the page would otherwise be incomplete. `hostile::whole_pages::a_page_waits_for_a_relay_that_was_late` shows it.

**The cost.** Under junk the app may show what the device has only after 36 s. While two relays are out and a third hangs, every page takes 8 s before it says that it is incomplete.
