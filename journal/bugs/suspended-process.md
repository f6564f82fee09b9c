# A suspended process held up the others on its home (partly fixed)

Known since [processes share a home](../several-processes-on-one-home.md).

**How it showed.** After Ctrl-Z on a follower, other commands could fail after 10 s.

**Cause.** It stopped in the middle of a write, with SQLite's lock.

**Fix.** `moot` takes SIGTSTP itself, and stops once no thread is writing or opening a database.

**Test.** `e2e::suspended::ctrl_z_leaves_no_database_locked`.

**Cost.** One shared lock in memory for each commit.

**Still open.** SIGSTOP, a debugger and a frozen container cannot be put off. SQLite's lock cannot be taken from a live process, whose write would go on afterwards.
A read could be answered from a private copy of the archive, but that copies all of it, and was not built. `e2e::operating::a_process_that_is_suspended` is expected to fail.

**What the fix broke.** A model that tested it found that a SIGCONT within about 1 ms of SIGTSTP left the process stopped, in 5 tries of 48. A process cannot look for that signal and stop itself in one step, but the kernel can.
So SIGTSTP is blocked and left pending, where a SIGCONT cancels it, and one thread unblocks it between writes. That costs a thread, and a browser that `moot app` starts inherits the blocked signal. The test is `e2e::suspended::a_resumption_is_never_missed_however_soon_it_comes`.

**Now [one process owns a home](../one-owner-for-a-home.md).** Ctrl-Z gives the home up before the process stops. A frozen owner holds up every command, and not only in the middle of a write. They name it after 10 s, and it does nothing for them when it wakes: `e2e::one_owner::a_frozen_owner_is_named`.

**No fix, and promise 25 now says so.** A frozen process can wake at any instruction, such as between deciding to send a queued ban and writing it to its socket.

| Option | Why not |
| --- | --- |
| Take the home over, and have the old owner look before each step | It can be frozen just after looking, and then does work that has been cancelled meanwhile. It may also hold SQLite's lock |
| Send it SIGCONT or SIGKILL | That overrules whoever stopped it, and neither thaws a debugger's or a container's |
| Run the command on a private copy | That is the second queue and signer which one owner removed: its post passes the frozen one's ban |
