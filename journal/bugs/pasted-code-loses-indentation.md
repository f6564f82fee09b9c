# Pasted code lost its indentation

Found by a model that tested the clients from outside.

**How it showed.** Lines of code that were sent without a fence were drawn without their leading spaces.

**Cause.** Four places dropped them: the message box trimmed the first line, Markdown trims a paragraph and skips the spaces after each line break, and the style sheet collapsed the rest.

**Fix.** Each keeps them (`web/src/chat/dialect.ts`). A message of one line is still trimmed.

**Test.** `pasted-code-loses-indentation` in `markup.spec.ts`, which failed before.

**Cost.** Runs of spaces inside a line are now shown too.
