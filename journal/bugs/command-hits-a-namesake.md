# A command hit a namesake

**How it showed.** A member posted abuse under another's name, and then renamed unseen. `moot ban` of that name banned the innocent one. After two renames, `demote` and `undo` of one name meant different moderators, and `unban` could pardon the wrong account.

**Cause.** Each command looked a name up in one list, of the latest names or of those at joining. People have seen others.

**Fix.** An account goes by every name that it has shown in the log or on a stored post, so such a name is refused, with the choices. The app and the local API name accounts by key.

**Tests.** `app/ban-hits-namesake`, `app/undo-hits-namesake` and `app/unban-hits-namesake`.

**Cost.** A name that two accounts have used stays ambiguous. A command that takes a name reads the author and name of every stored post.
