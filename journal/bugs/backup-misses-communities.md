# A backup did not bring back every community

Found by a model that tested backups and relays' upkeep from outside. A backup finds later communities in the member's list, on the relays that it names.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Those relays were wiped in turn while her app ran. The backup brought back only what it named | A lone device wrote the list only at its start or after a change, and stewards cannot copy it | The app visits a relay again when it names a new run, or comes back after a failed visit. Each connection to a stock relay counts as a run |
| She left the backup's community on a second device, and joined another. The backup missed that | Only the device that had saved a backup knew its relays | They are in the account's record, so every device writes to them |
| The same on one device, after she had saved a second backup | That replaced the relays of the first | The record keeps those of every backup |

**Tests.** `e2e::devices::wiped_relays_forget_the_members_list` and `backup_misses_what_another_device_joined`.

**Cost.** One more connection from each running app after a relay's restart. Every device goes on visiting each relay that any backup has named, and one that hangs makes a round last until its timeout.
A relay of no present community is given the list again only in the next round.

## A pending join

`backup-misses-a-pending-join`. A community was listed only once the app saw that she was a member. If her device was lost before her request was approved, an earlier backup missed it.

**Fix.** The app lists it while the request waits. It does so once, or she could not remove it on another device. Removing it in the app unlists it, also after she was declined. `e2e::devices::backup_misses_a_pending_join` tests that a new device gets it.

**Cost.** Her other devices open the community at once, and say that she is not a member until she is let in. If she is declined or withdraws, [it stays](withdrawn-request-stays-listed.md) until she removes it on each.

The first version began no round when she was let in, since the community was listed already. If it was her only one, its relays might never get the list. `the_list_is_given_to_the_relays_again_once_she_is_let_in` tests that.
