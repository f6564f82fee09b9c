# A steward without the early keys refills none of their files (open)

Found by a model that tested the owner's tools from outside.

**How it showed.** A steward had joined under `--history off`. Each of three relays was wiped and refilled in turn. The earlier text survived, and its files did not.

**Cause.** By reading, a file is named only inside its post, which that steward cannot open.

**Still open.** No fix has been tried, and there is no test.
