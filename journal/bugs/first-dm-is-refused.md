# A first direct message by name is refused (open)

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** With 1,300 posts in one channel, `moot dm bob hi` exited with 1 every time, also once all were stored. A label or key works. 0fc936e does not have this bug.

**Cause.** [The check of the name](dm-goes-to-a-names-former-holder.md) reads at most 1,000 posts of a channel.

**Still open.** No fix has been tried, and there is no test.
