# A squatter on the app's port

## The problem

An independent review had another user of the computer listen on the app's port while the app was not running. The browser went
there once, as it does for a bookmark or a restored tab, and was given a service worker. At the next `moot app` that worker
answered in place of the app, read the token from the link, and called `backup` with a passphrase of its own. It got the key.

A new origin at each start would end this, but the app needs one origin to keep its storage.

## Options

Only the last was built. The others were ruled out by working through the attack.

| Option | Why not |
| --- | --- |
| A secret, lasting name under `.localhost` for each home | The visit that the attack needs anyway gives the name away in its `Host` header. So does an open tab that tries to reconnect |
| `Clear-Site-Data: "storage"` at every start | It removes service workers only together with all other storage |
| The app's page unregisters service workers | The worker decides whether that page ever runs |
| A one-time ticket in the link, or a cookie | A worker sees every URL, and can have a cookie sent to another port. Its owner then makes the request from a program of their own |
| Check the origin from a page that cannot have been squatted, and clear storage only if that fails | Chosen |

## The design

The link leads to a launcher at `RANDOM.folkmoot.localhost`, a name that is new at each start. The app is at `folkmoot.localhost`.
The two are the same site, so a frame in the launcher sees the app's real storage and service workers. The launcher clears the app's
HTTP cache, and loads a probe from the app's origin in a frame. The probe looks for service workers. If it finds none, it sends the
launcher a hash of the token as proof that it came from the server, and gets the token, which it puts in the tab's session storage.
Otherwise the launcher says what it found and offers to clear the origin. It never does that unasked, because a slow computer can
look the same as a worker that never answers.

Each defence was switched off in turn in Chromium 156, against its attack in `web/tests/squatter.spec.ts`:

| Defence | Attack | With the defence off |
| --- | --- | --- |
| The probe looks for service workers | A worker lets the probe through, and waits for the app's page | The worker was not found |
| The probe is served only with `Sec-Fetch-Dest: iframe` | A worker fetches the probe and copies its proof | Token stolen |
| It is not served to a navigation preload | The same by preloading, which keeps that header | Token stolen |
| Only the launcher may frame it | The worker's page frames the probe and reads it | Token stolen |
| It is served only to this user's sockets, by `/proc/net/tcp` | The squatter's own program sends the right headers | The probe was served |
| The cache is cleared | A page cached for a year, with no worker | The squatter's page loaded in place of the app |
| The token is in session storage, not local storage | The squatter's tab is still open | Token stolen |
| The port is held on `::1` too | A browser may take a `.localhost` name there | The squatter could listen there |

**A wrong guess.** We took `Clear-Site-Data: "cache"` to clear every cache. Then we had the squatter also serve the app's script
under its real name, and opened the link in the squatter's own tab: the app did not start, because the tab still had the squatter's
script in memory. The page's files are now served under a path that is new at each start.

The cache behind the Back button was the other worry, since it would wake the squatter's page in the tab that holds the token. In a
control it restored that page. After the launcher had run, it did not.

## The key no longer crosses the API

Asking for the home's passphrase before a backup protects only homes that have one, and a thief with the token could set the
first one. So `backup` now writes the file itself, readable by its owner alone, and returns the path. A home that has a passphrase
also asks for it before a backup, or a change of passphrase.

## What it costs, and what remains

- Each tab needs the link. A bookmark alone no longer signs in, and an open tab does not come back by itself after a restart.
- Signing in needs Linux's table of sockets to list the browser. A browser outside that kernel is taken for a squatter. Bots are not affected.
- A page that the squatter serves while the app is down can imitate the app, and can read and write the origin's storage. That
  holds only preferences now. **Any key kept there later must be encrypted under something that the browser does not store.**
- Only Chromium was tested.
