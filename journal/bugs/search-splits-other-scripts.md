# Search missed some words, and confused others

Found by a model that tested the clients from outside.

**How it showed.** καλημερα missed Καλημέρα, ışık missed IŞIK, and acme missed Acme™. काम found कीमा, and 🇪🇸 found 🇩🇪🇸🇪.

**Cause.** SQLite's index drops only Latin accents, and splits words at vowel signs. Each half of a flag was a word.

**Fix.** `words::spaced` handles each. The first search after upgrading builds the index again.

**Test.** `e2e::sending::words_are_found`.
