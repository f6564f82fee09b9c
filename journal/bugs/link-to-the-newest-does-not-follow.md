# After a link to the newest post, the timeline did not follow

**Found by** a model that ran the browser tests on a busy machine.

**How it showed.** `edges.spec.ts` failed once. With a throttled processor it failed 4 times in 14.

**Cause.** A trace of the window's state showed that the page from the post onward said `more`, and only the next, empty page reached the end. The scroller decided whether to follow just once, at the first.

**Fix.** The scroller keeps the question open while the reader rests at the bottom, until the window is known to reach the end.

**Test.** `edges.spec.ts`, "so it does if the first page cannot tell". It failed before the fix.

**Cost.** None.
