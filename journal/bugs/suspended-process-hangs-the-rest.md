# A suspended process hung the rest

**How it showed.** A command was suspended with Ctrl-Z while it opened a community's files. Every other command on that home then hung without a word.

**Cause.** They waited for `opening.lock` without limit.

**Fix.** They give up after 10 s, with an error that asks whether another program is suspended.

**Tests.** `disk/suspended_process_hangs_the_rest`.

**Cost.** A command can now fail where a very slow disk would only have delayed it.
