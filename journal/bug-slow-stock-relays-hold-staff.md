# Slow stock relays hold a staff command

**This bug is open.**

**How it showed.** In an independent review, every answer of eight stock relays took 3 to 4.5 s to reach the owner. A demotion just after her start took 37 to 111 s. At 5 s it had not been signed after 300 s.

**The likely cause.** Nothing is signed until a quorum has shown all that it had 8 s ago, and a stock relay can need two round trips to show that. This has not been traced, and may be as old as that rule.

**What was tried.** Nothing yet.

**Test.** `hostile::stock_tricks::a_demotion_takes_effect_though` is expected to fail.
