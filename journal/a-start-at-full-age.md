# A start at 200,000 events

**The problem.** The fold opened in 0.1 s, but `moot status` took 2.5 s of processor time and 230 MB. In a community of a twentieth of that age it took 0.14 s and 64 MB.

**The floor** is the young community's figure. A start needs the heads, the staff, the current keys and what is new.

All figures are of release builds without LTO, on a busy machine, with the past of `old-harbour`: 40,000 epochs and about 2,500 former staff. So they are processor time, not waits.

## Where the time went

| Share | What | Now |
| --- | --- | --- |
| 60% | For each former member of staff, all grants were searched for theirs | The fold lists each key's appointments |
| 24% | The lists of buried removals worked out every span since the founding | They begin at what was last checked, and their progress is stored |
| 20%, the owner | All her events, to plan copies of former staff's | Planned when a term ends, and stored |
| The rest | All renewals of the request key, and all pack marks | Read from the newest, as far as needed |
| 1.7 s, after any rotation | All rotations, to date the one whose key had not come yet | Only those since the last known key |

The shares are from profiles of different runs, and so exceed 100%. These changes were built together, so what each gains alone is known only as its share.

## Former staff

A former member of staff can have signed a rotation that is void, and under which others have talked. So each start listed all their rotations, with all their keys in the filter.

- A start now lists only those whose term ended within a week before the rotation that precedes what it reads. Someone who has seen neither the end of the term nor a rotation for a week is not waited for.
- History still wants all of them. The disk notes who was listed and had nothing, for 30 days. Those with anything void are listed by every run.
- A member's skims and spot checks of the log name only those who signed near their date. Comparisons that promise everything name all.

**Staff resume** from stored positions too. A position says that all below it is on the disk, whatever the member's rank, and a change of staff voids it.

## Names

The app's start and every `@` listed all members, and so opened 40,000 admissions.

| Option | |
| --- | --- |
| Store the app's roster | It changes with each verdict, so a stale one gives wrong answers. The command line gains nothing |
| Index names in the fold | The fold has no keys, and names are sealed |
| **A directory of admissions in `messages.db`** | An admission never changes. Whether it counts is asked of the fold, and what the directory lacks is read from there |

The app describes only the people on the screen, and lists all members when a page asks for them. The directory is built when a name is first looked up: 4.3 s and 305 MB at this age, once.

## A damaged page over a damaged row

No question to a fold can fail, so a lost page is made again from the stored log. If any row of that was damaged too, the program stopped.
Stopping only that community would take unwinding, which a browser's module lacks. But the sound pages hold the events as well, so the rows are now mended from those.

## A channel that was never read

With the above, `moot status` was fast, and the app's first send still took 3.6 to 4.4 s and 280 MB. Only measuring through the app showed it.
A look for unread posts derived the write keys of all epochs since the oldest read mark before it asked anything, and a founding member's marks are three years old. It now derives those of one address as it asks about it: 0.8 s and 77 MB.

## The figures

The line has 100 ms and 9 Mbit/s, and one relay stands behind all eight addresses. The machine's load was 40 to 260 on 32 cores, so waits are upper bounds. Each range is of two to five runs.
a0c9632e cannot send in the old past's format. It ran earlier, not in turns, on a past of 100,000 bans and 2,000 epochs, which is easier for it.

| | a0c9632e | Young | Old | Goal | Floor |
| --- | --- | --- | --- | --- | --- |
| `moot status`, processor and memory | 1.8 to 2.1 s, 198 MB | 0.07 s, 54 MB | 0.10 s, 62 MB | As young | 23 MB, without a community |
| The same for the owner | 2.0 to 2.3 s, 225 MB | 0.13 s, 60 MB | 0.28 s, 76 MB | | |
| `moot app`, until the channels show | 3.9 to 8.5 s | 0.13 to 0.27 s | 0.14 to 0.22 s | 0.5 s | |
| Until a message is saved | 5.3 to 7.2 s | 0.77 to 0.88 s | 0.79 to 0.84 s | 1 s | 0.5 s, in five round trips |
| The same after a rotation | 6.3 to 9.7 s | 0.89 to 0.93 s | 0.92 to 0.96 s | | |
| Bytes until then, both ways | 390 to 470 KB | 65 to 117 KB | 73 to 225 KB | 30 KB, **missed** | 24 KB in the simulator |
| `moot send` | 5.2 to 6.0 s | 0.8 s | 1.2 to 1.5 s | | 0.5 s |
| A rotation in the app, beyond a rest | 170 to 230 ms | In the noise of 10 ms | Not told apart from a rest | 1 ms, **not shown** | 0.2 ms |
| Chromium, until stored messages show | Not run | 2.0 to 2.2 s | 2.1 to 2.8 s | 0.5 s, **missed** | |
| Until a message is saved | Not run | 2.6 to 3.0 s | 3.0 to 4.9 s | 1 s, **missed** | 0.5 s |
| Its worker's processor time | | 0.9 to 1.0 s | 1.0 to 1.3 s | | |
| Saved, with a quarter of the processor | | 11 to 15 s | 12 to 15 s | | |
| Sockets of ten communities | 80 | 8, or 80 apart | | 8 | 8 |

The browser no longer depends on age, but a second of its worker's time does not either, and is not traced. The app's bytes include the relays' documents, and looks that had begun by then.
An opening after a day, and a rest at three messages a second, were not measured.

At the old age most commands take a member 0.1 to 0.3 s of processor time, and the owner 0.3 to 0.6 s. These take longer:

| | Processor, memory | Why |
| --- | --- | --- |
| The first start of a new release | 7 s, 535 MB | It folds the whole log again |
| `log --since`, `log --void` | 2.8 s, 255 MB | They go through the log |
| `members`, and with `--joined-after` | 1.0 and 1.5 s, 190 MB | 40,000 names |
| `ban`, `kick`, `rotate`, `demote` | 1.0 to 1.4 s, 110 MB | The forest is loaded. It is the same when young |

## A trial: resuming the keys

Resuming the stream of key pieces at the stored position made an opening after a rotation take 7 round trips, where it took 9. It did not land, since anyone can write there.
[Asking for the newest two pieces](a-return-in-few-round-trips.md) has made it 6.

## What still grows

- **A look at channels that were never read** names all their addresses. With 1,200 of them, mostly empty, a founding member's new device sent 22 MB in a minute before it fell quiet.
- A page names every address that its channel has had. A device's first page lists all former staff.
- Staff decode all earlier request keys and listen to up to 900 former staff. A steward's spot checks name them all.
- With a void rotation, `stranded_epochs` and `keepers::kept` go through all rotations.

## Wrong guesses

- **The fold's pages were the cost.** They were a twentieth of it. The rest was above the fold, and hidden because the ageing test had no former staff and did not restart anyone.
- **A test at two ages needs only a factor of ten.** A start looks at 30 days of decisions and 400 keys. Below that, these windows look like growth.
- **Half an hour at rest grew with all spans.** It grew until a spot check filled one filter of 256 keys, and with the former staff.
