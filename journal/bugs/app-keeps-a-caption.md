# The app could not remove a file's caption

Found by a model that tested the clients from outside.

**How it showed.** Emptying the caption and pressing Enter did nothing, and said nothing.

**Cause.** The composer had its own rule against empty edits, which did not know of files.

**Fix.** It leaves that to the client, and shows the refusal.

**Test.** `an edit can remove a file's caption` in `files.spec.ts`.
