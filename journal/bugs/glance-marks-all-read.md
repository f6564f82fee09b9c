# A glance at a channel marked all of it read

**Found by** a model that tried the app's screens as a user would.

**How it showed.** She pressed "First unread", read 13 of 100 posts, and lost her place.

**Cause.** A channel opens at its end, which was marked within 500 ms.

**Fix.** While the first unread post is above the screen, the end is marked only on leaving from there, or if it shows a mention or a post of her own. A first fix also marked it after 10 s, which lost the place of anyone slower.

**Test.** `unseen.spec.ts`.

**Cost.** A channel stays unread while she only watches its end.

Closing the tab counts as leaving (`watched-channel-stays-unread`, found by a model that tested this fix). The site's last tab takes its client with it, so there the mark may not be stored.

**Later.** Leaving no longer marks anything: see [who decides what is read](../who-decides-what-is-read.md).
