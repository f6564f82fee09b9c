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

## Wrong guesses

- **The fold's pages were the cost.** They were a twentieth of it. The rest was above the fold, and hidden because the ageing test had no former staff and did not restart anyone.
- **A test at two ages needs only a factor of ten.** A start looks at 30 days of decisions and 400 keys. Below that, these windows look like growth.
- **Half an hour at rest grew with all spans.** It grew until a spot check filled one filter of 256 keys, and with the former staff.
