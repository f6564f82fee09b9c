# The site's test of files failed once (not traced)

**How it showed.** One run of CI failed `files are picked, pasted and dropped` on the static site, beside three other stages. Only the test's name was kept.

**What was tried.** The code that failed was played again, five at a time on four cores of a loaded machine.

| Runs | Beside them | Failed |
| --- | --- | --- |
| 20 | Nothing more | 0 |
| 38, with the photo carried as a string | A browser's process was paused each second, for up to 6 s. In about the last 20, so were all relays, all renderers or the test's own process, for up to 18 s | 0 |

So the cause is not known. These were found by timing its steps and by reading, and were changed.

| Found | Change |
| --- | --- |
| Axe opened and closed a tab for each of the test's twelve checks. Clicks then took 1.2 to 2.1 s, as they would in a tab that is behind another | It runs in the page. Clicks take under 0.5 s |
| Carrying the photo as an array of numbers took 22 s of 78 | It goes as a string. With both changes the test took 46 s under a like load, of the 300 that it may |
| A thumbnail that failed once stayed "No preview" | It is fetched again after 1, 4, 15 and 60 s |
| Two answers for one picture revoked the address that the first was being drawn from | The first is kept |
| The test's bot began to listen after its worker had been started | It listens first |

**Wrong guesses.** A tooltip over a button takes no clicks. A relay has no limit of uploads that this test comes near.

A failed `make test` now gives each test's line and error, so a second failure will say which step it was.
