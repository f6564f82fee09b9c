# A thousand pardoned members could not come back by their invite

**How it showed.** A thief banned the thousand members who had used up an invite. The owner pardoned them, and none got back in.

**The cause.** The invite counted as used up, although its uses were these very accounts.

**The fix.** An account whose ban was lifted has its place on that invite back. An invite that has expired or been revoked still admits nobody, so those members need a new link.

**Tests.** `hostile::pardons::a_thousand_come_back`, on the virtual clock, with three liars and a thief who goes on signing. Ten of the thousand have clients, and the rest only ask.

**On real processes.** `scenarios/faults/pardon-thousand.toml` plays it with a thousand clients. We ran it three times with a debug build, on three cores that were shared with other work. Each time, 99 in 100 were back within a minute of asking.
One run kept every promise, but its members were not caught up when the load began. In the other two, some returners took 18 to 36 s to adopt a rotation, which breaks `adoption`.
Only members who share a thread in the lab were late, and the others took at most 4.1 s, so the cores may be to blame. With a release build on five cores, after [starts had been made quicker](slower-starts.md), it passed its one run.

**The cost.** None.
