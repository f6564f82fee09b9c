# A wiped relay counted as a witness once its old events were replayed

**This is fixed wherever a client can see the wipe. On stock relays and on new devices it cannot, and no rule can close it there.**

**How it showed.** Five relays saved a ban and its rotation while three were down. Two of the five were wiped, and a stranger published their older events again. The other three went down.
A member who had been away took the two for [witnesses](empty-relays-vote.md), and sent under the old key.

**Cause.** The only sign of a kept disk was the start of the log, which anyone can publish.

**Fix.** Our relay's incarnation now begins with a name for its store, which only a wipe changes. Each device keeps those names on disk. A relay with a new one is no witness until the device has heard from enough others.

That alone would hold a member who slept while most relays were wiped and refilled, for as long as one relay was down. So the owner, once she has seen the change and the relay's log compared, publishes a *voucher* on it.
Its address comes from the new name, so no older event will do, and only her envelopes count there.

At first only a device that had known the old store vouched. An independent review had the owner refill two relays from a new device, and three others go down: a member who knew the old stores was held for good.
She now also vouches for a store that she sees for the first time, once seven of eight relays have answered her.

At first any of the staff could vouch. A moderator whose ban was lost with the disks then vouched for the new stores, and a member who had missed that ban believed her.
Asking for two vouchers, or an admin's, would only take a second banned account or a banned admin. The owner alone cannot be removed, so now only her word counts.

The name also shows that a relay whose position is back at zero came from a backup. A running client used to miss that if the relay had restarted since the backup was made.

**Why the rest has no fix.** A stock relay that is given all its old events answers every request just as one that was down since then. A new device cannot tell the two apart on our relays either.
So take a second run in which there was no rotation, five honest relays answer and three are down. The member receives the same bytes as in the story, and must send, since three faulty relays may not stop it.
The story has eight faulty relays: three that missed the rotation, two that were wiped and three that are down.

We considered discounting a stock relay that lacks a rotation which it once showed to this device. The stranger need only replay that too. And its signer can have stock relays delete it, so a moderator could then hold
every send, and her own ban, while one relay is down.

**Tests.** In `hostile::witnesses`: `wiped_relays_to_which_a_stranger_…`, `a_member_who_restarts_sees_through_…`, `a_banned_member_cannot_vouch_…`, `a_banned_moderator_cannot_vouch_…` and `…_from_a_backup_of_an_earlier_run_…`.
`a_full_replay_on_wiped_stock_relays_…` shows the limit, and `a_device_that_knew_no_store_…` is expected to fail.

**Cost.** One record on disk for each relay. A member asks for a voucher only while it lacks witnesses, and the owner once on a new device and after a wipe. Until the owner has been online, a relay that was wiped while a device was away
counts for that device as one of the three that may be faulty, even if others have refilled it. If five relays are then down or new to it, and one at least is down, its sends wait for a relay or for the owner (`a_member_who_waits_for_the_owners_voucher_…`). An older relay names a new store at every start, and is treated as wiped each time.

**Later.** An [independent review](../bugs-said-to-have-no-fix.md) upheld the argument for stock relays, and found a fix for new devices on ours.
