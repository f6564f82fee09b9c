# Messages sent under a rotation that turns out void

A moderator rotates while a senior demotes them. Members on the moderator's side of a partition send under the new epoch, and when the
partition heals the rotation is void. A sender who is still online seals the last minute's messages again. One who has gone leaves them
under the void epoch, and that raised two questions.

## A reader who cannot open the rotation

If the rotation moved the channels, a reader without its key does not know where to look. History then came back without those
messages and called itself complete. That happened while no relay in reach served the rotation's keys, or once eight newer void
rotations existed, since a client tries only eight.

The address is encrypted, so a reader cannot tell whether it moved. Nor can it tell an honest rotation with missing keys from one that a
former moderator made up and backdated, and they can make those at any time.

| Option | Why not |
| --- | --- |
| Try every void rotation | Former staff decide how much each member downloads, and keys that are out of reach still give a silent hole |
| Mark every page while any is unopened | One made-up rotation marks every page of every channel for ever |
| Mark the time around the rotation's own date | Its signer chooses that date, and can sign one for every hour to come |

We mark only the time in which it can have been current. That ends with the first counting rotation that follows the end of the
signer's term, since whoever adopts that one knows what is void. It begins at the rotation's date, but no earlier than the signer's
grant and no later than the ending. Ten minutes are added on each side for clocks and late publishing. That figure is a judgement and was not measured.

The mark goes when the keys arrive, or when a later rotation links to the void one. What remains: a former moderator can mark the pages
from their own term for good, and so any read that goes back that far. And a sender who is kept from seeing the next rotation for
more than ten minutes can still send where a page does not warn of it.

## The member whom a void ban left out

If the moderator had banned someone, the rotation left them out. The ban is void too, so they are a member, and they never get what was
said under that epoch (the plot `void_ban`). A steward could hand them the key. We decided that none may, because **void is not final**
and a key cannot be taken back. Take two histories:

    first:    a moderator bans X ── rotates to E ── somebody sends M under E
              an admin demotes the moderator, having seen none of that

    second:   the same, and the owner demotes that admin, having seen none of it. The relays delay this event.

In the first, X is a member and we would like X to read M. In the second, the admin's demotion is void, the ban counts, and E is an epoch
created after X's removal, so X must never read M. Until the delayed event arrives, every client that is online holds exactly the same
events in both, and relays may delay it for as long as they like. Whatever gives X the key after a finite wait in the first history
does so in the second too, and breaks the promise that no removed member can decrypt anything sent under an epoch created after their
removal. Having another member copy M into the current epoch gives X the same text, so it is no way round.

The argument needs only that a demotion voids what its target did concurrently, and that the demoter can be demoted in the same
way. A design without the first would let demoted staff ban people for ever by backdating. A design with a moment at which verdicts become final
needs someone whom everybody waits for, and there is no server. Even the owner's demotion is not final under our rules: a rotation from
the owner's other device that had seen the ban, and not the demotion, makes the ban count again (rule 3).

So the promise wins. Only a message's author may say it again, as their client does if it is online. X is told that something is missing:
the messages are counted as locked, or the page is marked as above.
