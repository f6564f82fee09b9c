# Beside two liars, made-up rotations make a whole read call itself incomplete

**How it showed.** Seed 8273 broke `prompt_read` in [the runs on the final code](../runs/under-load.md#from-seed-8200-on-the-final-code). Nothing was lost.
A banned moderator had made up four rotations. Some 100 s later one relay answered late and another sent junk, and one `moot read` exited with 4, saying that a key had been withdrawn.
It had as many messages as a whole read at the same moment, and the other commands of that time were whole.

**Cause.** Showing that a rotation is unused takes six answers, but that search ended a second after the fifth. So beside two liars, one honest relay that was 1.5 s late spoiled it.
A test on the virtual clock gives the same warning in that way. The record of the seed was not examined, so it is not proved that this was its cause.

**Fix.** A search for attestations, or for edits and deletions, waits up to 8 s while it would otherwise have too few answers.

The same test showed a second fault. A page waited for the search for void rotations, and then again for the same liars. It now begins after 2 s, and the two run side by side.

| Beside one silent liar | Before | After |
| --- | --- | --- |
| No other relay is late | 12 s | 11 s |
| One is 2 s late | 18 s | 16 s |
| One is 6 s late and one 1.5 s, from the start | 23 s, where the app waits 19 | 17.5 s |
| The same, from just before the page | 12.5 s, and incomplete | 12.5 s, and whole |

**Test.** `hostile::prompt_pages`.

**Cost.** With three relays hanging, those searches fail after 8 s and not one. If a slow search finds a void rotation that moved the channel, the page is fetched twice.
