# Attacks on the fixes on a device

An independent review read the fixes under "Losses and leaks" and "Wrong answers" in [the index of bugs](bugs/README.md), and played variants of their stories on real processes.
It used the command line and the app's local API, with a debug build of 95f0287. It did not use a browser, and did not try damaged files or followers.

## What broke

Each has a file in `journal/bugs` and a story in `blackbox/stories/disk`, whose control holds.

| Bug | What the fix assumed |
| --- | --- |
| `namesake-outside-the-list` | Both who have used a name are still in the list that the command chooses from |
| `channel-name-changes-hands` | Only the names of accounts change hands |
| `offline-clock-misleads-undo` | Only `kick` and `ban` choose accounts by the clock |
| `queued-removal-undoes-newer-decision` | A removal is always safe to sign late. That was [chosen](what-the-disk-cannot-say.md) against spammers, but it also overrules the owner |
| `queued-grant-of-a-deleted-role` | Only decisions about the account can overtake a grant |
| `partial-restore-is-not-noticed` | A restore replaces every file |
| `refused-ban-revokes-the-invite` | The two commands that make up such a ban fail together |
| `ban-hides-an-earlier-edit` | This one was [known](bugs/lockdown-hides-an-earlier-edit.md), and had no test |

## What held

Each of these was played once, and was not kept as a story.

- A name stayed ambiguous after the impostor had renamed, and had edited and deleted his post.
- Approving an applicant who had been banned meanwhile was refused.
- A second ban without `--purge` did not bring purged posts back, in `read` or in `search`.
- Undo restored a timeout and a removed message, and one admin could undo a former admin's ban and private channel. Restoring a lockdown did not hide what was said while it was off.
- A restored copy with a queued `leave` did not remove a member who had since joined again.
- A ban that was cancelled just before a kill, on a disk that takes 1 s to sync, stayed cancelled.
- On a full disk, the app answered a send and both kinds of cancellation with an error. After that error, though, `queuedWork` no longer listed the ban, and a restart signed it.
- A post that was queued by a clock a day fast or slow reached a follower and a later reader. With the fast clock, `read` put it after a later post.
