# A download replaced a pipe with a plain file

**How it showed.** Found by a model that tested files and moves from outside. `download --to FIFO` exited with 0, and its reader got nothing.

**Cause.** The finished file was renamed over whatever was there.

**Fix.** A pipe, a device or an open descriptor is written to.

**Tests.** `e2e::moved_files::download_replaces_a_pipe`.

**Cost.** None.

**A failed attempt.** The first fix also followed links. A second tester found that `--to /dev/fd/1 >> all` then replaced `all`.
