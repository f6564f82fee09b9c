# One liar filled its answers with large events for free

**How it showed.** A stock relay answered each request to show the current rotation with four events of 60 KB, and hung up every 20 s. An idle member downloaded 35 MB a minute, without end.

**The cause.** Only a page's limit bounded what a query could bring. But a relay that does not show the rotation is asked again and again, and a new connection starts that afresh.

**The fix.** In the answer to a query that names authors, an event that is not an envelope must be signed by one of them. An envelope of over 1 KB that comes as proof must have a good signature.
Anything else is waste, so the client hangs up and stays away until that is paid off at 1 KB a second.

**Test.** `hostile::stock_tricks::one_liar_cannot_fill_its_answers`.

**The cost.** One signature check for each such envelope. Forgeries below that size are still free.

**Not tested.** A liar can still fill the pages of queries that name no authors, or that have just been cancelled. Each is bounded by its limit, and we did not measure how many a liar can bring about.
