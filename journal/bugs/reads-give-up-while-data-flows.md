# Reads gave up while their data was coming

**Found by.** A model that tested the client from outside, on thin lines.

**How it showed.**

- `moot read` of 1,200 short posts on 250 kbit/s exited with 4 after 16 s, with the line full. Each new try fetched the same posts.
- A thread of 600 long replies on 500 kbit/s was never whole, even with `--timeout 10m`.

**Cause.** A command counted only the log as progress. A page of a thread or of edits had 15 s, however much was arriving, and was then asked for again at the same size.

**Fix.** `history/progress.rs` counts each 4 KB of history, edits, replies or tallies, and each key that opens while a page waits. A page of edits or replies, and every command that reads, counts its patience from the last such step.

The app must answer within 20 s, so there a new try goes on from the last:

- A request for a page that is already under way shares it, unless more can have been saved since that began.
- If most relays have not answered a page of edits or replies in 4 s, later ones ask for only as many as had come by then. They double again when the line allows.

A relay that sends under 4 KB within a reader's patience wins no time. One that sends more is left behind 30 s after most others have answered, as before. Where it is the only relay, the page's limit bounds it.

**Tests.** `hostile::slow_fetches`, and `e2e::slow_line::a_read_goes_on_while_its_page_is_coming`.

**Cost.** A liar that sends junk quickly can hold a page of edits for about 30 s, where it was 15.

**The fix made a fetch endless.** A model that tested it from outside found that, before any release. Each new address has a page of replies begin again, and what it fetched again passed for progress.
With a rotation every 3 s on 500 kbit/s, `moot thread` ran for as long as the rotations did, and the app's abandoned page kept the line full. Now a page ends as incomplete if it must begin again 15 s after it first had to.
That command exits with 4 after 67 s (7224acf9: 45 s), and the app's line is quiet again 30 s after its answer. Only the tester's scripts show it, and no test. Asking only for the new addresses would let the page finish.

**What is left.** `moot thread` fetches the replies at the thread's address, and then again among the channel's posts, to look for reactions. A first read of that thread took over 75 s and 4.7 MB, and a second 36 s and 2.3 MB. A page does not skip the ids that are on the disk.
