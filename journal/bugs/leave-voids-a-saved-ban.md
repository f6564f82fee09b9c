# A moderator's leave voided her saved ban

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** A steward's lines to two of three relays stalled. A moderator banned someone on those, and asked to leave. The steward let her go, the ban turned void, and the banned account read on.

**Cause.** Only a person's command read the relays afresh before ending a term. Answers to leaves and resignations, and the demotion of an obstructing junior, rested on answers up to 8 s old. Five results of signing were discarded, and a command could be signed in part.

**Fix.** The pen refuses any action that ends a term unless it is given an `EndingPermit`, which only a finished `Reread` makes. It signs all the actions of a command or none. Every refusal is logged, and stranded members are tried again.

**Test.** `hostile::old_decisions::a_leave_voids_no_saved_ban`. The pen has a unit test.

**Cost.** One round trip for each batch of leaves, and for each resignation.
