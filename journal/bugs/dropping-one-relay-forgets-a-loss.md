# Dropping one relay forgot a loss (partly fixed)

Found by a model that tested the operator's tools from outside.

**How it showed.** Two relays were restored from backups of different times, a saved post was lost, and `read` exited with 4. After `relays remove` of the one with the newer backup, it exited with 0 without the post.

**Cause.** `Lack::of` took the last backup from the present stores. The posts from between the two backups, which a refill had brought, then passed for a sign that the later time was refilled too.
The remaining relay holds just what it would after a whole refill and a silence, so no reader can tell.

**Fix.** If the relays that stay would tell of another time, the owner first puts the stores' dates in the log, as a line of one list. Readers look for a sign from that time too.
The log has the dates and not the verdict, so relays that were refilled in turn still read as whole, and so does a time whose posts turn up later. The dates lapse when every store of then has gone.

**Cost.** One more list in the log, only if every relay had been wiped or restored. As with `abandoned`, 0fc936e cannot read that list, and [stalls until the next one](#a-dated-list-stalls-older-programs). An older page then takes one or two more searches. A false alarm for a silent time no longer ends with that relay.

**Tests.** `a_loss_outlasts_the_relay`, in `hostile::lost_posts` and in `e2e::moved_history`.

## Still open

Nobody knows the dates of a relay that is down. Readers then go by the others, and so does an owner who removes it.
`hostile::lost_posts::nor_is_it_forgotten_while` is expected to fail, as `newest-backup-is-down`.

A model that tested the fix from outside found two more ways in which reads go from exit 4 to exit 0 without the lost post. In both the dropped relay is in reach. The causes are read from the code, and no fix has been tried.

| Bug | How it showed | Cause | Expected to fail, in `hostile::lost_posts` |
| --- | --- | --- | --- |
| `rescue-forgets-a-loss` | The relay with the newest backup was dropped by `relays rescue` and `retire`. After `remove` or `set` the loss stayed known | Only an ordinary change of relays calls `keep_store_dates` | `rescue_forgets_a_loss` |
| `old-post-hides-a-loss-after-a-drop` | After `relays remove`, an app returned with [a post at risk](post-at-risk-passes-for-a-refill.md) from the lost time, and offered it. Without the removal it was withheld | The sender's check, `Lack::hidden_by`, goes by the present stores and not by the dates in the log. For the older backups the time counts as refilled | `old_post_hides_a_loss_after_a_drop` |

`rescue_forgets_a_loss` plays the runtime's steps on a client, so a step that is added there must be added to it too.

### A dated list stalls older programs

The fix caused this one, which the same model found. The owner's `relays set` was refused ("move in steps"), or her `relays remove` was killed just after its first list, so the dated list stayed the newest.
Older builds then said "catching up with the relays" for as long as they were watched, 130 s, and could not send, read or join. Upgraded members went on. An upgraded owner's `relays set` with the same relays ended it. 0fc936e itself was not run, but its parser refuses the line too.

`move_to` signs the dated list as an event of its own, and did so before it checked `MAX_RELAYS`. Older programs take `stores` for a bad address. Why they then stall was not traced.
That check now comes first. For the interruption no fix has been tried: the dates belong where older programs pass over them.

`hostile::lost_posts::dated_list_stalls_older_programs` is expected to fail. It shows only that the older rule refuses the list. No test shows the stall.

**Since the verdict.** All four cases are fixed by [one verdict](../one-verdict.md). A relay that is down or dropped is unaccounted for, and its reset stays in the log. No list has a `stores` line any more.
