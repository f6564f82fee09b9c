# A link code dropped the last slash of a relay's path

**Found by** a model that ran relays behind real proxies.

**How it showed.** The new device could not reach `/relay`, where the proxy served `/relay/`.

**Cause.** The code trimmed every last slash.

**Fix.** It trims only that after a bare host.

**Test.** `devices::pairing::tests`.

**Cost.** None.
