# Junk in one second hid all older history on stock relays

**How it showed.** A stranger published 600 events with one date. Nothing older was shown, and the read downloaded 120 MB.

**The cause.** NIP-01 cannot list more than a page of events that share a second and a bucket. The relay's part of the query failed, and where it had stopped was thrown away.

**The fix.** The reader goes on below that second. The page says that it is incomplete, even if only one relay was affected, since a message of that very second may be hidden.

**Tests.** `hostile::whole_pages::a_second_that`, the plot `heap_in_one_second` and the story `history/heap_in_one_second`.

**The cost.** One lying stock relay can mark a page as incomplete by feigning such a second.
