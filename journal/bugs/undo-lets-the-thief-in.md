# Undo let the thief in

**How it showed.** After `moot undo`, an invite that the thief had made and revoked worked again, without its limits. One without history gave history. An account that the thief had pardoned by a grant stayed in, and one that was banned again lost its purge. If one setting could not be restored by the admin who asked, none was, and the thief's invites went on working.

**Cause.** Undo reset every field that had no earlier value, including those of things that the thief had made. It did not know that a grant lifts a ban. It restored all settings by one command, which is refused as a whole.

**Fix.** What the thief made is withdrawn as a whole, and its terms are left alone. A grant counts as an unban, and a ban is repeated with its purge. Edits that the asker's role does not allow are left out, and listed as not undone. An altered client can backdate its entries, so `--since` also takes in whatever the asker or the owner had not yet seen when they first acted after that time.

If neither of them acted between that time and the thief's entry, [the device's own record](backdating-escapes-undo.md) is used.

**Tests.** `app/undo-revives-invite`, `app/undo-opens-history`, `app/undo-misses-grant`, `app/undo-drops-purge`, `app/undo-is-refused-whole` and `disk/backdated_ban_is_undone`.

**Cost.** If the owner or the asker once signed with a fast clock that no relay corrected, undo can reach further back than asked, by as much as that clock was wrong. `--dry-run` shows what it would do.
