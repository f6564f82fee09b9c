# A page gave up on relays that it had not yet asked

**How it showed.** With several pages at once, one lacked a message that two distant honest relays held.

**The cause.** Queries take turns on each relay, but a page stopped waiting about a second after a majority had answered.

**The fix.** While a relay is serving our other searches, that counts as progress. The first fix counted only requests that had ended, and one request to a stock relay can last many pages.

**Tests.** `hostile::silent_losses::a_page_does_not_give_up` and `hostile::whole_pages::a_page_waits_for_its_turn`.

**The cost.** A liar that answers slowly can hold a page for longer, up to the existing 30 s.

[Relays that are merely slow](page-leaves-two-slow-relays.md) are another bug.
