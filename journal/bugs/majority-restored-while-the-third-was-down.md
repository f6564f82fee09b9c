# A loss is not reported if the other relays were down (partly fixed)

Found by a model that tested the operator's and owner's tools from outside.

**How it showed.** One of three relays is down, and a post is saved on the other two. Those are restored from backups, and the third returns. `read` and `search` exited with 0 without the post.
So they did after a rescue, if one relay was dead and the others were restored.

**Cause.** `Lack::of` calls a time lost only if every relay's store began without it. A relay did not say when it was down, so the third looked like one that had been up and held everything.

**Fix.** Our relay keeps its last 32 outages, and tells them in its NIP-11 document. A stop dates itself. After a crash the outage begins at the last envelope, so nothing is written while it serves.
A time is lost if as many stores as save a message began without it, and every other relay was down in it (`Lack::beside_outages`). The doubt covers that outage alone.
It is lifted by an envelope from between the outage's start and the first new store: one of the channel, of any public channel, or a mark on the relay that was down. Sending and marking both take a quorum, so each shows a member who was online while the relays could still be compared.
The new rule only adds gaps, so unlike [the undone fix](whole-history-is-called-lost.md) it hides no loss that was reported before.

**Wrong at first.** Stewards wrote no mark after a restart in which nothing was said, so a quiet community that later restored two relays got a false alarm. A steward now writes one mark after each outage.

**Rejected.** Reporting a loss whenever enough stores were replaced would mark for good every community that has restored two of three relays and lost nothing.

**Cost.** About 25 bytes of the document, and one mark, for each restart. If all three relays are stopped and two restored, the third's outage reads as lost until it expires, [though nothing was said](silent-channel-is-called-lost.md).
No reader can do better: the relays then hold exactly what they would if the two had served a little longer and saved a post.

**Tests.** `e2e::moved_history::what_only_two_restored_relays` and `hostile::lost_posts::a_post_is_called_lost_if_the_two_relays`. `two_restored_relays_have_lost_nothing` and `one_restored_relay_has_lost_nothing` guard against false alarms.

## What is left

- A later post is taken for a sign of a refill, though a short command makes none. Asking for a mark would raise false alarms wherever no steward runs. `hostile::lost_posts::a_post_is_called_lost_if_the_third_relay_was_back` is expected to fail.
- Stock relays and clusters tell no outages. Nor does a relay that was cut off, frozen or full, and 32 more restarts forget one.
- Only the last outage before the new stores is reported.
- The case of a rescue was not tried again.

**Since the verdict.** Under [one verdict](../one-verdict.md) a replaced majority is a loss unless it was tallied, whatever the others say of outages. Three or four of eight only warn, and a post that they alone had leaves no trace.
