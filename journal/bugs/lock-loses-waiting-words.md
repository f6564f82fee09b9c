# Lock lost the words that waited behind a file

Found by a model that used the site as a new member would.

**How it showed.** She sent a large file and then a text, and locked. Only the first came back to the box. If she chose to stay at the browser's prompt, the page showed only "Closing Folkmoot…".

**Cause.** The upload failed as the worker ended, which let the next message go to a client that was no longer there. And the listener that was to silence the prompt did not silence it.

**Fix.** Nothing is handed over once the page is ending. Calls that are under way fail, which puts their words back, and the drafts are stored before the reload. One function arms every such prompt, and none while ending.

**Test.** "locking puts all words back in the box", for files and for sends. The second was not seen to fail.

**Cost.** A message that was stored in the very moment of the lock may be both sent and back in the box.
