# A rotation with no parent held everyone's messages

**How it showed.** With two relays down, one such rotation by a moderator held a member's messages for as long as we watched, although the owner's app was online.

**Cause.** The rotation may follow a ban, so members wait until seven relays have denied its past. Six cannot.

**Fix.** A steward that outranks the signer rotates past it after 10 s, if a majority of the relays denies that past and nobody else [can be hiding it](bug-hidden-past.md). A senior's later rotation has always ended the wait. A signer who keeps doing it, or who dates the rotation ahead, is demoted at the third time in ten minutes. With at most three relays lying, down or slow, a saved past would have turned up.

**What we rejected.** Members could send once all the relays in reach deny the past. That gives up the lockout against three liars and a partition for everyone, and fails the plots `rotation_planted_*`. A rotation could name whom it removed, so that a steward rotates without them. But it would have to name everyone since a reader's last epoch, which has no bound, and a liar could lock members out with no ban in the log.

**What is left.** The hold lasts while no senior's steward is online. It also lasts, until a senior demotes the signer by hand, if a second present or former member of staff signs the event below the rotation. A client sees exactly the same events when that second one is hiding the past of an honest ban. So any rule that sends in one case leaks in the other.

One signer can also put the missing parent below a long chain that takes a round trip for each event, and the steward acts only once its search has failed. An honest chain looks the same after [another's long branch](bug-returner.md), so a time limit would rotate past honest bans. An idea, not tried: list all that the signer has published at the control address first, which would bring an honest chain in bulk.

**Tests.** `security/withheld_parent`, and in `hostile::obstruction` `a_seniors_steward` and `it_demotes_whoever`. `two_of_the_staff_together` and `hostile::crafty_staff::a_withheld_parent_below` show what is left.

**Cost.** A steward now demotes unasked. If five relays lie or are out of a senior's reach, and the rest show a rotation without its ban, that steward gives the banned account a new key until the ban reaches it.
