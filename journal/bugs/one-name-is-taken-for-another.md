# One name was taken for another

Found by a model that ran a community by the manual alone.

**How it showed.** `ban @kim` banned kim and not the member called `@kim`. A public #comité could be made beside a private one whose accent was spelled otherwise, and took its words. `@dev_weekly` mentioned the role dev.

**Cause.** Names were compared in lower case alone, and the `@` was stripped from only one side. A mention ended at any mark.

**Fix.** `label::as_seen` is the one form in which names are compared: NFKC, lower case, single blanks and no invisible characters. A leading `@` tells no two apart, so such twins are ambiguous, and their labels work. `_` before a letter continues a word. So does `-` after a role, but not after a person: the first fix broke `@ann-san`. An invisible character straight after an `@` still stops a mention, since bots rely on that.

**Test.** `names::tests` and `label::tests` in `folkmoot-session`.

**Cost.** Twins that exist already must be named with the start of their ids.

**Later.** `@ana-maria` still mentioned ana, and so did `@ana.maria`, and `@Ana Maria` in a private channel that Ana Maria is not in. Now a hyphen, a dot, an apostrophe or an `@` before a letter continues a name, but for a short list of honorifics and English endings (`words::without_ending`). Names are matched among all members, and only then cut down to the channel's readers. The app follows the same rule in `chat/named.ts`. The two-word name of someone who has left, or never joined, is still read as its first word: nothing tells it from a name and a word.
