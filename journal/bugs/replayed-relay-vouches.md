# A wiped relay counted as a witness once its old events were replayed

**This is fixed on our relays. On stock relays a client cannot see the wipe, and no rule can close it there.**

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

**Why the rest has no fix.** A stock relay that is given all its old events answers every request just as one that was down since then.
So take a second run in which there was no rotation, five honest relays answer and three are down. The member receives the same bytes as in the story, and must send, since three faulty relays may not stop it.
The story has eight faulty relays: three that missed the rotation, two that were wiped and three that are down.

We considered discounting a stock relay that lacks a rotation which it once showed to this device. The stranger need only replay that too. And its signer can have stock relays delete it, so a moderator could then hold
every send, and her own ban, while one relay is down.

**Tests.** In `hostile::witnesses`: `wiped_relays_to_which_a_stranger_…`, `a_member_who_restarts_sees_through_…`, `a_banned_member_cannot_vouch_…`, `a_banned_moderator_cannot_vouch_…` and `…_from_a_backup_of_an_earlier_run_…`.
`a_full_replay_on_wiped_stock_relays_…` shows the limit.

**Cost.** One record on disk for each relay. A member asks for a voucher only while it lacks witnesses, and the owner once on a new device and after a wipe. Until the owner has been online, a relay that was wiped while a device was away
counts for that device as one of the three that may be faulty, even if others have refilled it. If five relays are then down or new to it, and one at least is down, its sends wait for a relay or for the owner (`a_member_who_waits_for_the_owners_voucher_…`). An older relay names a new store at every start, and is treated as wiped each time.

**Later.** An [independent review](../bugs-said-to-have-no-fix.md) upheld the argument for stock relays, and found a fix for new devices on ours.

## New devices

We had said that a new device cannot tell either, since it knows no earlier store. That was wrong: the relay knows when its store was made, and the log says when the relay was listed.

| Option | Verdict |
| --- | --- |
| The owner vouches for the founding stores too, and a device wants a voucher for every store that is new to it | Not built. A first start with a relay down would ask each of the others. An older community needs a sign that its vouchers are out, which the stranger would leave out of the replay |
| The store's name is its date | Not built. Two relays wiped in one second would share a voucher, and an older random name reads as a date |
| The relay states its store's date in its NIP-11 document | Built. Every connection fetches that document already |

A store that is dated over 5 s after the owner first listed its URL is treated like one that the device has seen replaced. The slack is how far two corrected clocks can be apart.
The date comes with the store's name, since a client may hold a cached document. If the names differ, the store is taken for new.
A founder signs her first list before she has read any relay's clock. So she trusts a store that looks young, and vouches for it.

A store from an older release has no date, and is trusted as before, so stored communities need nobody online. Its next wipe gives it one.
A store made by `import` or `mirror` has none either. That is its operator restoring a backup, which is a stated limit, and no stranger can do it.

Time until a new device may send, with 200 ms round trips and all staff offline (`dates_of_stores_…`):

| Wiped and refilled | Down | Without dates | With dates | Asks for vouchers |
| --- | --- | --- | --- | --- |
| 0 | 0 or 3 | 1.8 s | 1.8 s | no |
| 2 or 5 | 0 | 1.8 s | 1.8 s | no |
| 2 or 5 | 3 | 1.8 s | 2.0 s | yes |

**Tests.** `a_device_that_knew_no_store_…`, `nor_does_a_replay_fool_the_owner_…` and `a_founder_vouches_…`, and `relay::positions::a_store_…`.

**Cost.** A new device now waits as a returning one does: if five relays are down or wiped with no voucher, and one at least is down, until a relay or the owner is back.
A relay whose clock was far behind when it was wiped still passes for an old one.

**Rollbacks in place.** Our relay now notices those by [notes outside its folder](../notes-outside-the-folder.md), unless the whole machine is rolled back.
