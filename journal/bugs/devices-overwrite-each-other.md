# Two devices that write together overwrite each other (open)

Found by `make test`.

**How it showed.** In one run of `offline-forget-unlists-for-good`, a laptop that kept changing a setting had not got the phone's theme after 60 s.

**Cause.** By reading, [both replace one event](../several-devices.md), and the loser brings its entries again only in its next round. It was not reproduced.

**Fix.** None has been tried. A second round soon after each change would make it rarer.

**Test.** None shows it reliably.
