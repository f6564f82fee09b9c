# An open tab gave the passphrase to whoever took the port

**How it showed.** When `moot app` stopped, its open tab reconnected to another user's program on the same port. That said "locked", and the real page asked for the passphrase and sent it there. Opening the emoji picker in such a tab also ran a script from that program.

**Cause.** The page proved itself to the server, but the server never proved itself to the page. The emoji names were a script that was loaded on first use.

**Fix.** The server names itself with a secret that is new at each start, and the page accepts no other afterwards. The emoji names are fetched as data, so the page loads no script after it has started.

A reload still got the other user's page. So a tab that loses the server, and does not get it back at the first try or within 2 s, now leaves the port for a `blob:` page in the browser's memory. That says how to start again, and shows what had been typed. No reload, forced or not, can fetch it from anywhere. A service worker was rejected: a forced reload bypasses it, and the browser would fetch its next version from whoever holds the port.

**Still open.** A tab that was not running when the app stopped, such as one that the browser restores, and a bookmark or the Back button. None of our code runs then, and a browser cannot tell two programs at one plain HTTP origin apart. Any unprivileged user can listen at any loopback address and free port, and a new host name does not help, since the old one is asked for. Never asking for the passphrase in our page would not stop theirs from asking.

**Tests.** "a tab that stays open…", "a tab that is reloaded…" and "a tab leaves the port…" in `web/tests/untrue.spec.ts`. "a restored tab…" is expected to fail.

**Cost.** The local API has a new optional field, `identify`. The last screen can no longer be read once the app has stopped.
