# Some tests failed only now and then

**How it showed.** One failure among some 220 plots and stories stops `make test`. We played them all again and again, twenty at once on six busy cores, and read them for steps that depend on luck.
Two of the causes below showed as failures. The others were found by reading, and their chances are estimates.

| Test | Cause | Change |
| --- | --- | --- |
| `banned_floods_refilled`, seen once | It measured 1,068 bytes a second against a limit of 1,024. A member reads the relays' marks at a random moment after one has connected, and that had fallen into the 20 s that were measured. In other runs it fell into the calm that is subtracted, which loosened the limit by up to 731 | One copy of each real mark is left out of both measurements. A second copy counts |
| `app/follow-after-forget`, seen once | It used the channels as soon as the app said "member". They come in the next event | It waits for both |
| `buried_key`, `buried_message` | They need 5,000 ids below a random one, and gave up after ten million tries. One id in 2,000 is too low for that | The tries have no limit, and only those that succeed are signed |
| End-to-end tests with a spare relay | It could be given the address and port of an earlier relay, and then failed to start unnoticed. Linux chooses among about 6,000 ports, so this would hit about one run in 150 | Each relay has a loopback address of its own |
| Plots that add relays while one is killed | The same, more rarely | A relay has the port of its proxy, on another address |
| `a_move_given_again_keeps_the_old_relays` | The port of its stopped relay could be given to another test | It names port 1 |

The plots `banned_floods*` also come close to their limit of 1 MB, though no run has passed it. That is [the client's doing](../junk-fetched-twice.md), and is not mended.

**What is left.** `cargo test -p moot-lab --test scenarios` gives its members 8 s to start, at a low priority. Beside three browsers on the same busy cores that was too little, and it said so. `make test` runs nothing beside it.

**The cost.** None. No limit, workload or seed was changed.
