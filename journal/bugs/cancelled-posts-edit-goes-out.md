# Edits and deletions did not share the fate of a post that was still in the outbox

**Found by** models that tested the clients from outside.

**How it showed.** A post was edited and then cancelled offline, and the edit went out with all its words. Under slow mode a deletion passed its post, which was then published and shown. And the deletion of a queued mention never reached whom it named.

**Cause.** The outbox took each message by itself, and only the store was asked whom a post mentions.

**Fix.** `outbox/amendments.rs`. An amendment waits until its post is saved, and takes over its addressees. Cancelling or refusing a post ends its edits and reactions, and later ones are refused. Deleting a post that waits cancels it. The stories that wait for both to be saved therefore cannot be played to their end.

**Test.** The three on amendments in `hostile::slow_mode`.

**Cost.** Each amendment looks through the outbox. One that follows its post at once waits a round trip longer.

**What the fix broke.** `deleted-waiting-post-keeps-its-file`: a post that its deletion cancels is never stored, so nothing deleted its uploaded files. They are listed as that post's uploads, which are discarded as a cancelled post's are. That was [not enough](deleted-waiting-post-keeps-its-file.md). The test is `a_deleted_waiting_post_takes_its_uploaded_file_along`.
