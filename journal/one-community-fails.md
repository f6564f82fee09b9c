# When one community fails

**The problem.** No question to a fold can return an error, so a page that could not be read was a panic. And a panic ended the driver's task with nothing after it:
[commands hung](bugs/command-hangs-after-a-panic.md), a steward reopened the community twice a second, and the app [never did](bugs/read-error-panics.md).

| Option for a failed read | Why, or why not |
| --- | --- |
| Make every question to a fold fallible | It would reach nearly every line of the client |
| Wait in place until the disk works | It blocks a thread that other communities use, and a browser cannot wait |
| **Unwind with the error, and stop the community** | Chosen. The client's memory is dropped as in a crash, which it must survive anyway, and panics need the same path |

Each community has one `Failure`, which keeps the first reason. The reader of pages raises it on whatever thread it is. The driver, both writers and the background tasks run under `guard`, which raises it for a panic.
A half-gathered batch is dropped and not committed. A call of the local API that panics gets an error, and stops nothing else.
The app and `moot steward` share one backoff, from 1 s to 5 minutes. A damaged database is not tried again, since that cannot help.

**In a browser** a panic cannot unwind, and ends the worker. The worker notes whose work it is doing, and the panic hook tells the tab. After the second crash by one community, the tab has the next workers leave it closed for 2, 10 and then 60 minutes, and the others run.
Each try that fails again interrupts them for the time of a restart. Each tab keeps its own count, a reload forgets it, and a trap such as running out of memory names no community.
The test calls what the hook calls, since no panic is known that a test could cause. So that the hook names the right community is untested.

**What failed.** The wrappers were first `async fn`s, each of which holds its future twice. Linking a device then overflowed the stack of a browser's build without link-time optimisation, in five runs of five. They now box their work.

**Found on the way.** SQLite reports `EIO` as corruption, which [lost posts](bugs/failed-read-loses-posts.md).
