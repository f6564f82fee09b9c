# A second attack on restores, disks, searches and names

An independent review read the fixes for restored homes, slow disks, deletions, names, queued work and slow relays, and tried them on real processes, in a browser and on the virtual clock.

## What broke

| What happened | Where it stands |
| --- | --- |
| A search told the relays which posts it had found | [Fixed](bugs/deleted-text-still-shown.md) |
| Junk on one relay kept a search from checking its results | [Fixed](bugs/one-relay-spoils-searches.md) |
| A lockdown that arrived late hid saved posts from everyone | [Fixed](bugs/late-restriction-hides-saved-posts.md) |
| A ban by name hit the innocent once the impostor's post was hidden | [Fixed](bugs/namesake-on-a-hidden-post.md) |
| On a stalled disk a ban left raiders out, and on a full one an undo was refused | [Fixed](bugs/stalled-disk-misleads-staff.md) |
| Under a small quorum, one queued message held every send for 15 s | [Fixed](bugs/queued-work-waits-for-a-majority.md) |
| A tab said that a running app had stopped | [Fixed](bugs/tab-says-the-app-has-stopped.md) |
| With 29 empty channels and one late relay, a name was refused because there was "too much to read" | It is still refused, but the reason is now true |
| One liar that drips junk holds a page for 31 s | [Open](bugs/liar-drips-a-page.md) |

A rogue admin who gave one channel another's name had that name [refused for good](bugs/undone-rename-spoils-a-name.md) on every member's command line, even after `undo`.
That is fixed, except where a private channel had the name.

On a full disk, an app reported a cancellation that it could not store as an error. But its list then lacked that work, which was done after a kill. That is [fixed](bugs/full-disk-hides-uncancelled-work.md) too.

## What held

- Homes from two earlier versions, with a message, a deletion, a ban and a timeout queued, were upgraded and renamed. The timeout was cancelled, and all the rest was done.
- An app cancelled 300 messages while 20 commands on its home queued one each, and was then killed. The 20 arrived, and none of the 300.
- Forty commands were killed at random moments while they cancelled work. The home was never taken for a copy, and the other work was done.
- A relay that never ends its list of withdrawals, or drips forgeries into it, delays a ban by 2 s.
- Beside two relays that were silent or late, or that sent endless answers, false ids, junk or reordered frames, `read` and `search` exited with 0, in at most 10 s.
- An honest ban was not taken for a backdated one after a silent outage, or on a device whose clock was an hour fast.
- On a full disk an app still banned and sent.
