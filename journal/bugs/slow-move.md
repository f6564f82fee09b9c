# A change of relays among liars took minutes, or never ended

**How it showed.** In the check under load, moves were unfinished after 150 s. On the virtual clock, three of eight relays that never ended their answers held the first step for over an hour,
and three that listed ids which they did not serve made it fail every time.

**The causes.**

- The first step, which fills the new relays, waited for every old relay that had listed anything, and failed if one broke off. No history depended on that, since the last step copies from each relay that goes.
- It downloaded the whole log once for each new relay, one after another. An owner who asked again had all of it done again.
- Both steps then waited 60 s for the last of the new relays.
- The last step waited up to ten minutes for each answer of a relay that dripped.

**The fix.** The first step is one comparison, and is done when most of the new relays have what most of the old ones hold. Equal requests share it. Both steps wait for the rest only until nothing has been copied for 10 s.
The last step gives up the former relays that send less than 12 KB in a minute, signs for the others, and says what is owed.

**Tests.** `hostile::slow_moves`. With three liars that stay, a move takes at most 45 s.

**The cost.** A minority of the new relays may be left for the stewards to refill later. A former relay that is slower than 200 bytes a second is owed until it is faster.

**What cannot be fixed.** A liar among the relays that go stays owed, and takes `--anyway`. It cannot be told from a slow relay that is the only honest holder of a message.
