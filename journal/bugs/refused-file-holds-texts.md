# A refused file held later texts in the tab

**Found by** a model that tested the clients from outside.

**How it showed.** She sent a video whose metadata could not be removed, and then a text. The text waited in the tab's memory without end, and was lost with it.

**Cause.** A post held its channel until all its files were encrypted, also if one never would be.

**Fix.** A post with a refused file says "Not sent", and holds nothing.

**Test.** "a video that cannot be cleaned…" in `files.spec.ts`.

**Cost.** If she sends it after all, it follows the later texts.
