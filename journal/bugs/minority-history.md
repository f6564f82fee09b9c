# Junk hid a message that few honest relays held

**How it showed.** Two stock relays and a liar saved a message, and a stranger put 1,500 junk events after it on the two. The read showed nothing and exited with 0.

**The cause.** So that a liar could not keep a reader paging, a page ended when a minority said that there was more but had shown no message.

**The fix.** The page reads on, twice as far each time, for up to 16 MB or 15 s. If it has not reached the end by then, it is marked as buried: the command exits with 4,
and the app and bots get `partial`. The first fix read eight more pages of the same size, and then blamed three relays.

**Tests.** `hostile::whole_pages::a_message_on_two_stock_relays`, `hostile::whole_pages::a_page_says_so_if`, and the story `history/minority_under_junk`.

**The cost.** A liar with junk cannot be told from an honest relay with junk. So one relay can now make the oldest page of a channel take that long, download about twice that much,
and say that it is incomplete. `Outcome::History` and `Fetched` have a new field, `buried`.
