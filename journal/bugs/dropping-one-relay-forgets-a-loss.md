# Dropping one relay forgot a loss (partly fixed)

Found by a model that tested the operator's tools from outside.

**How it showed.** Two relays were restored from backups of different times, a saved post was lost, and `read` exited with 4. After `relays remove` of the one with the newer backup, it exited with 0 without the post.

**Cause.** `Lack::of` took the last backup from the present stores. The posts from between the two backups, which a refill had brought, then passed for a sign that the later time was refilled too.
The remaining relay holds just what it would after a whole refill and a silence, so no reader can tell.

**Fix.** If the relays that stay would tell of another time, the owner first puts the stores' dates in the log, as a line of one list. Readers look for a sign from that time too.
The log has the dates and not the verdict, so relays that were refilled in turn still read as whole, and so does a time whose posts turn up later. The dates lapse when every store of then has gone.

**Cost.** One more list in the log, only if every relay had been wiped or restored. As with `abandoned`, 0fc936e cannot read that list, and follows the next one. An older page then takes one or two more searches. A false alarm for a silent time no longer ends with that relay.

**Tests.** `a_loss_outlasts_the_relay`, in `hostile::lost_posts` and in `e2e::moved_history`.

## Still open

Nobody knows the dates of a relay that is down. Readers then go by the others, and so does an owner who removes it.
`hostile::lost_posts::nor_is_it_forgotten_while` is expected to fail, as `newest-backup-is-down`.
