# An open tab gave the passphrase to whoever took the port

**How it showed.** When `moot app` stopped, its open tab reconnected to another user's program on the same port. That said "locked", and the real page asked for the passphrase and sent it there. Opening the emoji picker in such a tab also ran a script from that program.

**Cause.** The page proved itself to the server, but the server never proved itself to the page. The emoji names were a script that was loaded on first use.

**Fix.** The server names itself with a secret that is new at each start, and the page accepts no other afterwards. The emoji names are fetched as data, so the page loads no script after it has started.

**Still open.** A reload gets the other user's page. None of our code runs then, and a browser cannot tell two programs at one plain HTTP origin apart. A new host name at each start does not help, since the reload asks for the old one. A service worker of our own could answer a reload from its cache, but not a forced one, and the launcher refuses every service worker because it cannot tell whose it is. That has not been tried.

**Tests.** The two tests "a tab that stays open…" in `web/tests/untrue.spec.ts`. "a tab that is reloaded…" is expected to fail.

**Cost.** The local API has a new optional field, `identify`.
