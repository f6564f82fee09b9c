# A rotation with no parent held everyone's messages

**How it showed.** With two relays down, one such rotation by a moderator held a member's messages for as long as we watched, although the owner's app was online.

**Cause.** The rotation may follow a ban, so members wait until seven relays have denied its past. Six cannot.

**Fix.** A steward that outranks the signer rotates past it after 10 s, if a majority of the relays denies that past and nobody else [can be hiding it](hidden-past.md). A senior's later rotation has always ended the wait. A signer who keeps doing it, or who dates the rotation ahead, is demoted at the third time, [but not for one accident](honest-moderator-demoted.md). With at most three relays lying, down or slow, a saved past would have turned up.

An independent review then put the missing parent below a long chain, so that the search never failed. A time limit would not do, since an honest chain comes as slowly after [another's long branch](returner.md). But honest events are all at the control address. So after twelve passes on the gap of one signer alone, a client reads all that the signer has published there. If the gap is still theirs alone a few searches later, it counts as withheld.

**What we rejected.** Members could send once all the relays in reach deny the past. That gives up the lockout against three liars and a partition for everyone, and fails the plots `rotation_planted_*`. A rotation could name whom it removed, so that a steward rotates without them. But it would have to name everyone since a reader's last epoch, which has no bound, and a liar could lock members out with no ban in the log.

**What is left.** The hold lasts while no senior's steward is online. It also lasts, until a senior demotes the signer by hand, if a second present or former member of staff signs the event below the rotation. A client sees exactly the same events when that second one is hiding the past of an honest ban. So any rule that sends in one case leaks in the other.

**Why no rule can end it.** Take a moderator's ban of Xan and her rotation, above an event by an admin whose parent no relay has. Either the moderator is honest, the ban is saved, and the admin showed that parent to her alone, or the two made it all up.
While the moderator is offline, every relay gives every client the same answers in both cases, for ever. A rule must then do the same in both, and it has four choices.

1. Send under a key that Xan holds, old or new. In the first case that breaks the lockout.
2. Leave Xan out of a new key. In the second case that removes a member with no ban that counts, unasked.
3. Demote the moderator, which ends the hold. In the first case that punishes the victim, voids a saved ban, and lets Xan read.
4. Wait, and tell everyone who signed it.

We keep the fourth, and leave the choice to a senior. A hold with no removal waiting could be ended safely, but the two would only add a ban, so we did not build that.
[Feeding the log](drip-feed.md) with help from other staff is the same case: at any moment the gap is a past that has yet to come.

**An attempt that failed.** That argument assumes that an honest moderator may sign above a past that no relay has. So we had every rotator but the owner publish again all that others had signed
since her own last rotation or the owner's last pack. A denied past would then be her fault alone, and the rules for one signer would apply. That ended the hold of the two, and passed the tests of hidden pasts as they were.

But a hider chooses how large that past is, and the copies came to 6.6 MB in one of those tests. With 200 small events, on relays that take one a second, the rotation was saved long before its copies.
Its signer went offline, the owner's steward rotated past it, and a member sent under a key that the banned account held. If the rotation waited for the copies instead, that lockout would take 200 s, and longer at the hider's will.
A rotation could say in a new format whether its copies are complete, but the two would say that theirs are not. So we undid it: a hold that a senior ends with one command is better than a leak.
`hostile::hidden_pasts::a_ban_above_a_hidden_past_is_prompt` fails with that change.

**Tests.** `security/withheld_parent`, and in `hostile::obstruction` `a_seniors_steward` and `it_demotes_whoever`, and `hostile::crafty_staff::a_withheld_parent_below`. `hostile::obstruction::two_of_the_staff_together` shows what is left.

**Cost.** A steward now demotes unasked. If five relays lie or are out of a senior's reach, and the rest show a rotation without its ban, that steward gives the banned account a new key until the ban reaches it.

**Later.** An [independent review](../bugs-said-to-have-no-fix.md) found that the second choice is safe, so a senior's steward could end the hold.
It is safe only if the steward sees every waiting removal, and can judge its signer's rank. Two of the staff can deny her both. A ban between two hidden pasts is not found at all, and a moderator who hides an equal's grant
would have the steward sign a ban that she could not. `hostile::hidden_pasts::a_ban_between_two_hidden_pasts` and `a_moderator_cannot_ban_an_equal` guard those cases, and the hold stays.
