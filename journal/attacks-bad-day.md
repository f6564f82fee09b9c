# A moderator's bad day

An independent review, by someone who had not written the earlier fixes for wrong answers, used the command line, the local API and the app in Chromium as a moderator would:
offline, killed, restored, with a wrong clock, with a full or damaged disk, on two devices and in two communities. It also read the code of all three.
The reviewer then wrote the fixes below, so those have not had a review of their own here.

## What broke

| What the moderator was told, or what happened | Bug |
| --- | --- |
| With one `state.db` emptied or missing, a message went to the other community | [Fixed](bugs/emptied-database-sends-elsewhere.md) |
| The page left out a damaged community, and a bot was told that there was none | [Fixed](bugs/app-hides-a-damaged-community.md) |
| A dialog for a ban stayed open over another community | [Fixed](bugs/dialog-changes-community.md) |
| A kick of a key from another community was reported as a lockout | [Fixed](bugs/foreign-key-is-reported-removed.md) |
| Offline, an undo that did nothing was reported as saved, and nobody was said to be waiting for approval | [Fixed](bugs/offline-undo-is-called-done.md) |
| Offline, the raid page chose by an unchecked clock | [Fixed](bugs/raid-page-trusts-the-clock.md) |
| Search results on the screen kept deleted text | [Fixed](bugs/open-search-keeps-deleted-text.md) |
| `forget` dropped a queued leave | [Fixed](bugs/forget-drops-a-queued-leave.md) |
| On a full disk, a message that was reported as refused was sent after a kill | [Fixed](bugs/full-disk-hides-uncancelled-message.md) |

## What held

Each was played once, and was not kept as a story. Every story in `blackbox/stories/app` and `disk` was played too, and ended as listed.

- Twenty-four bans and unbans were killed at random moments, with no steward. What had been called saved was saved, and a member saw the same banlist after the next command.
- A device with a clock three days slow queued an unban, a lockdown, a timeout, a ban and a message, while the same admin decided the first two otherwise on another device. Those two were set aside with the reason. The timeout ran for its hour from when it was signed.
- A copy of that home was restored. It did nothing again, and listed all five.
- An edit from a second device followed one by a clock a day fast. After a deletion, a search on two other devices found neither text, and a further edit was refused.
- With the app suspended, a ban on the same home was saved.
- A truncated `messages.db` or `state.db`, and a damaged profile, gave errors that name the file and the way out. The other community could be read.
- Acting on a senior or on oneself, leaving as the owner, and making an invite or changing relays offline were refused with true reasons.
- A relay and a home from 8d005a7 were upgraded, and served what they had. A follower carried on across a wipe of its only relay, and ended with the reason when its channel was deleted.
- A mirror of a relay that does not allow one ended, and said why. A mirror that is allowed was not tried.

## Seen, and left

- `unban` of a member who is not banned, and `channel remove` of one who is not in the channel, exit with 0. What they report is true afterwards.
- A community that is made in the app does not become the command line's default. The document now says so.
