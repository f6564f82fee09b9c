# Leaving in the web app dropped posts that waited for their files

Found by a model that tested the clients from outside.

**How it showed.** She sent three large files and a goodbye, and left while the files were being read. Both posts vanished.

**Cause.** They were still in the page, and [a leave waits](leave-overtakes-a-goodbye.md) only for what the client has.

**Fix.** The page refuses to leave meanwhile, and says why. The same goes for closing or blocking a conversation with such a post.

**Test.** `files.spec.ts`, under this name.

**Cost.** She presses again. A leave from another tab or a command cannot see them, which is [`closed-tab-loses-post`](offline-file-is-never-sent.md).
