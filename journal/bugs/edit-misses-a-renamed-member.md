# Names and edits: a renamed member was not mentioned, a request could mention, and a name taken back did not count

**Found by** models that tested messages from outside.

**How it showed.** An `@name` added by an edit reached no device that lacked a post under the member's new name. A stranger's request, edited to "@ana ...", notified her with its words. After ana, "away", ana within an hour, a reader went on calling her "away".

**Cause.** An edit was matched against the stored name alone, and in conversations too. The date of an unchanged name was known only to within an hour, so an older name that came later replaced it.

**Fix.** The home's own name counts as well, and an edit in a conversation mentions nobody. The cache of names has exact dates, which are written when it is emptied or closed. A repeated message mends what a crash has lost of those.

**Test.** `store::tests::verdicts`, and `e2e::direct` for the request.

**Cost.** One write for each cached author when the cache of 4,096 is emptied.
