# Four full relays stalled a sender and a change of relays

**How it showed.** Four of eight relays reached their quota during a burst of 400 messages. `send` gave up after 18 s with "catching up with the relays", and so did every later one.
With a ban queued, `relays set` repeated "still copying" for as long as it was left to run.

**Causes.**

1. A message with four acknowledgements is saved, but held one of the 256 places in flight until a fifth came, or for four sealings of 5 s. That count was not stored, so each short command began again with the same 256.
   The messages behind them had been told nothing, and "catching up" was only the default.
2. The ban's command had queued a rotation, whose pieces need five relays. Staff work is signed in order, so the new list of relays was never signed.
   The first guess, that the copy waited for the full relays, was wrong: the log showed no connection to a new relay.
3. "Still copying" meant only that something was being published, and the ban always was.

**The fix.** A relay that has answered `error:`, or has rejected the envelope, is not waited for. A change of relays overtakes a rotation, as the ending of a term does.
`relays set` ends with the reason if half of the list cannot store. Storing the count of sealings was not tried, since a command that ends in 3 s never sees one expire.

**A loss on the same path.** After those sealings a message left the outbox even if only three relays had it, and all three may lie. It now stays on the disk, is reported, and is offered again.
Only one goes at a time until one gets through, since each offer leaves another copy with the relays that do take it.

**Tests.** `hostile::full_relays`, and three in `e2e::sending`.

**The cost.** None while the relays answer. If four honest relays fail for a moment, a message is let go with four copies, of which one is surely honest. It used to get three more tries.
If all the relays are full, none can store the new list, so it takes `relays rescue`.
