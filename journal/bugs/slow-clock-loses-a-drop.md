# A slow clock loses an offline pick or drop (open)

Found by a model that checked a record of clients' requests against the promises.

**How it shows.** A member's clock is seven minutes slow. She picks a role online, and drops it offline, which exits with 3. Back online beside a steward she keeps the role, and the drop waits for good or vanishes with no warning.
If she picks and drops it with no steward online, and then picks it again offline, she never gets it, and nothing warns. Both hold with a right clock.

**Cause.** By reading, an offline request has the date of the uncorrected clock, so it lies before the admission or request that it should overrule, whose date was corrected.

No fix has been tried. One would keep the last correction on the disk.
