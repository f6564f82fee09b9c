# Undo let the thief in

**How it showed.** After `moot undo`, an invite that the thief had made and revoked worked again, without its limits. One without history gave history. An account that the thief had pardoned by a grant stayed in, and one that was banned again lost its purge. If one setting could not be restored by the admin who asked, none was, and the thief's invites went on working.

**Cause.** Undo reset every field that had no earlier value, including those of things that the thief had made. It did not know that a grant lifts a ban. It restored all settings by one command, which is refused as a whole.

**Fix.** What the thief made is withdrawn as a whole, and its terms are left alone. A grant counts as an unban, and a ban is repeated with its purge. Edits that the asker's role does not allow are left out, and listed as not undone.

**Still open.** `--since` goes by the date that the signer claims, and an altered client can backdate everything. Nothing in the log tells such an entry from a truly old one that nobody has cited since. Counting an entry as no older than its parents does not help, because the thief chooses the parents too. Undoing every entry that nobody else had cited by then would catch it, but would also undo honest old work in a quiet community, and has not been built. `--since 0` misses nothing.

**Tests.** `app/undo-revives-invite`, `app/undo-opens-history`, `app/undo-misses-grant`, `app/undo-drops-purge` and `app/undo-is-refused-whole`. `disk/backdated_ban_escapes_undo` is expected to fail.

**Cost.** None.
