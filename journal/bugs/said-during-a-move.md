# Messages that were saved during a move were left behind

**How it showed.** A member on a slow line talked on while the owner changed the relays. Of 78 messages that were called saved, 5 were only on the dropped relays.

**The cause.** A sender counted any acknowledgement from the relays that it knew, however long ago it had last seen that they were still listed. So there was no
time after which an old relay could be copied for the last time. The first fix waited 16 s before the copy. That was a guess: a sender can wait 40 s for an
acknowledgement, and the old relays stayed listed, and went on saving messages, during the whole copy.

**The fix.** An acknowledgement counts only if that relay has answered a sync within the last 8 s, which is the time that sending already allows, and no list that the sender holds drops it. So 8 s
after a former relay has stored the list, it holds every message that it will ever have saved. The last copy begins then. Staff actions are held to the same rule. A sender also no longer keeps
acknowledgements across a change of the list, where an old relay's could pass for a new one's.

**Tests.** `hostile::moves::what_is_said_during_a_change_of_relays_is_not_left_behind`, the two tests `an_acknowledgement_that_may_have_come_after_the_last_copy_`,
and the story `delivery/said_during_a_move`.

**The cost.** A move takes at least 8 s, and lists the history twice. A relay that acknowledges but does not answer syncs no longer counts toward saving a message. To avoid the 8 s,
every send would need a further round trip.
