# A public channel on a restored relay passes for whole (partly fixed)

Found by a model that tested the operator's and owner's tools from outside.

**How it showed.** The only relay was restored from a backup. Once the owner had vouched for it, `read` and `search` exited with 0 without the posts since the backup. The same followed a wipe of every relay at once.

**Cause.** Only a private channel's page asked whether every relay had lost the same time.

**Fix.** `moot relay backup` dates its folder, and the relay tells that date. If every store began without some time, a page looks for one envelope of any public channel from then, which only a refill can have brought. Without one the time is lost.
Envelopes from the last 7 s before the stores began do not count, since their senders were still offering them. Leaving those out always was wrong: relays that were wiped in turn just after a community's first post then called it lost.

**Tests.** `hostile::lost_posts` and `e2e::moved_history::what_was_said_since`.

**Cost.** Such a community's whole searches and exports exit with 4 for good, even if nothing was said in that time. Once every relay has been replaced, an older page takes one or two more round trips.

**What is left.**

- A folder that was moved to another disk looks just like an old copy, and neither an export nor an earlier release's backup has a date. Counting those as losses was tried, and marks for good a community that has only moved its one relay. `hostile::emptied_pages::a_public_channel_on_a_restored_relay` is expected to fail.
- The loss is worked out from the present stores, so it is forgotten when all of them are replaced, which moving their folders also does. To last, it would have to be in the log.

**Since the verdict.** Under [one verdict](../one-verdict.md) every new store leaves a doubt until a tally ends it. What is left: every relay is rolled back in place and no tallier has returned, and a plain copy of the folders in a community that has not switched its format.

**Since the notes.** A relay whose [notes](../notes-outside-the-folder.md) show a rollback or an old copy dates it as a backup. A copy on another machine tells when it last served.

## Why the rest stays

**Every holder is put back without a sign, and no device that saw the post returns.** Take two runs. In one, a post is saved at noon, and at one o'clock each holder's whole machine goes back to eleven. In the other, the same machines are switched off from eleven to one, and nobody posts.
Every relay's disk, notes and answers are then the same, and so is the reader's disk. A stock relay does not even tell of the outage. So the reader must treat both alike, and to doubt the first is to doubt every quiet hour that no steward tallied, in every healthy community.
Tallies are no way out: those from after eleven went back with the relays. A steward who returns has hers on disk, and the read then says so.

**A plain copy of the folders is restored on other machines, before the switch of format.** The relay says that it is a copy and when it last served, so this is a price and no proof. It gets the same bytes as a folder that was moved.
Believing that date takes one line in `custody::store`, and was tried. `lost_posts::a_moved_folder_has_lost_nothing_in_a_community_of_the_earlier_format` then fails, as it must. By the code, so would every read of an earlier release's folder that is first opened on a copy, and stored data has to open whole.
Such a community cannot accept a loss either. A fix for just the folders that this release has served needs one more mark in the store and one more field in the relay's document. It was not built. `moot format switch` ends the case for later restores.

## Whether waiting or refusing would do

Read by a model that wrote none of this. Nothing was played.

| Case | Verdict |
| --- | --- |
| Stock relays, or rollbacks with the notes | **No fix.** A new reader gets the bytes of a healthy community in which nothing was said. She would have to doubt all untallied time |
| Plain copies before the switch of format | **There is a cheap one.** The reader knows that the store is a copy, and until when it served. `log/custody.rs::store` drops that date before the switch (`Some(u64::MAX) if is_earlier => None`), and uses it after |

The objection was that a moved folder would make all history incomplete. With that date it marks only the move and the 30 s before it, and only if most relays move at once. A switched community pays just that, and its owner is asked to go on in either case.
No send would wait longer. The price is that reads across a healthy move exit with 4 until she switches and accepts it, unless the operator ran `moot relay moved`.
