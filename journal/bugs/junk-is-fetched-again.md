# A steward fetches hostile staff's junk again and again (open)

**Who found it.** A model, when [an unrelated change](gaps-in-reactions-and-mentions.md) moved a test's timers.

**How it shows.** A moderator publishes sixteen envelopes of 45 KB on eight stock relays. From 5 to 20 minutes later the owner is sent 133 MB, which is all that her line of 1 Mbit/s carries.

**Cause.** A trace of her requests shows four askers, each of which gets its own copy from every relay. A stock relay cannot leave out what we hold.

1. The first steward's comparison of the log pages through the heap a few envelopes at a time, and through each crowded second whole.
2. Her search for each signer's newest events is not answered in time, and is made again every two minutes.
3. Connections die behind those answers, and each new one lists the newest 16.
4. A new connection's syncs have forgotten who crowded the last one's.

**What failed.** We took out the first two: the comparison left out the control address, and the search was never repeated. She was still sent 22.7 MB, against 3.2 without junk. Those two are also what finds a buried ban, so neither change was kept.

**Test.** `hostile::stock_tricks::a_heap_of_junk_is_not_fetched_again` is expected to fail.
