# What was shown rolled back after a kill

**How it showed.** The app showed a ban or an epoch, was killed, and came back without it until it had read the relays again.

**Cause.** Questions were answered from memory and news was announced at once, but control events were written up to a second later.

**Fix.** Every answer about the community, and every `Update::Control` and `Update::Adopted`, waits until the disk has what it came from. A disk that refuses the write is reported, and does not hide the news. An answer waits for 2 s at most, so that a stalled disk does not hang every command.

**Still open.** On a disk that takes over 2 s to sync, or is full, an answer can therefore still be taken back by a kill. Waiting without limit would cure the first, but commands would then ignore `--timeout`, and the app could not report the trouble.

**Tests.** `disk/shown_ban_rolls_back`, `disk/shown_epoch_rolls_back`, `promises/ban-forgotten-on-restart`, and `a_bot_hears_of_a_log_entry…` in `crates/runtime/tests/home.rs`. `disk/stalled_disk_rolls_back` is expected to fail.

**Cost.** Control events are no longer gathered for a second before they are written, so in a ban wave a client syncs as often as its disk allows. Answers and news are later by one sync.
