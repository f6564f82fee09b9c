# Whole history is called lost (partly fixed)

Found by a model that tried to break the fixes for [restored](restored-public-channel-passes-for-whole.md), [emptied](emptied-former-relay-counts-as-copied.md), [added](added-relay-clears-a-private-channels-loss.md) and [dropped](relays-dropped-one-by-one-lose-messages.md) relays, which brought it.
In each case reads and searches exited with 4, though nothing was missing.

| When | Cause | Now |
| --- | --- | --- |
| A first relay, long since copied to two added ones, dies, is removed and is installed again | `retire --anyway` excused a dead relay, and not an emptied one | It treats both alike. Either needs `--anyway` |
| Two relays are added to the first before any post, and the first alone is wiped | Only an envelope from before the listing could show that they had been filled | A mark does too |
| Three relays are restored in turn, and a private channel was silent since the backups | The same, for an envelope from since the backups | A mark does too |
| Every relay was replaced in turn, and that time has since expired | Retention deletes both kinds of sign | An expired time is not called lost |
| Two dead relays are replaced in turn by `set --anyway`, beside a private channel without the owner | Relays that are given up add up, whatever was spread in between | Open |

**Fix.** Before a page calls a time lost, `Inheritance` looks for a relay whose marks show a copy from each of the other first relays, made at least 4 s before that one's store was replaced.
It must be each: a copy from one that had lost the same time proves nothing. Taking an added relay for filled without a mark was rejected, since an addition that failed would then hide a real loss.

**Wrong guess.** On real relays the third case still failed half of the time, which we first put down to the time between the restores. A restored store is dated a second late, so a mark from its first second looked like the backup's.

**Tests.** `e2e::moved_history::nor_does_dropping_one_that_has_been_installed_again`, and in `hostile::lost_posts`: `relays_that_were_filled_before`, `a_silent_private_channel`, `a_refill_from_a_relay_that_had_lost` and `a_time_that_has_expired`.

**Cost.** One more round trip for a page that would otherwise be called lost.

**What is left.** No fix was tried for either. Each has an expected failure in `e2e::moved_history`.

- `relays add` writes no marks, so the second case stays unless a steward was online between the addition and the wipe (`relays_that_a_command_filled`).
- The last case (`a_private_channel_that_was_spread`). The owner cannot see that channel's marks, and members lend her keys only for former relays that are in reach. Not adding the relays up lost messages in silence, which was worse.

A model that tested restores from outside also found that a relay which was started on a backup of the first, and then added, marks history once the first is wiped. `Lack::of` takes `backed_up_at` from a store that is older than its listing. That was before this fix, and has not been played since.
