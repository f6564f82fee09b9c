# Deleting one post took another's file

**How it showed.** Found by a model that tested the local API from outside. One upload was posted twice, and a device that knew one post deleted it. A record that was sent after its post's deletion was saved with no file.

**Cause.** A device took its own posts for all that there are, and `send` checked no record.

**Fix.** `send` uploads a file afresh if a post has it already, and refuses one that this home has deleted.

**Tests.** `deleting_one_post_takes_anothers_file_and_a_repost_is_saved_without_it` in `runtime/tests/files.rs`.

**Cost.** The second `send` waits for a download and an upload, and fails offline.

**Not done.** Fetching all of the member's posts before each deletion, which takes all history. Two earlier posts that share a file still do.

The second story needs its `send` to be accepted, and can therefore not be played any more.
