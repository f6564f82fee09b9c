# One emoji made two reactions

Found by a model that tested the clients from outside.

**How it showed.** A thumbs-up with and without a variation selector showed as two reactions that looked the same.

**Cause.** Reactions were told apart by their bytes.

**Fix.** They are told apart without their selectors, both when pruned and when read, so stored homes need no migration. The longest spelling in use is shown.

Normalising at the sender was rejected: earlier releases and stored reactions would still split.

**Test.** `an_emoji_is_one_reaction_with_or_without_its_variation_selector`.

**Cost.** One more sort of a post's reactions when it is read. Not timed.
