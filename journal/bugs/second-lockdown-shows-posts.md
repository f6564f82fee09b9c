# A second lockdown uncovered what was posted under the first

**How it showed.** In the check under load (seed 7035), an admin locked the community down, and the owner's own lockdown was signed 3 s later. An altered client's post, truly dated 4 s into the first, was then shown with a mark. Lengthening a timeout did the same.

**Cause.** Readers judged a post by the winning edit alone, and it seemed to come before that.

**Fix.** They also judge it by the earlier edits that the winner only renews: those that have every lifting in their past. An earlier timeout ends no later than any that may have overruled it, so nothing is hidden that was said in between.

**Tests.** `hostile::restrictions::a_second_restriction_uncovers` and `nor_does_it_hide_what`.

**Cost.** A little more work for each message by a restricted author. Only the newest 16 edits are looked at. Lifting a restriction still shows what was posted under it.
