# Keys that were dealt before a ban were signed after it (open in a wave)

**Found by.** A model that read the documents for limits that stood in for fixes.

**How it showed.** A ban that reached the steward while a rotation's pieces were being saved was not in that rotation. The banned account got a key that was signed after its ban, and read on until the next.

**Cause.** The audience is fixed when the keys are dealt, and they must be saved before the rotation is signed.

**Fix.** A steward that learns of a kick or a ban meanwhile deals again: at most twice, for deals of up to 16 pieces, and within 5 s of beginning.
It keeps the cohorts that are saved, and makes only those above the removed again. So a large or slow deal is mended too, if it has missed one or two removals and that should take at most 5 s.

**Test.** `hostile::precomputed_cohorts::dealt_keys_outlive_a_ban_only_in_a_wave`, since renamed. Its last case was expected to fail. `many_keys_that_are_slow` shows a forest of 65 pieces mended with two.

**Cost.** Up to two more round trips for a small rotation.

**An attempt that failed.** Without the 5 s, slow stewards dealt three times, and four tests of `batches` and `deadlines` failed, two of which hold the lockout to a minute.

**Why the rest stays.** In a wave there is a new ban during every deal, so a steward who waited for a clean one would lock nobody out until the wave ended. A ban that is saved and still on its way to the steward cannot be known at all. Such accounts go in the next batch.

## Later: the last deal is not waited for

After two deals in vain, a deal of up to four pieces is made once more, and signed in the same turn. Its pieces go out just ahead of the rotation. So in a wave a small community's key leaves out every ban that its steward has.
`a_small_deal_outlives_no_ban_that_its_steward_has` tests that, and `large_dealt_keys_outlive_a_wave` is expected to fail.

**Cost.** One more small deal in a wave. If the steward dies with the rotation out and those pieces not, messages wait for the next rotation.

**Tried and narrowed.** The last deal at first followed any small deal that had missed a ban, however slow. That locked the account out sooner, but three tests of `batches` need a slow rotation to miss one, and a slow line is where unsaved pieces are most at risk.

**Not tried: the same at 40,000.** There the top piece would go to every member twice, and with no head start on its rotation. Both would show in the time from send to read.
