# A full disk hid messages

**How it showed.** While a follower's disk was full, the app's warning went away as soon as the member sent anything, and the channel looked quiet. A page that was read meanwhile lacked the newest messages and did not say `partial`. Past 64 MB of backlog, messages were dropped, and later pages had a hole.

**Cause.** The two writers shared one flag for trouble. The record of which stretch of a channel is whole knew nothing of messages that had come but were not stored.

**Fix.** Each writer has its own flag. Before a page is read, the message writer is flushed, and if that fails the channel is no longer taken to be whole. Any dropped message does the same for every channel, and fails a fetch that was under way. The gap is announced once the disk works again. A first fix announced it at once, when the fetch that it prompts could only fail.

**Tests.** `disk/full_disk_warning_clears`, `disk/full_disk_drops_messages`, `disk/full_disk_page_lacks_the_newest`, and `dropped_messages_are_reported…` in the runtime's `store::tests`.

**Cost.** A page waits for the pending commit, normally under 10 ms. After a drop the marks stay where they were until the next start, which then fetches more. A dropped mention in a channel that is not followed is reported only then.
