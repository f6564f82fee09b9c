# A lockdown made a sender forget a post that only a minority had

**Found by** a model that tested the core from outside, on real processes.

**How it showed.** A post was saved on three of eight relays, and its app was closed. The next start was in a lockdown. The post stayed on three, and was not listed as at risk.

**Cause.** A saved post that was read from the disk counted as at risk only after its next offer. The lockdown refused that offer, and so deleted it.

**Fix.** A lockdown, a timeout or an announcement-only channel now keeps such a post as at risk, and it is offered again afterwards.

**Test.** `hostile::wishes::minority_post_is_dropped_by_a_lockdown`.

**Cost.** If more relays had taken it unheard, it is listed as at risk until then all the same.
