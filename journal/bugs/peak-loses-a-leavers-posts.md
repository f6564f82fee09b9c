# A follower at the peak was never shown a leaver's posts

**Open, and not reproduced.**

**Found by** the checker, in [a run of the peak](../the-peak-before-and-after.md).

**How it showed.** Ten deliveries were lost. For the first, the reader was disconnected while the author posted and left, and came back after the next rotation.

**What was tried.** That order was played on the virtual clock in 768 ways. In every one the post reached her once, as news, with no mark. Two sweeps varied:

- three or eight relays, with and without feeds;
- a reader who was cut off, severed in silence, paused or restarted;
- her return 0 to 40 s after up to three rotations;
- a slow line, slow connections and relays at unequal distances;
- a private channel, an author who joined in her absence, 1,200 more members, and other posts and bans in between.

**Cause.** Unknown. `chat/reader.rs` does pass a leaver's post on as unverified, and not as news, if it comes late and some time after the leave was learned. Whether that happened here was not checked.
The lab's readers, who share work, and the real relay were not part of these tries.

**Test.** `hostile::open_bugs::a_follower_who_was_cut_off_gets_the_post_of_someone_who_left_meanwhile` keeps the plainest case. It passes, so no test shows the loss.

**Next.** Play the peak's seed again, and log what `chat/reader.rs` decides about that author's posts for that reader.
