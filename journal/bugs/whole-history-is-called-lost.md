# Whole history is called lost (partly fixed)

Found by a model that tried to break the fixes for [restored](restored-public-channel-passes-for-whole.md), [emptied](emptied-former-relay-counts-as-copied.md), [added](added-relay-clears-a-private-channels-loss.md) and [dropped](relays-dropped-one-by-one-lose-messages.md) relays, which brought it.
In each case reads and searches exited with 4, though nothing was missing.

| When | Cause | Now |
| --- | --- | --- |
| A first relay, long since copied to two added ones, dies, is removed and is installed again | `retire --anyway` excused a dead relay, and not an emptied one | It treats both alike. Either needs `--anyway` |
| Two relays are added to the first before any post, and the first alone is wiped | Only an envelope from before the listing could show that they had been filled | Open |
| Three relays are restored in turn, and a private channel was silent since the backups | The same, for an envelope from since the backups | Open |
| Every relay was replaced in turn, and that time has since expired | Retention deletes both kinds of sign | An expired time is not called lost |
| Two dead relays are replaced in turn by `set --anyway`, beside a private channel without the owner | Relays that are given up add up, whatever was spread in between | Open |

**A fix that was undone.** For the second and third cases, a page took a relay's mark of a copy from each other relay, made before that one was replaced, for proof of a refill. That ended both alarms.
But a mark does not say which store it copied. After every relay had been wiped at once, and all but one again, the marks of the first, empty refill made a real loss pass for whole. A model that tried to break the fix found that.
It would take marks that name their sources' stores with their dates. Taking an added relay for filled without proof was rejected too, since an addition that failed would hide a loss.

No fix was tried for the last case. The owner cannot see that channel's marks, and members lend her keys only for former relays that are in reach. Not adding the relays up lost messages in silence, which was worse.

**Tests.** `e2e::moved_history::nor_does_dropping_one_that_has_been_installed_again` and `hostile::lost_posts::a_time_that_has_expired` show the fixes, and `a_refill_from_a_relay_that_had_lost` guards against the undone one.
`hostile::lost_posts::relays_that_were_filled_before`, `a_silent_private_channel` and `e2e::moved_history::a_private_channel_that_was_spread` are expected to fail.

A model that tested restores from outside also found that a relay which was started on a backup of the first, and then added, marks history once the first is wiped. `Lack::of` takes `backed_up_at` from a store that is older than its listing.

**Since the verdict.** Fixed by [one verdict](../one-verdict.md) for the time that was tallied. The last minute before a majority is replaced at once stays in doubt, as it must.

**How it ended.** [Since then](../a-verdict-right-both-ways.md) a change is tallied within seconds, `relays add` ends with a tally, and backups' dates are believed. What is left looks just like a real loss: most relays are replaced at once, or were in turn under a0c9632e.
