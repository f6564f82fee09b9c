# A slow line dragged out a move between stock relays (partly fixed)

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
Ten or more stock relays may still fill such a line so that the command ends early, saying that the copy is unfinished or that old relays are owed. It can be run again.
