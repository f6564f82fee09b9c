# A thief's unused key marks reads and holds moves

Found by a model that tested [the fix that caused it](heirs-retire-drops-posts.md) on real processes. It is open.

**How it shows.** A thief takes the other members out of a private channel, which changes its key. Nobody posts under that key. After `owner take`, every read of the channel exits with 4.
`relays set`, `relays retire` and `servers set` exit with 1 and ask a member for a copy, which does not help. `--anyway` makes the change, but the marks stay. None of this happens if another member has the key and runs the app.

**Cause.** Senders attest to no rotation of the owner's, so that fix takes each for used (`has_an_owners_word`). Here nobody but the thief can open it and show otherwise.

**Why that fix stays.** Without it a move dropped saved posts, and reads exited with 0 without them. That is worse than a false alarm.

**The way out.** `moot format accept` [ends the marks](heirs-retire-drops-posts.md#a-purge-is-no-acceptance), and lets changes go on without `--anyway`, also off the thief's own relays. A purge no longer does.

**Not tried.** Taking a rotation for unused if its signer was alone on the roster. The real owner shares that account, and may have posted under the key. Having senders attest to the owner's rotations too would settle it, though not for what has been sent already.

**Test.** `hostile::successions::a_channel_key_that_only_a_thief_had_marks_no_reads` is expected to fail.
