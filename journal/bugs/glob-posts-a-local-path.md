# A second file's path was posted as text

Found by a model that tested the clients from outside.

**How it showed.** `moot send general --file a.txt b.txt`, as a shell's glob gives, sent one file and posted the other's path.

**Cause.** `--file` takes one path, and the words that follow are the message.

**Fix.** A text that is the path of a file which is not attached is refused, with the way to do either. Attaching it instead could send a file that a caption only named.

**Test.** `e2e::sending::a_glob`.

**Still open.** A folder's bare name is sent as text, as a model found that tested this fix.
