# A follower missed messages around a stall

**This bug is open.**

**How it showed.** `make faults ONLY=dealt-ahead-by-the-banned` broke `delivery` in its one run at 8cf833e, on a busy machine: 155 of 355,066 deliveries were missed. It had passed at 05fad81.
The 50 that the report lists are all account 26's, and were sent 5 to 9 s into the run. Three relays withhold throughout, and ten members stop reading from 5 s to 33 s. No other promise broke.

**The cause** is not known. We have not checked whether that account was one of the ten, or whether it was told of a gap. The pool's wait for a slow primary and its fetching of gaps changed between the two runs.

**Test.** That command. It has failed only once, so it is not part of `make test`.
