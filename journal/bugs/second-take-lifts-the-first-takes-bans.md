# A second take lifted the first one's bans

Found by a model that tested the clients from outside.

**How it showed.** After `owner take --ban xen`, a second take with an earlier entry made xen a member again. If another heir made the second take, the stolen key came back. The heir's own `ban --purge` was made again without its purge.

**Cause.** A second take repeated only the bans that the heir had signed. Those in a succession are signed by the recovery key.

**Fix.** It also repeats a fallen succession's ban of a former owner, and, if it had the same heir, of anyone who was not a guest of the thief (`log/succession.rs`). Purges are repeated with kicks and demotions.

Repeating all of a succession's bans was rejected. A thief who has the recovery key can sign one too, and guests must be judged again by the new entry.

**What the first fix missed.** If the first heir had handed the community on, a second take lifted her bans and took her newcomers for a thief's guests. Every owner since the first take who is not banned now counts as the heir. And a model that tested the fix found that a guest whom the heir had also named was freed. She now bans such a guest by an event of her own too.

**Tests.** `hostile::undoing::a_second_take_`. Those of the first three cases failed before, and the named guest showed on real processes.

**Cost.** None outside a take.
