# Several processes on one home

## The problem

`moot steward` stays online, and commands have to work on the same home meanwhile: also each other, the app, and bots. The
client is a state machine with one owner, and its records (keys, the outbox, staff work) assume one writer.

## The options

These were weighed, not built. Only the last was.

| | For | Against |
| --- | --- | --- |
| A lock: one process at a time | Trivial | No command works while a steward runs |
| A daemon, or the first process serves the rest over a Unix socket | One connection to each relay, and no fold at each start | A second protocol for every command, view and event. If the server is killed mid-command, the caller cannot tell what happened; if it is suspended, everything hangs. A short command that happens to be first must stay for its guests |
| Forward the command line to a running process | Less to serialise | The same failures, and nothing for bots or the app |
| **Each process is a device of its own, and they share the files** | One identity on two devices has to work anyway. No process depends on another | Each command connects, reads the relays and folds the log from disk |

In a small community on 8 loopback relays, with an unoptimised build on a shared machine, `members` took 14 to 39 ms and
`send` 27 to 87 ms. A large community adds the time to fold its log to every command. That was not measured from the command
line. Whoever needs many commands a second should use the app's API or the Rust one.

## What sharing takes

- **The control log and keys** only grow, and any process may write them.
- **Unsent work** must have exactly one owner. If two processes both loaded a queued message, it would merely be sent twice
  under one id. But a ban that was loaded twice could be signed again after its unban. So each process holds a *seat*, a file
  lock that the kernel drops however the process ends, and work is filed under its seat. At its start and then every second, a
  process takes over the work of vacant seats. That is how a running steward sends what `moot send` had to leave queued.
- **A message that is given up** is a shared record, which every running process looks for each second. At first it was read only at a start. The black box's seed 6027
  then had a command take over an app's queue and give it up, while the restarted app said nothing. Making it work with one owner would have hidden its text from `moot outbox` while a steward ran.
- **Messages** are announced by reading back what is new in the database, not by whoever's insert won. Otherwise
  `read --follow` would miss whatever the app had stored first.
- **Steward work.** A short command stands in as a steward unless a resident one holds `steward.lock`.

## Who rotates after a ban

Always rotating from `moot ban` would make an epoch of every ban in a script. So it gives a steward 2 s, and rotates itself
only if none that may rotate has answered the roll call. The first version trusted `steward.lock` for that, but a suspended
steward holds its lock and does nothing; the test now bans past a steward under SIGSTOP. A ban can also be published by a later
command than the one that queued it, or its command killed before the rotation, so every command by staff ends by looking for
a removal that nobody is seeing to.

## What is left

A process that is suspended in the middle of a write holds SQLite's lock, and the others give up after 10 s with an error that
says so. `moot outbox` counts what other processes hold, but cannot list or cancel it.

**Replaced** by [one owner for a home](one-owner-for-a-home.md).
