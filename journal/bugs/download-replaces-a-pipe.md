# A download replaced a pipe with a plain file

**How it showed.** Found by a model that tested files and moves from outside. `download --to FIFO` exited with 0, and its reader got nothing.

**Cause.** The finished file was renamed over whatever was there.

**Fix.** A pipe or a device is written to, and a link is followed.

**Tests.** `e2e::moved_files::download_replaces_a_pipe`.

**Cost.** None.
