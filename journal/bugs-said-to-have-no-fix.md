# Eight bugs that were said to have no fix

**The problem.** Each of these had an argument that no client could do better, written by whoever had failed to fix it. A model that wrote none of the product
then tried to break each argument, from the journal, the source and the tests. A bug moved to the [threat model](../docs/security/threat-model.md#what-no-client-can-tell-apart) only if that failed.

Every argument names two runs that a client cannot tell apart. So there were three questions. Are the runs really the same? Could an honest party do something that makes them differ?
Is there one action that is right in both? The four gaps were all in the last two. The fixes below are reasoned, and none was built for this review.

| Bug | Verdict | Where it is now |
| --- | --- | --- |
| [`slow-holders`](bugs/slow-holders.md) | Holds | Threat model |
| [`restored-home-runs-withdrawn-work`](bugs/restored-home-runs-withdrawn-work.md) | Holds | Threat model |
| [`made-up-ban-closes-an-invite`](bugs/made-up-ban-closes-an-invite.md) | Holds, for a stronger reason | Threat model |
| [`older-program-unmarked`](bugs/older-program-unmarked.md) | Holds | Threat model |
| [`replayed-relay-vouches`](bugs/replayed-relay-vouches.md) | Holds for stock relays. Fails for a new device on ours | Split |
| [`unconfirmed-lockdown-shows-posts`](bugs/unconfirmed-lockdown-shows-posts.md) | Holds for a reader who has no merge. Fails while a steward is online | Split |
| [`withheld-parent`](bugs/withheld-parent.md) | Fails while a senior's steward is online | Known issue |
| [`false-attestation-marks-pages`](bugs/false-attestation-marks-pages.md) | Fails, given a new format | Known issue |

## Those that hold

**`slow-holders`.** Let a rotation be saved at S relays, and a sender wait for Q. They share an honest relay only if S + Q − 8 > 3. Both must finish with three relays down, so S + Q is at most 10.

| Tried | Why not |
| --- | --- |
| S = Q = 6 | Safe, but three relays that are down stop all chat |
| Send only with a fresh signed statement that the key is current | Staff may be the ones removed, so only the owner could sign it. Chat would stop whenever she is offline |
| Have relays pass rotations to each other | Those links can be as slow, and stock relays do not do it |

**`restored-home-runs-withdrawn-work`.** A cancellation made offline changes only the disk, and the rollback undoes all of that.

| Tried | Why not |
| --- | --- |
| A counter outside the home | A snapshot of the machine has it too |
| A hardware counter | Browsers and many machines have none, and a virtual one is rolled back with its machine |
| Refuse to cancel while offline | The work is then done in both runs, and offline is when people cancel |
| Let queued work expire, or ask before doing it | That gives up "waits out any outage" for everyone |

**`made-up-ban-closes-an-invite`.** The entry left one fix open: an admission that carries the invite's signature. That no longer helps, since a ban now closes
[every earlier invite with a limit](safe-defaults-for-invites.md). A moderator can join by her own invite under a second identity, with the real program, and ban that. Every byte is then what a real raider would leave.
To reopen invites when a ban's signer is removed lets real raiders back. Staff can reopen one with a single edit.

**`older-program-unmarked`.** Without the key, a real message and random bytes look alike, and programs that are already out there cannot be made to attest.
The entry says that to mark both leaves no remedy. That is too quick: the owner could dismiss a doubt by a command of its own, apart from a purge. But she would know no more than the reader,
and after it the read lacks the same message with no mark. So any rule either lets former staff mark pages for good, or has this outcome.

## Those that hold in part

**`replayed-relay-vouches`.** On a stock relay, each device could leave an event that only it can find, and distrust a relay that has lost it. But anyone can list a stock relay, so a stranger replays that too,
and a backup has it anyway. A relay that is given all its old events *is* the relay that was down. The same goes for our relay restored from a backup, for a device that saw nothing newer there.

The entry also says that a new device cannot tell on our relays. It could: a wiped store has a new name, for which nobody can replay a voucher. The client just trusts the first store that it sees (`Store::First`). There are two fixes.

- The owner vouches for the founding stores too, and a device wants a voucher from any store that is new to it. That costs one query to each relay, once. Older communities need a sign that their vouchers are out.
- The relay says when its store was made, and a device wants a voucher if that was after the relay was listed.

`hostile::witnesses::a_device_that_knew_no_store_…` shows the bug.

**`unconfirmed-lockdown-shows-posts`.** A reader who has no merge does hold the same events in both runs. An author cannot prove that she had *not* seen the lockdown, and relays' dates are not to be trusted.
So promise 64 claimed too much, and is corrected.

But the test did not play that case. In it the owner's steward is online and holds the saved lockdown, and signs nothing: only a restriction's signer confirms it.
The lockdown stays unconfirmed until the log forks or 128 events make a pack. Any staff's merge will do, as `hostile::restrictions::with_no_staff_online_…` shows.
The fix is for a steward to sign one once a majority of the relays shows a restriction that has none.

## Those that fail

**`withheld-parent`.** The runs are the same, but one action is right in both. The entry rejects leaving Xan out of a new key, since that "removes a member with no ban that counts".
Yet the waiting ban has the good signature of a sitting moderator who outranks him. She could have banned him openly, so to honour it gives her nothing.

A saved removal is on a majority of the relays, so it turns up, placed or waiting. What stays hidden was never saved. So once a majority has denied the past, a senior's steward can reissue the waiting
removals that their signers had the rank for, and rotate. If the ban was real, Xan is locked out. If it was made up, he is banned in the log like any victim of a rogue, and can be pardoned. Either way the hold ends.
The existing test has no removal waiting at all, and the entry admits that this case can be ended safely.

It needs care in two places: a flood must not push a waiting removal out of memory, and `undo` of the moderator should cover what was reissued for her. With no senior online the argument holds.

**`false-attestation-marks-pages`.** Today's bytes are the same in both runs, but an honest attester has the epoch's secret, and could make them differ. The earlier design rejected putting the key in the attestation,
since the removed could open whatever all members can. It can be sealed to the owner alone. A rotation commits to its key, so she can tell at once. If the key is right she hands it out, which also brings back the
messages that today are only marked as missing. If not, she signs a refutation, and the mark ends with no purge. A private channel would need one of its own staff in her place.

That takes a new format, and about 80 more bytes in each attestation. Until she is online the page must stay marked, and for that time the argument holds.
