# Opening the site

**The question.** The web app took 3.0 to 4.9 s from opening until a message was saved, and the goal is 1 s, with stored messages shown in 0.5 s. Where does the time go?

**The answer.** Mostly to starting the client, and not to the network: the first socket opens after about 950 ms. Four parts were moved out of the way. **What that gained has not been measured,**
since the machine was too busy afterwards. The goals are probably not met, since at best about half a second has gone.

## The trace

`make bench-opening` opens the site again and sends at once. It runs Chromium 156 at phone size, on 9 Mbit/s with a round trip of 100 ms, in a community of 400. The page takes the times itself,
since the test driver's own round trips would be much of them. That may be why these are shorter than the earlier figures.

Before the changes, with a module of 18 MB built without LTO, on a shared machine: stored messages were shown in 1.1 to 1.4 s, and a message was saved in 1.6 to 1.8 s. With more load it was 1.7 to 2.1 and 2.1 to 2.5 s.

| Part | About, in ms | Now |
| --- | --- | --- |
| The page's script, before the worker was started | 290 | A script of 147 KB starts the worker, and the 859 KB of screens load meanwhile |
| Compiling the module | 180 | The browser's file system is opened meanwhile |
| Opening the disk, with a `VACUUM` that erases replaced keys | 230 | The erasing follows 2 s later. A start that is shorter leaves it to the next |
| Opening the account and the community | 300 | Unchanged |
| The first drawing | 150 | Unchanged |
| The first round of the member's devices, and its eight sockets | 110 | It waits for a second |
| Compiling 24,000 functions as each is first called, within the rows above | 400 | Unchanged |

## What did not help

- Chromium never wrote the module to its code cache in these runs, so every opening compiles the same functions again.
- Hints that name the functions to compile early are behind a flag.

## Next

1. Measure it on an idle machine, with the release's module.
2. Open the relays' sockets from the page while the worker starts. That would hide three round trips.
3. Draw the last screen from a small stored copy, before the client is up. It would have to be sealed as the store is.
