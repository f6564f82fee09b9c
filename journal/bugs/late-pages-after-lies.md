# Late relays make a page run out of time (partly fixed)

**How it showed.** In two runs under load, a read ran out of time and called itself incomplete, although six or more honest relays were in reach. Some relays were delaying their answers by up to 6 s.

**The cause.** A page has several steps, and it waited up to 6 s for a late relay at each. The app gives a page 12 s, and the command line 15 s.
A test on the virtual clock shows this. The records of the two runs were not kept, so it is not proved that it was their cause.

**The fix.** The slower relays get 8 s for the whole search. Only an envelope that nobody else had, or a turn that they spend on another of our searches, gives them more.

**Test.** `hostile::whole_pages::late_relays_do_not_make_a_page_outlast`.

**The cost.** A relay whose every answer takes over 4 s may be left out of a page's last step. See [what is left of that](page-leaves-two-slow-relays.md).
A liar that [sends junk slowly](liar-drips-a-page.md) can still hold a page for 30 s.

## Three more causes

Seeds 6073, 6091 and 7057 each had a read that called itself incomplete beside six honest relays.

- A call of the app can take several fetches, each of which may wait for a late relay, and the 12 s were for the whole call. Each fetch now has 12 s, and the call 19 s. That alone did not mend seed 6073.
- One fetch can also outlast its caller, since a late relay serves our pages in turn and each turn gives it more time. Leaving it out sooner could lose what only it holds. So while a page waits only for late relays,
  its caller now waits up to twice as long. The story `promises/pages-take-turns-at-a-late-relay` shows it.
- A relay that had outlasted one page got only a second from the next, even if two others had gone meanwhile. It now gets the full 8 s whenever the page would otherwise be incomplete. `hostile::whole_pages::a_page_waits_for_a_relay_that_was_late` shows it.

**The cost.** Beside a late relay the app may take 19 s over a page, and `moot read` twice its `--timeout`. While two relays are out and a third hangs, every page takes 8 s before it says that it is incomplete.

## Pages that take turns

A connection had one request for history at a time, so each step of each page cost all the others the whole delay. Six pages beside a relay that is 4 s late took 33 s.
Once that request has brought nothing for a second, a relay with feeds is now asked for up to three more pages beside it. The six then end within the app's 19 s. With two beside it they took 21 s.
`hostile::whole_pages::pages_that_take_turns_at_a_late_relay` shows it.

**The cost.** No more requests are sent, but some go sooner. They use the room that a connection has for unanswered requests. So a client with four pages under way reconnects to a relay that answers none after 16 s, where it took about a minute.

## The same on a stock relay

Those send envelopes whole, so several answers at once could fill a slow line. But if most relays have answered a page, the line has carried it, so a stock relay that is still silent is now asked in the same way.
Asking stock relays so brought the six pages to 19 s, of which one is the wait for traces. Asking after half a second of silence, and not a whole one, brought them within the app's patience.
`hostile::whole_pages::pages_that_take_turns_at_a_late_stock_relay` shows it.

Leaving the late relay to be read as a [gap](../stored-gaps.md) was rejected: the page would have called itself whole without an honest relay that was answering.

**What is left.**

- More pages or a longer delay still outlast a call. The app then shows what has come, and drops its warning when the page ends. Giving a call 36 s broke `no_hang`, which allows 20 s.
- In two of three runs of seed 6091, with two relays down and three that had just stopped lying, two pages of one app called themselves incomplete after 5 s. That is the wait for a sync or for a gap in the log, so the cause is another, and is not known.
- In one run of seed 7041 on a busy machine, a new device's `moot read` ran out of time under junk and beside a liar. Its cause is not known either.
