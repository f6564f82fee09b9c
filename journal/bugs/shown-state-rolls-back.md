# What was shown rolled back after a kill

**How it showed.** The app showed a ban or an epoch, was killed, and came back without it until it had read the relays again.

**Cause.** Questions were answered from memory and news was announced at once, but control events were written up to a second later.

**A first fix** made each answer wait for the disk, for 2 s at most. A slower or full disk still rolled back, and [the waits added up](slow-disk-delays-calls.md).

**Fix.** The runtime keeps a snapshot of the log and the keys as the disk has them, and every answer comes from that. The app reads it at once. Commands and bots first wait for the disk to catch up, unless it is already 5 s behind. Then the status says `disk_behind` and not caught up, the app shows its warning about the disk, and a command calls its answer incomplete. `Update::Control` and `Update::Adopted` come only after a write has succeeded. The client itself goes on by what it has in memory, so it hides a banned account's posts and seals under the new key whatever the disk does. Staff work is planned and checked against that too.

**Tests.** `disk/shown_ban_rolls_back`, `disk/shown_epoch_rolls_back`, `disk/stalled_disk_rolls_back`, `disk/full_disk_rolls_back`, `promises/ban-forgotten-on-restart`, and `a_bot_hears_of_a_log_entry…` in `crates/runtime/tests/home.rs`.

**Cost.** While the disk is full or stalled, the lists of members and bans stay as they were. Control events are no longer gathered for a second before they are written, so in a ban wave a client syncs as often as its disk allows. Answers and news are later by one sync.
