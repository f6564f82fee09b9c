# A proxy's page counted as a lost file

Found by a model that tested the owner's and operator's tools from outside.

**How it showed.** The old file server was down for a moment, and its proxy answered 200 with a page. `servers set` warned that no server had the files, retired it, and exited with 0.

**Cause.** A copy that does not decrypt was final. Only a 404 was checked for coming from a proxy.

**Fix.** Before it gives a file up, the copier asks that server for a file that nobody has uploaded. If that comes too, the server counts as out of reach. Otherwise it asks for the real one again, since the server may have just come back.

**Test.** `a_proxys_page_is_no_lost_file` in `runtime/tests/files.rs`.

**Cost.** Two more requests for each damaged copy of a file that no server gives. A server that answers 200 to everything for good can be left only with `--anyway`.
