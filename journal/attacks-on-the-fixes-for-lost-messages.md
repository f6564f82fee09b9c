# Attacks on the fixes for lost messages

An independent review tried to lose a saved message, or to get a read that calls itself whole without one, after the fixes to moves, refills, reads and the relay's disk.
It read each fix for its weakest assumption, and then played that on the virtual clock of `crates/lab/tests/hostile`. It wrote none of the fixes that it attacked. It did write
those marked *own* below, and nobody has attacked them since.

## What broke

| Fix under attack | Attack | Now |
| --- | --- | --- |
| Comparing relays | One liar ends each page after a second, so nothing is copied (`liar-slows-a-refill`) | Fixed |
| Comparing relays | No fault but a restored relay: a member took 3,000 newer messages for junk (`member-refill-crawls`) | Fixed |
| Comparing relays | 600 KB of junk stops a member's refill of a restored relay (`junk-stops-a-members-refill`) | See [the bug](bugs/junk-stops-a-members-refill.md) |
| Marks | A stranger publishes a wiped relay's marks and newest messages again (`replayed-marks`) | Partly fixed |
| Receipts for a move | The chat is copied before the copier has heard of a rotation that only the former relays hold (`move-outruns-the-log`) | Fixed |
| Receipts for a move | A member of a private channel signs one without copying (`false-receipt`) | Open |
| Moves and refills | Chat under a rotation whose past is lost (`copy-skips-unplaced-rotations`) | Fixed. For refills, *own* |
| Moves and refills | The keys of a rotator whose appointment is void (`copy-skips-void-appointees`) | Fixed, *own* |
| Moves and refills | Chat under the first of 41 void rotations (`copy-skips-many-void-epochs`) | Fixed, *own* |
| A follower's marks | She runs once while the former relays are down (`follower-passes-former-relays`) | Fixed, *own* |
| Finding void rotations | The rotator's own grant is void, and lies under 30 later events (`void-grant-hides-a-rotation`) | Fixed |
| Mending a torn commit | A few damaged bytes in the framing of an earlier commit (`damaged-journal-is-cut-off`) | Fixed, *own* |

The tests are `hostile::whole_copies`, `hostile::whole_moves`, `hostile::whole_pages::a_void_rotation_by_an_appointee` and `damage_to_the_framing` in the relay.

Four of these have one cause. A reader and a copier each worked out for themselves which keys and addresses a scope has, and each fix to reading left the copier behind.
Whoever teaches readers a new place to look should add a test that moves the relays afterwards.

## What held

Only the two that name a test were kept.

**Refills**

- A member without history refills first, and one with it second (`hostile::whole_copies::a_member_without_history`). The same with a member whom a void ban had left out.
- Chat under a void rotation, with 30 events of its signer before or after it, while every relay is wiped in turn. The owner or a plain member refilled.
- A message that only three of eight relays took, under 1,200 later ones, while all are restored in turn.
- 60 random runs of twelve wipes or restores each, with dropped events, rotations, a private channel and refills that are cut short. A smaller form is `hostile::whole_copies::relays_that_are_wiped`.

**Moves**

- 75 random moves from three relays to three others, of either kind. The owner and the members were killed, up to two relays were down, some dropped events, lines were slow, and members
  sent and rotated throughout. Once nothing was owed the old relays were switched off. A new device read every saved message, and a follower who restarted had been shown every one of another member's.
  In many runs the move ended only after the faults had stopped.
- Chat under one void rotation, moved from the owner's old device and from a new one.
- After the fix, a rescue whose lost relays come back with a rotation that nobody else holds: in a private channel that a plain member copies, and by an admin who has been demoted since.
- A read of a private channel that is not copied yet, with the former relays down and a new message on the listed ones. It says that it is incomplete.

**Reads**

- A private channel's rotation that races its signer's demotion, or her removal from the channel.

**The relay's disk**

- The handling of a failed sync, of refused events and of renumbering after a crash was only read, and nothing was found. Its stories passed.

## Not tried

Real processes were used only to run the existing stories and `e2e::relays`. No attack used a wrong clock, the app, or more than eight relays.
