# A glance at a channel marked all of it read

**Found by** a model that tried the app's screens as a user would.

**How it showed.** She pressed "First unread", read 13 of 100 posts, and lost her place.

**Cause.** A channel opens at its end, which was marked within 500 ms.

**Fix.** While the first unread post is above the screen, the end is marked only after 10 s, on leaving from there, or if it shows a mention.

**Test.** `unseen.spec.ts`.

**Cost.** Someone who goes to the first unread post after that still loses her place on leaving.
