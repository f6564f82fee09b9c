# A click removed the post of the next case

Found by a model that used the site as a moderator would.

**How it showed.** As she pointed at "Remove message", another moderator closed that case. Her click removed the next case's post for everyone.

**Cause.** Rows that have just moved take no clicks for half a second, but the cards of cases were not counted as rows. Nor were the notes on a member, which have a button too.

**Fix.** Both are.

**Test.** "a click that was aimed at one case does not remove the post of the next".

**Cost.** That half second.
