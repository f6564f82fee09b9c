# A page left out one or two slow relays

**How it showed.** Two honest relays and a liar saved a message. The two took three seconds over a page, so the read lacked the message, warned, and exited with 0.

**The cause.** Once a majority had answered, a page gave the other relays about a second, as every search does.

**The fix.** A page gives them 8 s, and 8 s more after each envelope that they bring. That is long enough for a dropped request to be asked again. A relay that is still connecting gets 4 s.
A relay that outlasts the wait gets only a second from the pages of the next 30 s, and from later ones until it has served any history.

**Tests.** `hostile::whole_pages::a_page_has_what_two_slow` and `hostile::whole_pages::relays_that_answer_no_page`.

**The cost.** While a relay hangs, `moot read` takes 4 to 8 s, and so does the app's first page.

**Why no wait is long enough.** One or two relays that need over 8 s are still left out, with a warning and exit code 0.
Until they answer, a reader sees exactly the same from two honest relays that are slow as from two liars who will never answer. Reads must be whole beside two such liars, so the reader
must at some time stop and call the page whole, and an honest relay can be slower than that. The limit can only be moved, and it must stay below the 12 s for which the app waits.
So "in reach" means that a relay answers within 8 s. A message is missing only if its third acknowledgement was a lie, and no member has copied it to the other relays since.

**The second fix.** That argument is only about how long a reader waits. The page now names the relays that it left out, in the app too, and keeps them as a [gap](../stored-gaps.md), which is fetched from them in the background.
`hostile::filled_gaps::a_page_names_the_relays` shows it. A single `moot read` still ends before then, with a warning and exit code 0.
`hostile::filled_gaps::a_page_that_leaves_two_slow_relays` is the test of that, and is expected to fail.

**An attempt that was undone.** A page was called incomplete if two relays were connected and had not answered it. That passed the open test. But it is also what two liars or two hanging relays look like, so they could make every read exit with 4 for as long as they liked,
though the other six hold every message. That breaks the promise that a community works beside three such relays.
