# The up arrow edited a post that staff had removed

Found by a model that tested the clients from outside.

**How it showed.** Staff removed a member's last post. In the app, the up arrow then opened it for editing. Enter took the new words, which were shown nowhere, and nothing said so.

**Cause.** `editLast` in `Composer.tsx` took the last post that was sent, if it was not in the timeline, for one that had yet to appear there. The runtime took a hidden post for one that it lacked, so both APIs accepted the edit. `moot edit` did not find the post.

**Fix.** The timeline remembers which posts have left it by being hidden, and the arrow passes over those. `check_effect` refuses an edit of a removed post.

**Test.** The one of this name in `queued.spec.ts`.
