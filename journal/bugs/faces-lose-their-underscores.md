# Faces lost their underscores

Found by a model that tested the clients from outside.

**How it showed.** `^_^ thanks ^_^` was drawn as `^^ thanks ^^`, and a line of a crontab as nested bullets.

**Cause.** A mark that may only close was passed to the Markdown parser, which let it open.

**Fix.** The parser opens only where the dialect does. A bullet before a lone asterisk is text. `*p; int*` and `__FILE__` are real Markdown, and stay so.

**Test.** `asterisks-vanish` in `web/tests/markup.spec.ts`.
