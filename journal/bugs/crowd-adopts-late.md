# A crowd that returns adopts a rotation late

**How it shows.** `make overload ONLY=stampede` breaks `adoption` on eight cores of a busy machine: about 100 of 750 members take 10 to 30 s. [The runs](../runs/overload.md) include 8d005a7, which kept the promise in two of two, so later fixes brought it about.

**Cause.** The machine runs out of processor time while 900 members catch up, and a return now costs more of it.

- Profiles of the same 30 s show the members using about 13% more time than at 8d005a7 even after the fix below, and the relays' disk readers 75% more. A return downloads about 1.0 MB where it took 0.85.
  Among other things it now looks for [buried removals](uncited-at-start.md), and [under the marks of packs](uncited-under-a-false-pack.md), which fetches and checks some 65 events that it already holds.
- The shortage falls on some members alone. The lab puts hundreds of passive returners on a few threads, and gives hundreds of active ones a thread each. The kernel shares time by thread, so in one profile all the passive ones together got 0.4 of a core.
  The unshared members, who have a thread each, adopted within 5.3 s in every ordinary run. When we raised the priority of the crowded threads by hand, everyone did within 8 s.

**What was fixed.** Three kinds of repeated work, with no change to what a client sends or decides.

- An envelope's signature was checked by the pool, and again by each part of the client that counted it. It is now checked once.
- While a gap was open, every frame had the client go through all 500 rotations to judge those that wait. It now does so only when it holds other events.
- The status worked out a verdict for every rotation, and used none.

In the scenario cut to 60 s, the worst adoption went from 33 s to 17 s and 6 s, in one run before and two after. The whole scenario then broke the promise on its own seed, and kept it on a new one.

**What was not done.** The lab was left as it is, since the older code passes under it. The searches were kept, since they prevent sends under a stale key.

**Test.** It depends on the machine, so none is in `make test`.

**Cost.** None in availability or format.

**Later.** In [the runs](../runs/overload.md#tracing-the-missed-deadlines), it kept every promise with eight cores to itself, which it filled for 24 s. On four, 185 of 779 adoptions were late, and the slowest took 99 s. Everyone did adopt, and all agreed at the end.
The six missed deliveries were of readers who had left by 46 s.
