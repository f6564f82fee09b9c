# An open tab gave the passphrase to whoever took the port

**How it showed.** When `moot app` stopped, its open tab reconnected to another user's program on the same port. That said "locked", and the real page asked for the passphrase and sent it there. Opening the emoji picker in such a tab also ran a script from that program.

**Cause.** The page proved itself to the server, but the server never proved itself to the page. The emoji names were a script that was loaded on first use.

**Fix.** The server names itself with a secret that is new at each start, and the page accepts no other afterwards. The emoji names are fetched as data, so the page loads no script after it has started.

A reload still got the other user's page. So a tab that loses the server, and does not get it back at the first try or within 2 s, now leaves the port for a `blob:` page in the browser's memory. That says how to start again, and shows what had been typed. No reload, forced or not, can fetch it from anywhere. A service worker was rejected: a forced reload bypasses it, and the browser would fetch its next version from whoever holds the port.

A restored tab, a bookmark and the Back button still asked the port, with none of our code running. So the app now leaves its HTTP address as soon as it has reached its server, for a `blob:` address of the same origin (`web/src/welcome/keep.ts`). The tab's history then holds no address that the port can answer.
A `blob:` address dies with whatever made it, so a reload failed when the page made it, and again when a plain shared worker did. A shared worker with `extendedLifetime` outlasts the reload. It also outlasts a closed tab for a moment, so that page names its script by a hash, and accepts only the server that it was made for.

A false "Welcome back" worked because the real app showed one too. `moot app` now asks at the terminal, and its page has no form for unlocking. The API keeps `unlock`, for programs.
The page still asks for the passphrase before a backup, so a patient imitation can still fish for it.

**Still open.** The link of an earlier run, or an address that is typed or taken from the browser's history. A browser fetches that from whoever holds the port, before any code of ours runs. Any user can listen at any loopback address and free port, and a new host name does not help, since the old one is asked for. So no server on plain HTTP can prevent it.
A browser without `extendedLifetime` stays at the HTTP address, since it could otherwise never be reloaded. Only Chromium 156 was tested.

**Tests.** In `web/tests/untrue.spec.ts`: "a tab that stays open…", "a tab that is reloaded…", "a tab leaves the port…", "a restored tab…" (two), "a bookmark…" and "going back…". "the link of an earlier run…" shows the limit below.

**Cost.** The local API has a new optional field, `identify`. The last screen can no longer be read once the app has stopped. The page loads twice at each opening. A tab that was closed, or that the browser has discarded, shows the browser's own error, and needs the link again.

## What is left has no fix

Once `moot app` has stopped, another OS user can listen on its port. If the member then opens an old link or types the address, the page is theirs.

Two runs. A: the member opens the old link and our program is running on that port. B: the same, and the other user's is. In B no code of ours runs at all,
neither in a process (ours has stopped) nor in the browser (a first navigation fetches from the port). So nothing that we write can make B differ, except state left in the browser or the OS:

| State | Why it fails |
| --- | --- |
| A service worker that answers for the origin | A forced reload bypasses it, and the browser fetches its next version from whoever holds the port |
| A new port or `*.localhost` name for each run | The old link names the old one. Any user can bind any loopback address and free port |
| TLS with a certificate of ours | Needs a root in the member's trust store, which is a worse hazard. Without it the member is trained to click through the warning |
| A port under 1024, or a service that holds the port for ever | Needs root or a daemon. Not available to an unprivileged command |
| Print a `file://` launcher in the home, as Jupyter does | Protects the printed link only. The HTTP address still enters the browser's history and can be typed. Sandboxed browsers cannot read it, and programs that parse the documented link break |

What the attacker gets. Not the token of a later run, and not the key. Only what the member types into an imitation. The real app never asks to be unlocked in a page.
It does ask for the passphrase before a backup, so an imitation can ask that too. This is phishing, and the passphrase is useless without the home, which the other user cannot read.

A reviewer who did not write this argument upholds it. The launcher would narrow the limit and not close it. The backup dialog goes on asking for the passphrase, since that is what stops a stolen token.
