# Search missed some words, and confused others

Found by a model that tested the clients from outside.

**How it showed.** καλημερα missed Καλημέρα, ışık missed IŞIK, and acme missed Acme™. काम found कीमा, and 🇪🇸 found 🇩🇪🇸🇪.

**Cause.** SQLite's index drops only Latin accents, and splits words at vowel signs. Each half of a flag was a word.

**Fix.** `words::spaced` handles each. The first search after upgrading builds the index again.

At first it kept every sign, and a model that tried to break it found that தமிழ் no longer found தமிழில், nor हां हाँ. Viramas, nuktas and nasal signs are left out.

**Test.** `e2e::sending::words_are_found` and `words::tests::indic_words`.
