# A search found a post that a blocked member had deleted

**Found by** a model that tested the clients from outside.

**How it showed.** Ann blocked Bob, and he deleted an earlier message. The API's `search` went on giving it as checked.

**Cause.** The reader dropped all that a blocked author sent, unless it came as history. That included what the search for edits and deletions had brought, which then counted as whole.

**Fix.** Deletions pass, and so do fetched edits from before the block.

**Test.** `hostile::direct_lists::a_search_for_deletions_brings_a_blocked_members`.

**Cost.** None.
