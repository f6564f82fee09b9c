# One owner for a home

This replaces [several processes on one home](several-processes-on-one-home.md).

## The problem

Each process was a device of its own on shared files, with its own queue and its own signer. It looked at the others' work once a second.
That second was a leak (`post-overtakes-a-fresh-removal`), two queues had no order (`command-overtakes-a-queued-post`), and two signers cited each other's unsaved events.
Three rounds of patches added seats, borrowed events, orphans and notices, and left eight open bugs. Each patch made one process guess what another was doing.

## The decision

The process that holds `owner.lock` is the only one that opens databases. It runs one client for each community. Every `moot` hands its command line to that process, which may be itself.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What crosses the socket | The arguments. The owner runs the same function | Calls of the local API: 5,500 lines to port, and the API lacks much of what commands say |
| Who owns | An app, or else the first | A detached daemon. No handover and no trouble with Ctrl-Z, but killing the app would no longer stop the client, and limits, signals and service managers would reach the wrong process |
| The owner's own command | A guest like any other, over a socket pair | Running it directly. Then every test without a second process would skip the new path |
| Streams | The guest does all input and output on request | Passing descriptors. An owner that is blocked on a dead guest's terminal steals the shell's input, a stopped guest goes on printing, and nobody could give standard input a second time |
| Guests of a short command | Are served | Waiting for the lock, as proposed. `moot channels \| moot send general -` deadlocks, and a `join` that waits ten minutes stops everything |
| An app beside a steward | Takes the home over | Running in the steward. Its connections would end with a process that its user may not know of |
| The socket | An abstract address, made from the lock file's inode and random contents. Both ends check the other's user | A socket in the home, as proposed. Its path is limited to 107 bytes, and Python's `copytree` fails on one, which several of our own stories use on a home |
| The passphrase | The guest unlocks the identity and sends the key | Trusting the user id. An unlocked app would open the home to any script |
| Proxies | A guest that names other proxies is refused | Ignoring them, which could send a Tor user's post directly |

## When the owner goes

A command tells its guest how far it has got, and waits for the answer before going on. So a guest that has given up knows that nothing will follow.

| Stage | If the owner goes |
| --- | --- |
| Reading, or a change that is safe to repeat (`relays set`, or a `join` that has asked and only waits) | It is run again, with the input that it has read |
| Acting | Exit 5 |
| Queued | Exit 3, with the post's id |
| Settled | Its own result |

The proposal was to choose a post's id in the guest and always exit with 3. But 3 promises that the post is on the disk, and for the few milliseconds before the sync that is false.
An owner that ends by itself stays for guests that are acting, and lets no other begin. A follower's position travels with each batch of its output, so it resumes with nothing missed or repeated.

In one trial the owning app was killed 78 times, each within 150 ms of three sends beside it. Of the 234 sends, 199 exited with 0, 27 with 3 and 8 with 5. None was doubled, and none of the first two kinds was lost.
A follower on that home showed each post once.

## One client, several users

A new process read the relays before it answered. A running client is "caught up" by what it heard last, and may be waiting to reconnect. So a handle that joins one asks every relay again,
and is not caught up until a quorum has answered. It also does not rely on another user's follow, which lags the relays by a moment. Duty, follows and idleness are those of all users together.

## What went wrong

- **A read printed nothing and exited with 0.** The owner had just closed, so the output was refused, but the line stayed open long enough to say "settled". Fourteen questions at once found it. Now nothing is sent after a failed print.
- **A command beside an app with dead lines said "offline".** The client dropped them and waited to dial again. A fresh reading now dials whatever it has lost.
- **Renaming the column `seat`** made a story pass for the wrong reason: it sets the format back, and the repeated step failed. The column keeps its name.
- **A second app only printed the first one's link.** Two browser tests showed that a program can rely on getting its own port. It now runs in the first one's process.
- The first owner to finish sent all other readers back to their start, round after round. It now gives them a second.

## What it costs

- A frozen owner stops every command on its home, where before it stopped them only in the middle of a write. They name it after 10 s. Ctrl-Z gives the home up first.
- A Rust bot cannot share its home with `moot`.
- Nothing changes at the peak: no message to a relay is new, but for one sync for each command beside a running client, in place of eight connections and a fold. Each process no longer makes three queries of `state.db` a second.
- A guest in another network namespace cannot reach the owner, and says that the home is in use.

Outside tests, 2,525 lines came and 952 went. The proposal guessed 600 and 600: it did not count handing over, or sharing a client.
One piece of the old design stays. An earlier release may have left an event whose parent was discarded. It is still taken out, but is now held for the member, and no longer judged by dates.
