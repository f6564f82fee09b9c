# A second file's path is posted as text (open)

Found by a model that tested the clients from outside.

**How it showed.** `moot send general --file a.txt b.txt`, as a shell's glob gives, sent one file and posted the other's path.

**Cause.** `--file` takes one path, and the words that follow are the message.

**Still open.** No fix has been tried, and there is no test.
