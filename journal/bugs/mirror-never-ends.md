# One liar kept a mirror from ending

**How it showed.** The relay named by `--mirror` sent an empty fragment every 20 s, and ours never started to listen. A liar that
always had another page did the same, and one that sent junk could make it hold 2 GB.

**Cause.** The deadline was checked only between messages, nothing bounded the whole, and a page was gathered before any of it was
checked.

**Fix.** Every read has a deadline. `--mirror-timeout-s` bounds the whole. Events are checked and stored every 16 MB.

**Tests.** The story `relay/mirror_never_ends`, and `a_mirror_gives_up_…` and `a_mirror_does_not_hold_…` in
`crates/relay/tests/relay/transfer.rs`.

**Cost.** An honest mirror that takes over an hour needs a higher setting, or another start.
