# A move left behind a channel whose making was void

**How it showed.** An independent review played it. An admin makes a channel and a member speaks there. A demotion that raced this then voids the channel, and the owner changes the relays and retires the old ones.
When she issues the channel again from the audit log, it is empty, and the read calls itself whole. Without the move, the message is there.

**Cause.** Copies went by the channels that count. But like [a deleted one](move-drops-deleted-channels.md), a void one can come back.

**Fix.** Moves, refills and comparisons also cover channels whose making is void only because a term had ended. Nobody is a member of such a private channel, so a move owes it until it is issued again.

**Tests.** `hostile::whole_moves::a_channel_that_is_void` and `so_is_a_private_one_that_is_void`.

**Cost.** A former admin can make such channels up by backdating. A made-up private one makes a move need `--anyway`, as an empty one that she made while in office already did.

**The 33rd channel.** At first only 32 such channels were copied, so that she could not slow every comparison, and the rest were dropped in silence.
Lifting that limit while there are former relays was tried and undone. It kept the message in the 101st such channel. But an independent review then had a banned admin make up 8,000 of them, and with 300 ms of lag the move stayed unfinished
on all four tries, where it had taken 22 s. Any finite limit is one that she can fill.

So a limit stays, and passing it is no longer silent. A move copies 512, which is one more filter for each address secret. With more, the community stays owed, and the owner is told to issue again those that matter. They then count, and are copied.
Copying another 32 on each run was considered and not built: 8,000 would take 250 runs and a stored cursor. The tests are `so_is_the_last_of_many_void` and `more_void_channels_than_a_move_copies`.

**A copier who never had the void event.** A restart forgets it once it is no longer among the former staff's newest. When that was played, the message was lost. Stewards now cite it, as they do a void rotation and within the same bounds.
They take only an event that makes one channel, as the real program's do, so that made-up ones do not enter everyone's log by the thousand. The test is `so_is_one_that_the_owners_next_device`.

**One that no steward saw.** If its making reached the relays only after a pack had covered its place, the owner copied that event without reading it, and left its chat. Staff now take such an event from any comparison of the log, and a move that meets one copies again.
The test is `so_is_one_that_no_steward_saw`. Three simpler stagings did not show it, since catching up brings every loose event.

**One whose past is void and unseen too.** With 3 or 25 earlier events by the same admin, nothing was lost, since a waiting event's parents are fetched. It was lost if she had appointed its maker, for a copy asked only for the events of known staff.
Staff take void grants from a comparison as well, and a move that meets one copies again. The tests are `so_is_one_whose_own_past` and `so_is_one_whose_makers_appointment_is`.
