# A steward on a slow line left the banned reading for minutes

**Found by.** A model that played a change of shift in the lab.

**How it showed.** Among 14,000 members, a moderator banned 40 accounts and went offline. The only steward left had 1.5 Mbit/s down and 0.7 up. On a busy machine the lockout took 151 s, and her own ban of one more took 126 s to silence it.

**Cause.** She gave up on the last epoch's cohorts after 4 s, although they were still coming, and sent nearly a whole new forest to eight relays. Her ban waited behind it.

**Fix.** A rotation waits for as long as pieces keep coming, up to 30 s. A removal that has waited 2 s goes ahead of everything. The silence took 1.2 s, and the lockout 82 and 87 s in two runs of a debug build.

**Test.** `hostile::precomputed_cohorts::at_a_shift_change`. Only the lab shows the order of sending.

**Cost.** Whoever trickles a forest can delay a rotation by 30 s in place of 4.

## The rest: searches that took turns

The limit is 60 s. A trace of her line showed it less than half used, with over a hundred searches for pieces waiting. Each piece that came named a few more, and those got a search of their own. A relay with feeds
takes one request of each priority, so each search cost two round trips in its turn. After 30 s she gave up, dealt 183 KB where 45 KB would have done, and took 24 s to send that.

**Fix.** While two searches are under way and pieces keep coming, new names are gathered into the next (`keys/pieces.rs`). Her line is then full until she has the forest, 20 s after she has read the log.
The lockout took 87 s before, and 47, 46 and 48 s on three seeds, in a debug build on a busy machine.

**A wrong guess.** We took the forest's size for the cause, and meant to fetch only the banned accounts' paths.

**Test.** `hostile::precomputed_cohorts::at_a_shift_change_a_steward_on_a_slow_line_keeps_it_busy` counts 6 searches, and 65 without the fix.

**Cost.** A third search can wait for half a second and two round trips behind two that bring nothing.
