# First runs on several machines

This is as things stood then. [Later runs](real-faults-on-many-machines.md) had real faults.

**The problem.** Tidewater keeps about 27 of one machine's 32 cores busy, nearly all of them on pretending to be 14,000
people. More machines should leave room. They are also the rehearsal for a thousand.

The VMs' traffic went through a user-space tunnel, one thread on each, and some lost a quarter to a half of their CPU to other
tenants. Members shared within a process, as on one machine. "Short" is Tidewater with all its members and rates, cut to 70 s:
450 raiders, 100 returners and three rotations. Each row is one run, and these are all the runs that were merged.

| Machines | Scenario | Client | Promises | p50, p99 in ms | What it showed |
| --- | --- | --- | --- | --- | --- |
| 8 relays of 4 cores, 6 of 8 for members | Short | As it then was | Three broken | 28, 35,000 | Readers short of CPU fetched everything twice, and never recovered |
| The same | Short | Announcements wait for unread frames | All held | 23, 680 | Plateaus at exactly 4 s: the longest grace, with a liar as primary |
| The same | Short | A hiccup is not a habit; grace up to 1 s | Broken | 34, 37,000 | In the next run the tunnels were at up to 94% of their thread, with 15,000 to 40,000 TCP timeouts in 7 s on a machine |
| 11 of 8 cores, the three liars on one | Short | ff9bc78: busy chat lingers | 12 of 42 million deliveries missing | 24, 180 | [A follow cannot start at an instant](how-readers-listen.md#wrong-guesses) |
| The same | **Whole** | 67b4e13 | **Five broken** | 31, infinite | Below |

## The whole of Tidewater did not hold

Some members fell behind as the ban wave began and stayed behind: 12% of the messages were never saved, and 1,182 of 100,000
adoptions took over 10 s. The members that share nothing, and have a thread each, all adopted within 0.5 s. The others sat
some 250 to a thread, on four threads a process. So our reading is that those threads were full, but we did not see it: the
run recorded no CPU by thread. Secrecy, authority and agreement on the same events held.

It also showed a fault of the client's. A starved newcomer downloaded 110 MB, because a fetch whose answer lay unread counted
as overdue and went to one relay after another. 1c792de mends that.

## For the next run

- Give members many small machines rather than a few large ones. A machine's packet rate ran out before its cores.
- Gather the records on one of the machines and merge there: the whole run left 457 MB.
- Wait for every worker before gathering. We once merged the last run's records with this run's relays.
- Allow a minute to warm up. Clock error was 3 to 36 ms, and worst under overload.
- No real faults were injected, beyond the scenario's three liars.
