# Pages that waited for a key stopped all history from loading

**How it showed.** After eight requests for a private channel whose key nobody had handed over, no channel's history loaded.

**The cause.** Such a page waited without end, and took one of the eight places.

**The fix.** It takes no place while it waits, and after 10 s it ends and says that a key is missing.

**Tests.** `hostile::silent_losses::pages_that_wait_for` and `hostile::whole_pages::a_page_of_a_channel_whose_key`.

**The cost.** None.
