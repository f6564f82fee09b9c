# Slow stock relays held a staff command

**How it showed.** In an independent review, every answer of eight stock relays took 3 to 4.5 s to reach the owner. A demotion just after her start took 37 to 111 s. At 5 s it had not been signed after 300 s.

**The cause.** Nothing is signed or sealed until a quorum has shown all that it had 8 s ago. Every 20 s, a sync with a stock relay also asks about each tier of staff, which takes a round trip for each.
Those 20 s counted from the question. With three tiers and 5 s of lag they were over by the answer, so every sync was a long one, and none was ever fresh.
A stranger's junk among the rotations had the same effect from 3 s of lag, since each sync then asked about each tier's rotations in turn.

**The fix.** The 20 s count from the answer. Under a stranger's junk, one question names all the staff, and the tiers are asked about only if the staff themselves fill its answer.

**Tests.** `hostile::stock_tricks::a_demotion_takes_effect_though` and `and_a_message_goes_out`.

**The cost.** The long syncs are further apart by the time that they take. A start still takes about ten round trips, so with such lag it takes most of a minute. With 8 s or more, no answer is fresh enough, by design.
So is none while staff crowd the rotations and a round trip for each tier comes to that much.
