# A new device took a restored relay for a witness

**Found by** a model that tested removals from outside, as `restored-relay-vouches`.

**How it showed.** Of three relays, one was started on a backup, one had missed a ban, and one was down. A new device sent under the old key.

**Cause.** The relay did not date a restored store. The client, for its part, allowed a store to be 5 s younger than its place on the list, and took every relay's answer for enough.

**Fix.** On the client's side, any store that is dated after its listing needs a voucher, and [the other rule is gone](emptied-old-relays-take-a-stale-post.md). A founder vouches at once for stores that only a wrong clock makes look young.

**Cost.** One round trip at a first start, where clocks differed at the founding.

**Test.** `hostile::lost_stores::a_restored_relay_does_not_vouch_to_a_new_device`.
