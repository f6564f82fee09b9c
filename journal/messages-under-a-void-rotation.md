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

The mark goes when the keys arrive, or when a later rotation links to the void one. It is not set at all for a rotation
that [no member has attested to](bugs/made-up-rotation-marks-pages.md). What remains: a sender who is kept from seeing the next rotation for
more than ten minutes can still send where a page does not warn of it.

## The member whom a void ban left out

If the moderator had banned someone, the rotation left them out. The ban is void too, so they are a member, and they never get what was
said under that epoch (the plot `void_ban`). A steward could hand them the key. We decided that none may. Our first argument claimed that no
design could do that and keep secrecy. Checked again, it claimed too much, so here is what holds and what does not.

    a moderator bans X ── rotates to E ── somebody sends M under E, and goes offline for good
    a senior demotes the moderator, having seen none of that

The plot asks that X can read M. Nothing else can bring that about than giving X the key of E, or having another member copy M, which gives
X the same text. The promise is that no removed member can decrypt anything sent under an epoch created after their removal. It can be read in two ways.

**Removed as the epoch's maker saw it.** This is what the sender knew: their client showed X as banned, and E as the key that shut X out.
The black box checks this reading. Under it, X reading M *is* the violation, so no design can satisfy both that check and the plot.

**Removed as the maker saw it, and in the end too.** The lab checks this reading. It would allow the key to be given once the ban is
void for good. Under our rules it never is, and a key cannot be taken back. One more event, which relays may delay for as long as they like, makes the ban count:

| The senior is | The delayed event |
| --- | --- |
| An admin | The owner's demotion of that admin, made without seeing theirs |
| The owner, as in the plot | A rotation from the owner's other device, which had seen the ban and not the demotion (rule 3). `a_ban_that_the_owner_has_voided_can_still_come_to_count` plays it |

Until it arrives, every client holds the same events as in the history without it. So whatever gives X the key after a finite wait in one
history does so in the other, and breaks the promise there.

### The design that we had overlooked

We had written that making a verdict final needs someone whom everybody waits for. That is wrong, because only X would have to wait. Add a
rule that an owner's rotation which has seen a ban as void makes it void for good, whatever was signed concurrently. Stewards could then deliver the
key of E. That would pass the plot and keep the second reading. We have not built it:

- It breaks the first reading by construction, so the black box's check of secrecy would have to be loosened.
- It takes away what rule 3 gives, that a ban is final once the owner has rotated after it. An owner's steward on a server could
  confirm a ban and report the account as locked out, and the owner's laptop, cut off for a moment, could then undo it.
- Senders could no longer rely on any ban that the owner had not signed. They would see X as banned, speak freely, and have X read it later.

The harms are not equal. A member who misses some messages can ask their authors, but nobody can take back what a banned account has read.

So only a message's author may say it again, as their client does if it is online. X is told that something is missing:
the messages are counted as locked, or the page is marked as above.
