# Judging every read by one record

## The problem

[Gaps](stored-gaps.md) were stored, but a page judged itself by `Coverage` in memory, edits by a span in `marks`, and threads by neither. Each fix had to be made three times, and one was always missed.

## The decision

| Record | What became of it |
| --- | --- |
| `gaps` | The one record. It has two streams: all messages, and edits and deletions |
| `amended_*` | It is the second stream. The columns stay unused, since SQLite drops none while a trigger names a function that is not yet registered |
| `Coverage` | Gone, with its five doubts and its six ways of being forgotten. `Asked` keeps only which seconds this run has asked for, and can only add a fetch |
| `followed_ms`, `Key::Lagging`, `Key::Mentions`, `Key::Quiet` | They stay. They say where a stream resumes, and no read is judged by them |

`Doubt::all` turns gaps into the doubts of a page, a thread or a list of pins. Search and export report the same firm gaps themselves.

A second leaves the stored record only by a fetch or by a follow's mark. A page used to close its last 15 s at once if the channel was followed, or even only asked to be, so a kill could lose a post that was on its way. The follow's mark now closes them.

An answer leaves out two things that the record has: what a running follow has brought since its last mark, and the last seconds of the answer's own fetch (`Gaps::after_fetching`). Neither is stored.

| Other option | Why not |
| --- | --- |
| Fetch a page only where the record has a gap | `moot read` would never again bring a post from a slow clock, or one that a relay had hidden, nor count what is locked |
| Resume a follow at the first gap | Posts that are live for a bot would become history |

## The test

`e2e::read_at_random` plays the real program, because the faults lay between the client, the two databases and the commands, which no virtual clock runs together. A seed takes about 40 s, of which 15 wait for seconds to be closed.

## Cost

A page reads its channel's rows once more for each fetch. A search rewrites two or three rows for each channel that it covers, and waits for that commit. After upgrading, edits and deletions are fetched once more.
