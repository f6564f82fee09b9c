# A second take undid the heir's own removals

**Found by.** A model that read the documents for limits that stood in for fixes.

**How it showed.** An heir who named the wrong entry and took again let back everyone whom she had banned, kicked or demoted.

**Cause.** The second succession overrules the first, and all that acts under it.

**Fix.** Her bans go into the new succession. Her kicks and demotions that were still in force are queued behind it.

**Test.** `hostile::old_decisions::a_second_take_keeps_the_heirs_own_removals`.

**Cost.** The repeats have no reason, and do not purge.
