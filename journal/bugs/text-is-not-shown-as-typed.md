# Asterisks, leading numbers and escapes in links were not shown as typed

**Found by** a model that tested the static site in real browsers.

**How it showed.** `rm build/*.o cache/*.o` lost its asterisks, "9500. That is my offer" its first digits, and a link its `%20`.

**Cause.** Markdown allows emphasis inside words. A list's number was drawn in a margin of 24 px. The parser decoded the text of links.

**Fix.** Emphasis opens only where a word begins, and closes only where one ends. A number is drawn as text. Links are left alone.

**Test.** `markup.spec.ts`, "asterisks-vanish…".

**Cost.** Part of a word cannot be made bold, except in scripts without spaces.

The first fix let emphasis end only before a short list of marks, so `**Bob**'s` and `**100**%` showed their asterisks (`bold-words-show-asterisks`). It may end before anything but a letter, a digit or an opening bracket. `**/help**` stays as typed, since `**/` begins a pattern of files.
