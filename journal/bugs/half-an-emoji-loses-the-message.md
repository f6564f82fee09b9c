# Half an emoji lost the message

**Found by** a model that tested the static site in real browsers.

**How it showed.** The box was emptied, with no post and no error.

**Cause.** The client could not parse the call, and answered without its id.

**Fix.** The page sends only well-formed text. For any other caller the client finds the id all the same, and says what is wrong.

**Test.** `markup.spec.ts`.

**Cost.** None.
