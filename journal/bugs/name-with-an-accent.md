# A search for "zoe" did not find Zoë

Found by a model that tested the clients from outside.

**How it showed.** The list of members found her only by the very spelling that she had typed. The lists of channels and roles, the switcher and the offers after an `@` did the same.

**Cause.** They compared names in lower case, and no more.

**Fix.** Lists compare names without accents and in one spelling. Only the marks of Latin, Greek and Cyrillic go, since those of other scripts are vowels. Commands still need the accent, since they act on the one name that they find.

**Test.** `web/tests/spelling.spec.ts`.

**Cost.** None for names in ASCII.
