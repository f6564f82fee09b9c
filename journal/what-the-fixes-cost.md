# What the fixes cost

Independent reviews of commit 8d005a7 found [many bugs](bugs/README.md). Where a fix for a loss or a wrong answer cost speed or availability, or changed a format, the fix was kept.
This page gathers the costs that someone who uses or hosts Folkmoot would notice. Each link leads to the bug, and the file of each fixed bug gives its own cost, however small. The [glossary](../docs/glossary.md) explains the words.

## Formats and protocol

**Upgrade every member and relay, and do not go back.** The new program reads old homes and old relay data. An older program refuses a home that the new one has used.

| What changed | What it means |
| --- | --- |
| A home's `state.db` and `messages.db` have [new](bugs/partial-restore-is-not-noticed.md) [formats](bugs/deleted-text-still-shown.md) and new kinds of record | They are upgraded when they are opened |
| Invites and addresses have [another checksum](bugs/older-program-unmarked.md) | An older program calls a new link damaged, and must be upgraded to use it. Old links still work |
| The list of relays can name [relays that are being left](bugs/move-loses-private-channels.md), and there are receipts and [loans](bugs/false-receipt.md) | Older clients read none of them, so all must be upgraded before a change of relays |
| There are new payloads for [marks](bugs/old-relay-never-catches-up.md), [attestations](bugs/made-up-rotation-marks-pages.md) and [withdrawals](bugs/withdrawals-are-not-copied.md) | Older clients never ask for them, and write none. What those say is [less well protected](bugs/older-program-unmarked.md) |
| [Removals](bugs/uncited-at-start.md), and [edits and deletions](bugs/deleted-text-still-shown.md), have addresses of their own | Relays can tell them from other events |
| The feeds extension allows [one more address](bugs/last-mention-misses-a-deletion.md), [names a relay's store](bugs/replayed-relay-vouches.md), and has [a new rule for urgent feeds](bugs/shut-out.md) | An older relay of ours is taken for wiped each time that it starts |
| A relay [indexes older data](bugs/upgrade.md) | Its first start after an upgrade reads the whole store |
| The [local API](../docs/reference/local-api.md) has new fields and a new reason for a held message | A bot should ignore what it does not know |

Some of these show others more than before. Whoever has had an invite can see [when a member first sent under a key](bugs/made-up-rotation-marks-pages.md), and on stock relays
[who sent in which channel](bugs/sitting-staff-delete-a-rotation.md), private ones included. After a change of relays the owner can see [when a private channel was written in](bugs/false-receipt.md).
The [threat model](../docs/security/threat-model.md#who-sees-what) has the whole list.

## Availability

These now wait, refuse, or say that they are unsure, where they used to go on and could be wrong.

| When | What happens |
| --- | --- |
| Five or more of eight relays have lost their disks or are out of reach | [Messages and staff actions wait](bugs/empty-relays-vote.md) for a refill, and [some for the owner](bugs/replayed-relay-vouches.md), unless every relay answers. [An outage during that refill](bugs/outage-during-a-refill.md) prolongs it, and so can [a change of all the relays](bugs/move-after-a-wipe.md) |
| A rotation's past is withheld | [Messages wait](bugs/withheld-parent.md) until a senior's steward, or a senior, deals with its signer. A steward may demote a junior unasked |
| A member of a private channel is banned | [Its messages wait](bugs/private-channel-reopened.md) until one of its staff is online |
| Relays are changed | It takes [a member of each private channel](bugs/move-loses-private-channels.md) and [an answer from every old relay](bugs/move-drops-unread-relays.md), or else `--anyway` |
| [Former](bugs/few-former-relays-hide-a-message.md) or [early](bugs/added-relays-hide-a-message.md) relays are silent, a relay [sends junk](bugs/minority-history.md), or staff [make up a rotation](bugs/false-attestation-marks-pages.md) | A read may say that it is incomplete, and exit with 4, though it lacks nothing |
| The first relays of a short list are down, or three are late when a member returns | A follower may [report](bugs/follower-leaves-the-first-relays.md) a [gap](bugs/follower-misses-a-deleted-rotation.md), though it lacks nothing |
| A reader has a lockdown or timeout, but not yet its confirmation | An altered client's post under it is [marked, and not hidden](bugs/unconfirmed-lockdown-shows-posts.md) |
| Someone who came by a limited invite is banned | [Newcomers by that invite need approval](bugs/invite-outlives-ban.md) |
| A name is shared, has [changed hands](bugs/channel-name-changes-hands.md) or [cannot be checked](bugs/namesake-on-an-unread-post.md), as in any large community | A staff command needs `name#1a2b3c4d` |
| The device is offline | An [undo](bugs/offline-undo-is-called-done.md) or a [ban by time of joining](bugs/raid-page-trusts-the-clock.md) cannot be queued |
| A home is copied, restored or moved to another disk | [Its queued work is given up](bugs/restored-home-runs-withdrawn-work.md), and listed |
| A relay's journal is damaged in the middle | [The relay refuses to start](bugs/damaged-journal-is-cut-off.md) until its operator acts |
| One IP address publishes very much, as a campus may | [It is limited](bugs/relay-stalls.md), and to [about 120 messages a second](bugs/feed-matching-stall.md) in a channel with 13,000 readers |

## Speed and traffic

[performance.md](runs/speed.md#the-present-transport) has the measurements at Tidewater's peak, before and after the fixes. Most of the rest were counted in round trips, and not timed.

| What | Cost |
| --- | --- |
| A start | A few more requests to each relay, for [lost disks](bugs/empty-relays-vote.md), [buried bans](bugs/uncited-at-start.md) and [former staff's rotations](bugs/void-rotation-forgotten.md). Starts had become two to three times as slow, and [most of that was won back](bugs/slower-starts.md) |
| A crowd that returns at once | [More processor time](bugs/crowd-adopts-late.md) for each member, so that some adopt a rotation late in the lab |
| The first message after two relays have restarted, while two or more hang | [Up to 10 s](bugs/slow-holders.md), once on each device |
| A read while a relay hangs | [4 to 8 s](bugs/page-leaves-two-slow-relays.md). Beside a late relay it is [up to 19 s in the app](bugs/late-pages-after-lies.md), and twice `--timeout` in a command |
| A read under junk | [Up to 16 MB and 15 s more](bugs/many-epochs.md) |
| [A search](bugs/deleted-text-still-shown.md), or [an edit or a reaction](bugs/edit-is-frozen-by-a-fast-clock.md) | One query of the relays first |
| A staff command that is given a name alone | [It reads the channels first](bugs/namesake-on-an-unread-post.md), which can take 15 s among hostile relays |
| A change of relays | [At least 8 s](bugs/said-during-a-move.md), and the history is listed twice |
| Joining without history | [A rotation](bugs/no-history.md), and up to 12 s more |
| Staying online | Clients [compare the relays](bugs/old-relay-never-catches-up.md) after each connection and every ten minutes, and may upload what one lacks |
| Stock relays | Each start of a steward [downloads all history from each](bugs/replayed-marks.md), at 128 KB a second. [Syncs ask more](bugs/stock-sync.md), and senders leave [one more envelope](bugs/sitting-staff-delete-a-rotation.md) in each channel every ten minutes. A return makes [two more requests](bugs/follower-misses-a-deleted-rotation.md), and a hostile burst of rotations [can hold sends](bugs/large-burst-holds-sends.md) on a slow line |
| Stock relays, under load | A dropped request is made again [up to 45 s later](bugs/heap-keeps-the-owners-line-full.md) while large events keep coming, and a burst of 64 rotations [is downloaded twice](bugs/long-burst-of-rotations.md) |
| The member's disk | Answers [wait for one sync](bugs/shown-state-rolls-back.md), so that nothing that was shown is lost in a crash |
| The relay's disk | Each start [rewrites up to about 128 MB](bugs/failed-sync.md) |
