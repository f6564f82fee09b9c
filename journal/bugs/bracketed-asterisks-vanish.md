# Quoted asterisks in brackets vanished

**Found by** a model that tested the clients from outside.

**How it showed.** The app showed `apiGroups: ["*"], verbs: ["*"]` without its asterisks.

**Cause.** So that `**'Dune'**'s` is bold, a quoted mark had come to need a space, `(`, `=` or `,` before its quote.

**Fix.** `[` and `{` count too.

**Test.** `markup.spec.ts`.

**Cost.** None.
