# Staff read and sent late while pardoned members waited

**How it showed.** While 300 pardoned members waited to be let in and a banned admin signed void rotations, messages among staff took 5 s.

**Cause.** A steward looked through all the waiting requests after every request and control event, and folded the terms again for each.

**Fix.** One fold serves a whole look, and the steward rests between looks in proportion to the number of requests. Each look still judges every request.

**Test.** `scenarios/faults/pardon-stalled-stewards.toml`, in `make faults`. It measures time, so it needs idle cores. On three busy ones the p99 was 10.9 s before the fix. With it, one run met the limit of 0.5 s and three took 0.7 to 1.8 s. In a profile of one, no steward's thread stood out, and the returners took the most.

**Cost.** With 20,000 requests waiting, admissions are up to 2.5 s later.
