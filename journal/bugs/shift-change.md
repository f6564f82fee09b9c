# A steward on a slow line left the banned reading for minutes (partly open)

**Found by.** A model that played a change of shift in the lab.

**How it showed.** Among 14,000 members, a moderator banned 40 accounts and went offline. The only steward left had 1.5 Mbit/s down and 0.7 up. On a busy machine the lockout took 151 s, and her own ban of one more took 126 s to silence it.

**Cause.** She gave up on the last epoch's cohorts after 4 s, although they were still coming, and sent nearly a whole new forest to eight relays. Her ban waited behind it.

**Fix.** A rotation waits for as long as pieces keep coming, up to 30 s. A removal that has waited 2 s goes ahead of everything. The silence took 1.2 s, and the lockout 82 and 87 s in two runs of a debug build.

**Test.** `hostile::precomputed_cohorts::at_a_shift_change`. Only the lab shows the order of sending.

**Cost.** Whoever trickles a forest can delay a rotation by 30 s in place of 4.

**What is left.** The limit is 60 s. In a trace she still lacked some cohorts 44 s after connecting, dealt 142 KB where 45 KB would have done, and took 20 s to send that. Planning needs the whole forest, though only the banned accounts' paths change. Fetching those first and keeping the rest unseen would trust cohorts that she has not checked, and has not been tried.
