# A post that overtook its author's ban stayed on the page

**How it showed.** A follower's connections died, an account was banned, and it posted under its old key. On a new connection the post came just before the ban. It was shown as new, and stayed for good.

**The cause.** Chat from a new connection was judged before that relay's control events had been read. The store later hid only what staff had removed or purged.

**The fix.** Such chat waits for a sync, as an idle member's does. The store also hides any post that is dated after a standing kick or ban of its author.

**Tests.** `hostile::resuming::a_follower_who_reconnects`.

**The cost.** Just after a reconnection, chat can wait for a round trip, and at most about two seconds.
