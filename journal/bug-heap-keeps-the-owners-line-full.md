# Four large envelopes keep the owner's line full

**This bug is open.** It is what is left of [heavy syncs](bug-heavy-syncs.md).

**How it showed.** The test of that bug fails if the junk comes one second later. A moderator publishes 180 KB once, on eight stock relays. In the next four or five minutes the owner, on a line of 1 Mbit/s, is sent 15 to 50 MB, and she keeps reconnecting.
Of 16 starting times, four made her ban of the moderator take 42 to 53 s. A plain member could send each time.

**The cause.** Each stock relay sends the four envelopes whole to every question that they match, and eight copies take the line 11 s. The two live streams bring them, then a sync, and then some six searches after each new connection, among them the steward's comparison of the log.
Answers queue behind that for so long that the connections are given up, and the new ones begin it all again. No fix has been tried. Leaving an author's large envelopes out of those searches, as syncs do, would end the loop.

**Test.** `hostile::stock_tricks::nor_do_they_put_off` is expected to fail. `a_moderators_large_*` passes only at some starting times, so any change to what a client sends may make it fail.
