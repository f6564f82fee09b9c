# A slow line dragged out a move between stock relays

**How it showed.** [One random run](../attacks-on-later-fixes.md) had a move unfinished after ten minutes. Its program was not kept, so some 40 runs of that kind were played afresh, with stock relays that limit events, liars, and the owner on a slow line.
At 500 kbit/s and one event a second, moving 400 envelopes took up to 36 minutes. One run ended by saying that all the old relays were still owed, though they were honest. Nothing was lost.

**Cause.** The owner is also a steward, so each new list has her compare all the relays unasked, several times over. Stock relays send every envelope whole to each comparison.
The copy that she had asked for waited behind those, until its sources seemed stalled or silent.

**Fix.** Comparisons that nobody asked for begin no page while one that was asked for is downloading, or while a move waits for the former relays' first answers.
The worst runs then took 9 to 13 minutes and left nothing owed. Nearly seven of those minutes are the relays' limit on events.

**Test.** `hostile::slow_moves::the_owners_own_comparisons`, at 1 Mbit/s and two events a second. At half of each it passed on one commit, and on another ended with the copy unfinished, and that case is `nor_from_a_line`.

**The second cause.** It failed again when refills began to copy traces. A page that had already begun went on filling the line for minutes, so the former relays seemed silent. Such a page is now dropped, and asked for again afterwards.
The same move was played on eight lines, from 55 to 80 KB/s:

| | Moves that left nothing owed | Their seconds |
| --- | --- | --- |
| Before traces were copied | 4 of 8 | 555 to 685 |
| With traces | 6 of 8 | 550 to 821 |
| With traces, and dropping the page | 8 of 8 | 587 to 896 |

**Cost.** A device that is copying for a move puts off its other refills meanwhile. A silent relay can prolong that for as long as the copy waits for it, usually a minute.

**Sixteen relays.** A move from eight to eight still ended early on three lines of four. There were three causes.

- Pages grew while they took less than a time that rose with the number of passes, so one of 150 s passed for quick. None over 5 s does.
- After each new list the line was full for so long that connections were dropped, or former relays seemed silent. Filling and copying each begin again by themselves then, twice at most.
- A copy waited behind refills on each connection, and after 60 s its sources were called stalled. That time does not count.

With the first two mended, seven of eight lines from 50 to 75 KB/s left nothing owed, and with all three every one did, in 11 to 34 minutes. The test is `a_move_between_sixteen_relays`. A move that fails beside relays that keep reconnecting can take three times as long to say so.

**Tokens.** The owner also left [a token](outage-during-a-refill.md) on each new relay, which has lost nothing. `nor_from_a_line_that_is_half_as_fast` then took 847 s against 840. Without those it takes 814.
That is within the spread of the table above, so the gain may be chance, and an unrelated change can still make that test fail.
