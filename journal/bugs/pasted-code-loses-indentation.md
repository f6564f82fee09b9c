# Pasted code loses its indentation (open)

Found by a model that tested the clients from outside.

**How it shows.** Lines of code that are sent without a fence are drawn without their leading spaces. 0fc936e does the same.

**Cause.** Not traced. Markdown drops the spaces at the start of a paragraph's lines.

No fix has been tried.
