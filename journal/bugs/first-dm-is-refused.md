# A first direct message by name is refused

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** With 1,300 posts in one channel, `moot dm bob hi` exited with 1 every time, also once all were stored. A label or key works. 0fc936e does not have this bug.

**Cause.** [The check of the name](dm-goes-to-a-names-former-holder.md) reads at most 1,000 posts of a channel.

**Fix.** Before it refuses, a first `dm` reads every channel through, 16 at a time. What it fetches is stored, so a second try gets further.

**Test.** `e2e::export::an_export_has_what_a_reader_is_shown…`.

**Cost.** Up to 15 s more for a first message by a plain name.

**Too narrow at first.** It did not try with over 256 channels, and nothing gave it more than 15 s. Now it reads any number, for as long as `--timeout` allows (`homes.spec.ts`).
If that does not suffice it still asks for the label, since an unchecked name can send a private message to the wrong member.
