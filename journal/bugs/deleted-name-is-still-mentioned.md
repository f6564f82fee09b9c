# A completed name that was deleted was still mentioned

Found by a model that tested the clients from outside.

**How it showed.** A member completed @Ana by mistake, and changed it to @Anabel. Both were notified.

**Cause.** The composer kept a completed name if the text contained it anywhere.

**Fix.** Each `@` means the longest completed name that fits, and none that ends inside a word. In a script without capitals only the first rule applies.

**Test.** `a completed name that has been deleted` in `mentions.spec.ts`.
