# Every steward compared the relays, which broke the peak

**How it showed.** `make bench ONLY=audience-5000` missed up to 853 deliveries, and the relays kept 11 cores busy where they had kept 7.7. In a cut with 1,600 connected,
nine tenths of the time that the relays spent listing from disk went to comparisons, and other readers' requests waited behind those.

**Cause.** Only the first two stewards should compare the relays. But a steward first announces itself 2 s after it connects, and the first looks after 0.5 s. So about 30 of the
68 stewards who connected together took themselves for the first, and none stopped on learning better. The same would happen after any outage of the relays.
Each also asked for one page after another without a pause, and a page of 1,200 channels costs a relay a look-up for each address that they have had.

**Fix.** A steward who hears of two ahead of it stops what it began as one of the first two (`Watch::give_way`). A first attempt stopped only the comparisons that were under way,
and missed the stewards who were still reading the marks. And after a page that no relay lacked, a comparison that nobody asked for rests four times as long as the relays worked on it.

**Test.** `hostile::peak::of_stewards_who_connect_together`. The rests have no test of their own.

**Cost.** A comparison takes up to five times as long to reach a loss that is far back. Pages with something to copy, moves and copies that a member asked for are not slowed.
A steward who gives way and later becomes the first lists again what it had listed, but copies nothing twice.
