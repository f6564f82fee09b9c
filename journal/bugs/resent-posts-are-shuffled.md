# Messages that were on their way during a rotation were shown out of order

**How it showed.** `disk/slow_disk_delays_calls` failed once in CI. A member sent 40 messages while the owner rotated the key, and another read them in a shuffled order. With the rotation placed 0 to 60 ms before the sends, it failed in 10 of 48 plays.

**Cause.** A message that is not yet saved at a rotation is sealed again, with a later date. Its first copy may have reached some relays too. A reader kept the date of whichever copy came first, and the copies in a page come in any order.

**Fix.** An earlier copy gives its date to the stored post, and screens are told with `Update::Moved`. Two limits keep that safe. Once a page has gone back as far as a post, its date is fixed, so it never appears on two pages. A post that was shown live moves by at most 15 s, so its author cannot move it out of sight.

Keeping the first date when sealing again was at first dropped, because the rules about restrictions and resuming rely on a date being fresh.

**Test.** `cargo test -p folkmoot-runtime sealed_twice` and `a_post_moves_neither`. The story with the moved rotation then passed 120 of 120 plays.

**Keeping the date after all.** If a page was read between the two copies, the later date stayed. But those rules allow a message 5 s on its way, and a rotation usually takes far less. So within 5 s both copies now have one date, and no reader has anything to move.
Acknowledgements are counted from that date. Once one message has needed a new date, those behind it get one too, or they would pass it.

The test for that found another cause. A message that had timed out was behind later ones among those on their way, and the rotation sealed them again in that order. They now go back in the order of writing. The tests are `hostile::resent_posts`.

| Considered for a longer delay | Why not |
| --- | --- |
| Keep the date in the message, and give the envelope a new one | Relays page by the envelope's date, so a page would call itself whole without a post that belongs on it |
| Place a post by its latest copy | A reply would stand above its question, and an author could move old posts to the end |
| Move a post though its page has been read | It then appears on two pages. `read --before` keeps no state by which to leave it out |
| Pull an author's earlier-written posts back to before a later one | A range scan for each post that is stored, and yesterday's queue on another device would be pulled into yesterday |

**Fixing fewer dates.** A page used to fix the date of every stored post of its channel. But a fetch brings more than its page shows, and the posts whose first copies are still to come lie at the fetch's far end.
So the store now notes how far back pages have gone, and a post before that can still move. The test is `a_post_that_no_page_has_reached`. A page that goes further back than any before is read twice, since another process may have moved a post meanwhile.

**What was left, and why it seemed that it must be.** A message that is sealed again over 5 s after its date has two true dates. A device that has shown it at the later one keeps that. Either there is one date, or the post moves, and neither can be had.

- **One date** would have to be the first, since the first copy cannot know of the second. But a sender with no acknowledgement cannot tell whether her first copy reached somebody or nobody, and after a crash not even whether there was one.
  So whatever she wrote on a dead connection would be put hours back in the channel, where nobody looks. And a reader cannot tell such a copy from a member's lie, by which he could notify people with a post that moderators never see.
  Any bound on that leaves two dates beyond the bound.
- **Moving it** leaves the store with two callers that it cannot tell apart. Each asks for the page before the same post, which lies between the two dates. One read the page above before the move, and has seen the post. The other read it afterwards, and has not.
  The answer shows it to the first twice, or to the second never, against promises 17 and 12. An anchor is any post's id and date, so it cannot say when it was read.
  A new kind of anchor could, but programs that follow the present documents would still need the fixed date.

`a_post_moves_neither` asserts what happens. No promise is narrower for it: the post is shown once, at a time at which its author did send it.

**An independent check** by a model that wrote none of this accepts the first half: no rule gives one date without burying what was written offline.
The second half shows less than "must be". It holds for today's anchors, and a new kind would let the app, and any program that adopts it, move the post safely. So this is a trade against a change of interface.
What it costs is that two devices can show two orders for good, and one of them may have an answer above its question. No promise covers the order of posts.

**Cost.** One more statement for each repeated message, and a new kind of `Update`.

## Moving it after all

No date is fixed any more. The store logs each move, and each page leaves a *bookmark* at its ends: the last post and the last move that it knew of. A page that goes on from a bookmark works out which posts have crossed its anchor since.
Going back it leaves them out, and going forward it adds them at their old dates. Its own bookmark carries them on until the paging has passed both dates. Every other read has the true order at once.

The two callers above are told apart without a new anchor. A bookmark is found by the anchor's date, first among those of the same process, and it is taken before the fetch that brings the first copy.
What remains is one process with two series that stand at the same post, one from before the move and one from after. Those can give different numbers as `pager`.

| Considered | Why not |
| --- | --- |
| Put the move off until the next read of the newest page | Any such read would spoil a series that is under way |
| Put it off until nobody has paged for some minutes | The order stays wrong meanwhile, and a slow reader still gets the post twice |
| An anchor that carries one version number, and pages read as of that version | A post that is first stored during the series has no date in that version. Advancing the version forgets the posts that were held |
| Never end a page between a post's two dates | A page would be shorter or longer than its limit |

The lock that pages shared with the writer is gone, and so are the write on the reader's own connection and the second reading of a page. A page now queues up to four small rows for the writer.

The work found two more faults, which a live move could already cause. The app kept a post that had moved to above its window, so its next page began there and skipped what lay between. And `read --follow` knew its first page by dates, so it could print a moved post twice.

A post that was shown live still moves by at most 15 s. The tests are `store::tests::moves`, `an_author_cannot_move_a_post`, and two in `web/tests/feed.spec.ts`.
