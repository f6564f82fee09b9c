# A steward's ban never reached the others, since she alone held its past

**Found by.** Simulator seed 80005007 (`--scarce --compound --insider`) at 7b095218, which broke `convergence`.

**How it showed.** An admin who was about to be banned showed a chain of events to a few members, and left only its last on the relays. The third steward in turn cited that one, as stewards do with void rotations and channels.
The others asked for its parent for good, and could fold nothing that she signed from then on, a ban included.

**Cause.** Only the first two stewards answered a member who was stuck, and any other only for a direct parent of her own event. Here the first two were the ones who were stuck.

**Fix.** Every steward answers in her turn. From the third on she first asks the relays, and publishes only what they lack.

**Wrong guesses.** That the readers had no room for more void events: they held the child, and no relay had the parent. The first test withheld the whole chain, and passed without the fix, because an answer for a direct parent leads on to its past.

**Test.** `hostile::uncited::the_third_steward_gives_out_the_void_past_that_she_alone_was_shown`.

**Cost.** One more query by each later steward for each event that a member says she lacks, at most once in 20 s.
