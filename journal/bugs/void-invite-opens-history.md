# An invite without history opened it by turning void

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** Its maker's demotion arrived late, and the newcomer read what was said before her.

**Cause.** Stewards read the flag's present edition, and went by the account's first admission ever.

**Fix.** An edit that withheld history, and is in the past of the admission, holds until a counting edit follows it. That covers the community's setting too. The admission is the first since the last removal.

**Test.** `hostile::newcomers::a_void_invite_opens_no_history`.
