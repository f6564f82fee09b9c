# A move retired the only good copy of a file (partly fixed)

Found by a model that tested the operator's tools from outside.

**How it showed.** A new relay had a cut-off copy of a 3 MB file, as an interrupted `cp` leaves. `relays set` exited with 0, and with the old relay off the file was gone.
The same happened with one flipped bit on one of two relays, after `servers copy` had said "Checked 1, copied 0".

**Cause.** A server that said that it had a file had to give only its first chunk.

**Fix.** Moves and `servers copy` read each such copy back in full, and upload the file again where that fails. The servers are read in turn, since each must keep 128 KiB a second and they share a line.
Someone else's server may answer an upload with the damaged copy that it has. So if no copy was good, the file is fetched once more afterwards.
`e2e::moved_files::move_retires_the_only_good_copy` and `files::server_keeps_its_damaged_copy` test it.

**Cost.** Such a command downloads every copy that is already in place: usually three times the files' size for `servers copy` or for removing one of many relays, and again if it is repeated. A move to empty servers costs what it did.

## Still open

The owner cannot see a conversation's files. Its two members carry them, and take a server's word for having one. A command has 5 s for that and begins again each time, so reading copies back might never end. It was not tried.
`moot servers copy` by either member mends the copy. `e2e::moved_files::damaged_copy_of_a_conversations_file` is expected to fail.
