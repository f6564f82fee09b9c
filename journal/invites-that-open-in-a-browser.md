# Invites that open in a browser

**The problem.** A `folkmoot:invite/…` link does nothing when it is clicked, and the app took three screens to use one.

| Form | Verdict |
| --- | --- |
| `https://host/invite/CODE` | The host would see the secret, and would need routes |
| `https://host/#CODE` | 16 characters shorter, but every reader of links needs a second form, which 0.1.0 lacks |
| `https://host/#folkmoot:invite/CODE` | Chosen. Readers already look for a link inside other text, so none changed |

With eight relays a link has about 450 characters. A test reads its QR code from the screen's pixels. No camera has been tried.

The page asks for the name at once, and loads the client meanwhile. It makes no key until the link has been read, so a damaged link leaves nothing behind.

**Which host.** It is the site in which the invite is made, or `--web-app`. An invite from `moot app` names none, since its address is on one computer.
An owner's setting would serve both, and would keep a moderator from choosing who serves newcomers their code. It needs a new control field, which 0.1.0 cannot read, so it waits for the next change of formats.

**The demo** admits its first visitor by a one-use invite, and makes them an admin. Handing the owner's key to the page in a link would have been shorter, but a page that takes keys from links is what an invite must never open.
