# A move retired the only good copy of a file

Found by a model that tested the operator's tools from outside.

**How it showed.** A new relay had a cut-off copy of a 3 MB file, as an interrupted `cp` leaves. `relays set` exited with 0, and with the old relay off the file was gone.
The same happened with one flipped bit on one of two relays, after `servers copy` had said "Checked 1, copied 0".

**Cause.** A server that said that it had a file had to give only its first chunk.

**Fix.** Moves and `servers copy` read each such copy back in full, and upload the file again where that fails.
Someone else's server may answer an upload with the damaged copy that it has. So if no copy was good, the file is fetched once more afterwards.
`e2e::moved_files::move_retires_the_only_good_copy` and `files::server_keeps_its_damaged_copy` test it.

**Cost.** Such a command downloads every copy that is already in place: usually three times the files' size for `servers copy` or for removing one of many relays, and again if it is repeated. A move to empty servers costs what it did.

## On a slow line

A model that tested this fix found that at 240 kB/s, removing a relay with four sound 4 MB files took 190 s, and failed if the other was nearly full.
Each read-back had to keep 128 KiB a second, four shared the line, and one that was late counted as a damaged copy and was uploaded again.

Now they need only the 2 KiB a second that a download needs, until one copy has passed. The rest then get as long again and the old allowance, so a server that trickles holds up a move only if it has the only sound copy there.
The same removal now takes 76 s, which is the 16 MB that it reads back, and uploads nothing. `files::slow_line_has_sound_copies_uploaded_again` tests it.

## A conversation's files

`damaged-copy-of-a-conversations-file`. The owner cannot see these. The two members carry them, and took a server's word for having one.

**Fix.** Once the missing files are copied, a member's device reads back one copy of each file from before the change, and copies it again if none is sound.
A command has 5 s for that, so the home notes each file that has passed, and the smallest go first. `e2e::moved_files::damaged_copy_of_a_conversations_file` tests it.

**Cost.** Each device downloads its conversations' files once after each change, if the community has ever left a server. So does a new device, for the posts that it fetches from before the last change.
A file that is too large to read in 5 s [takes several commands](large-file-slows-every-command.md). Files of drafts and queued posts are not read back.
