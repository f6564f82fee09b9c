# A thief's other account outlived the take

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** The thief reopened an invite that needed approval, and an honest steward admitted his account. It read on after the take.

**Cause.** Only invites that he had made counted as his.

**Fix.** An admission is also his if a fallen edit in its past lifted the invite's approval or revocation, and that is in force again.

**Test.** `hostile::heirs::a_take_bans_whom_the_thief_let_past_approval`.

**Cost.** Honest newcomers by such an invite are banned too. The dry run lists them.
