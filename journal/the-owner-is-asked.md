# The owner is asked

**The problem.** Once most relays had lost their data, any device of the owner's went on from its own log, and vouched for the relays. If it had missed a ban, everyone then sent under a key that the banned held
(`stale-owner-vouches`). The device cannot know whether it is behind. It does know that it cannot know.

**The decision.** It goes on only if the relays that it cannot account for are no majority (`net/last_word.rs`). Otherwise it holds like a member's, until `moot relays go-on`, the call `goOn` or the app's button.

| A relay is accounted for if | Why |
| --- | --- |
| It is a witness, or its dated store is trusted | It has lost nothing that the device lacks |
| The device was running, had read it, lost it and met it again within 30 s | It watched the loss. So a steward gets over a scripted restore unattended |
| The device signed the list that brought it, or a rescue | Founding and moving use the same last word, on relays that are merely new |
| The owner has confirmed it | Stored by URL, and dropped once the relay is sound, so that it covers no later loss |

## Options

| Option | Verdict |
| --- | --- |
| Go on if the device was caught up 30 s before the stores began, [as proposed](bugs-said-to-have-no-fix-again.md#stale-owner-vouches) | It fails the bug's own test, where the laptop stops, and ban and wipe follow within seconds. A stopped device gets no slack |
| Go on if there are no other staff and no sign of another device | A device that was linked while this one was away leaves no sign |
| Go on over a plain copy, unless the device has events from after it | Written, and removed. A stale copy on a new machine is the usual disaster. A moved folder [keeps its name](notes-outside-the-folder.md) instead |
| Count any late timer as an absence | 250 ms of load would ask a watching steward. An absence is 5 s |

Two faults came from the wait itself. Refills and searches for vouchers failed meanwhile and backed off, so after her word some relays stayed empty for minutes, and the command ended before she had vouched. Both now start afresh.

**Price.** One command after most relays lose data while no device of hers watches, even if she made the last ban herself a second before. On stock relays the owner waits for their answers about the start of the log, as members do.
Members wait for her as before, so `replaced-relays-wait-for-the-owner` and `rewound-majority-stops-sends` stay: a member's word would be the same leak.

**Tests.** `hostile::going_on`, `lost_stores::an_owners_stale_device_…` and `e2e::operating::after_a_wipe_the_owner_is_asked_…`. In the other tests of `hostile` the owner confirms when she is asked, but only once some relay has lost data.
So a needless question still fails them.

**What is left.** A device that is cut off, misses a ban, and meets wiped relays, all within 30 s. And a wrong confirmation.

The first has no cure that leaves a steward unattended. A connection that is cut looks like a relay that is killed, and the new stores know nothing of the seconds between. A close frame proves nothing either, since a proxy sends one, and a relay can serve again before its wipe.
So the choice is between this leak and asking after every loss of most relays. `going_on::so_is_one_who_was_cut_off_for_only_a_moment` expects to fail.

## She is always asked

We took the other side of that choice, and the second row of the first table has gone. It was worse than a cut of 30 s: relays gather events before they push them, so a ban can be saved just before a kill and never reach a device whose line is sound.

| Option | Verdict |
| --- | --- |
| Go on if there are no other staff, and no event of the owner's that this device did not sign | A laptop beside her steward leaves no sign until its first ban, which can be the one that is missed. Commands write no record of their device |
| Have a new store tell, from its notes, where the last one ended | It proves something only for a relay that had been quiet, and stock relays and new machines have no notes |
| Have a new device wait 30 s before its first removal | A healthy community would wait |
| **Ask** | Chosen. It deletes `seen_until`, `WATCHED_LOSS` and the count of long absences |

**Price.** A steward no longer gets over the loss of most relays at once unattended, and so not over any loss of a community's only relay. Relays that are replaced in turn, and the loss of half, need no word, as before.
A relay that takes a new name by mistake (`healthy-store-is-renamed`) now holds a community that has no other, though the owner's app is open.
A script that wipes most relays close together must now give `moot relays go-on`. One run of the older check under load, seed 9421 with its `erasure` theme, held before and could not be played to its end for that reason.

**Tests.** `going_on::so_is_one_who_was_cut_off_for_only_a_moment` now holds. `an_owner_who_watched_the_loss_is_not_asked` asked for the opposite in a run that the device cannot tell from that one.
It now asks that she is asked, and that one word is enough.
