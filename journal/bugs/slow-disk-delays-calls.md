# A slow disk made the app's calls queue up

**How it showed.** On a disk that took a second to sync, calls were answered after 20 s or more, and a rotation was shown late.

**Cause.** The app read a connection's next call only when the last message was on the disk, so each message had a sync to itself and everything else waited behind it. Each question about the community also waited for a sync, and one call asked up to five. The roster's rest was 19 times a reading that included those waits.

**Fix.** A call is handed to the client in order, and then waits for the disk on its own, so many messages share a sync. Questions are answered from [what the disk already has](shown-state-rolls-back.md), without waiting.

**Test.** `disk/slow_disk_delays_calls`.

**Cost.** Replies to sends can overtake each other. The messages keep their order.
