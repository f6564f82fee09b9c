# A second file's path was posted as text

Found by a model that tested the clients from outside.

**How it showed.** `moot send general --file a.txt b.txt`, as a shell's glob gives, sent one file and posted the other's path.

**Cause.** `--file` takes one path, and the words that follow are the message.

**Fix.** A text that is the path of a file which is not attached is refused, with the way to do either. Attaching it instead could send a file that a caption only named.

At first a folder's bare name was let through, as likelier to be a word. A model that tested the fix showed that `--file *` then posts it, so it is refused too.

**Tests.** `e2e::sending::a_glob`.

**Cost.** A caption of one word that names a folder beside the command must come by standard input.
