# One bad post

## The problem

An independent review sent `[x]()`. The app crashed for everyone in the channel, and again after each reload. We had trusted the
parser's `validateLink` hook to see every link, but a link with no address skips it, and `new URL("")` then threw while drawing.
The only error boundary was around the whole app.

## The decision

Parsing is now a pure function from text to a small tree (`web/src/chat/markup.ts`), which checks each link as it builds it. Drawing
that tree has nothing left that can throw. A property test gives it 10,000 generated texts in each run. Each post and each search
result also has an error boundary of its own, for the fault that we have not thought of.

To bound time, we looked for slow inputs first: 536 patterns, each repeated to the 32,000 bytes that a message may have. The slowest
took 61 ms of CPU, so we found nothing quadratic. But some gave 32,000 tokens, each of which would become a node on the page. A time limit
would need a worker thread, and would show different things on different computers. So the limit is a count: a text with more than 2,000
characters that can start or end formatting is shown as written, without being parsed. That is mostly pasted code, which reads well that way.
