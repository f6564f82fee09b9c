# After a move, a conversation's large file slowed every command

Found by a model that compared two builds from outside. It is the price of [reading back a conversation's files](move-retires-the-only-good-copy.md#a-conversations-files), which stays because a move lost a file without it.

**How it shows.** A direct message has a file of 12 MB, and the owner removes a relay. On a line of 1 MB/s, each of the member's later commands takes 5.1 s in place of 0.1 s, downloads over 4 MB, and warns that there was no time to check her files.
It ends once the app or `moot servers copy` has run. A file that can be read in 5 s slows only one command.

**Cause.** A command has 5 s at its end for `read_back_conversations`. The home notes only whole files that have passed, so each command begins the same file again.

**Fix.** Twice a second the home notes how many chunks of the file each server has given, and the next command asks for the rest with `Range`. Each chunk has its own tag, so damage anywhere is still found. Counts are kept for each server, since sound parts on two servers are no sound copy.

**Cost.** Commands still take 5 s and warn until they have together read the file once. A resumed check skips the file's hash, which only catches a forgery by someone who has its key. A server that ignores `Range` is read from the start each time, as before.

**Tests.** `e2e::slow_line::a_conversations_large_file`, and the protocol's `a_check_can_go_on_after_any_chunk`.
