# A page gave up on relays that it had not yet asked

**How it showed.** With several pages at once, one lacked a message that two distant honest relays held.

**The cause.** Queries take turns on each relay, but a page stopped waiting about a second after a majority had answered.

**The fix.** While a relay is serving our other searches, that counts as progress. The first fix counted only requests that had ended, and one request to a stock relay can last many pages.

**Tests.** `hostile::silent_losses::a_page_does_not_give_up` and `hostile::whole_pages::a_page_waits_for_its_turn`.

**The cost.** A liar that answers slowly can hold a page for longer, up to the existing 30 s.

**What is left** is `page-leaves-two-slow-relays`. One or two relays that are silent for over a second after a majority has answered are still left out, with a warning and exit code 0.
If a liar gave the third acknowledgement, the message is missing. Such relays look like liars who never answer, so any wait only moves the limit, and marking the page would let one hung relay
spoil every read. `hostile::whole_pages::a_page_has_what_two_slow` shows it.
