# Relays that had all lost their data vouched for an old key

**Found by** a model that tested removals from outside.

**How it showed.** The owner moved the community and locked an account out. The retired relays came back empty. A member who had been away sent there under the old key: the banned account read it, and nobody else did.

**Cause.** Every relay's answer counted as enough, though none was a witness, on the grounds that there was nobody else to ask. But what they lost may be the move, or a rotation.

**Fix.** That rule holds only for the owner, and at first [for an heir](take-after-a-restore-voids-a-saved-ban.md), since someone must say what the community goes on from. All others wait until the relays have been refilled.

So that an absent owner does not stop a community whose relays are replaced one by one, all staff vouch for stores that they have refilled while they had enough witnesses. Their word counts only when every relay has answered, which is when no word was needed before.

**Two stalls that this fix caused,** found by a model that tried to break it. The old rule had hidden that vouchers go missing.

- `vouchers-die-with-the-owner`: after a change of owner, nobody's voucher counted, and the heir saw no need for one. Staff check on each connection that a replaced store has theirs or the owner's, and earlier owners count as staff.
- `move-exits-0-and-members-stall`: a move or rescue onto stores that look replaced ended before any audit. The owner vouches as soon as a store has the start and the heads of her log, and her command stays for that.

**Cost.** After most relays lose their data together, nobody else can send or sign until the owner's app or steward has been online. That includes a community on one relay.

**What is left.** A device of the owner's that is itself behind goes on from what it knows. No relay can tell it better (`stale-owner-vouches`).
Take two runs in which that device is offline and then every relay is wiped. In one an account was locked out meanwhile, and in the other nothing happened. The device and the relays hold the same bytes in both.
In the second it must go on, or the community is dead for good, so it does in the first. A rotation of its own would include the banned account, and to wait for other staff is to wait for ever where they have gone.
Only asking the owner could help, and only if she made the ban herself.

Relays that were all replaced in turn with no staff online also wait for her (`replaced-relays-wait-for-the-owner`). A member who refilled them honestly leaves the same bytes as a banned one who replayed the log from before a ban that the wipes lost, so a member's voucher would be a leak. That is an argument, and no fix was tried.

**Tests.** `hostile::lost_stores`, and the seeded `hostile::stale_keys`. That found a stall in this fix: once an admin had given wiped stock relays part of the log, the owner copied from those and never sent its start. She sends the log from her disk whenever witnesses are too few.

**How it ended.** `stale-owner-vouches` is fixed: [the owner is asked](../the-owner-is-asked.md).
