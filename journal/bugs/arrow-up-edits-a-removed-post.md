# The up arrow edits a post that staff have removed (open)

Found by a model that tested the clients from outside.

**How it shows.** Staff remove a member's last post. In the app, the up arrow then opens it for editing. Enter takes the new words, which are shown nowhere, and nothing says so.

**Cause.** `editLast` in `Composer.tsx` takes the last post that was sent, if it is not in the timeline, for one that has yet to appear there.

No fix has been tried.
The expected failure in `queued.spec.ts` has this name.
