# Keys that a page of history lacks

**The problem.** In two of 36 black-box seeds, `moot read` on a new device lacked one and eight messages that the member could read. It said
that they were under "keys that you were not given", and exited with 0. The records were not kept, and both seeds passed when played again.

## Finding the cause

We first suspected rival epochs, the stewards' turns, and a delivery that came after the page had ended. What the two seeds had in common was
their relays: eight stock ones, and six.

A stock relay cannot list ids, so a piece was first asked of only one of them, and it was always the same one. If that relay never finished
its answer, the search had no majority, and so lasted 20 s. History waited 5 s for keys. With three such relays on the virtual clock, a new
device lacked all three messages of its earlier epochs, and called the page complete. So did `moot read` between real processes, with one silent relay among
eight stock ones, and it printed the same warning. That matches the seeds, but it does not prove that they failed in the same way.

| Option | |
| --- | --- |
| Have history wait for 20 s and more | A command waits only 15 s, and a key can take several pieces, one after another |
| Ask every stock relay at once | Eight copies of every piece, also for a steward who loads megabytes of them |
| Ask one, and all of them once it has brought nothing for 0.5 s and two round trips. Then ask the next one first | Chosen |

History now waits up to 10 s for keys, since a newcomer may have to try every relay and then two stewards.

## Saying so

A locked envelope used to make an answer incomplete only while the *current* key was missing. Counting every one would mark each read by
someone who joined without history, or who was once banned. So the client applies the stewards' own rule to itself: a page is incomplete if it
lacks a key that a steward would deliver, or whose audience the member was in. An envelope that names no known rotation is only counted,
because anyone who knows the address can write one.

## A rotator who withholds keys

A page began only when no key was on its way that could lead to more addresses. With one keyless rotation a second, it never began. It now
waits 10 s once, and then reads the addresses that it knows.

Such an epoch counts for ever, and nobody will ever have its key. Marking every page while any is unopened would have made every later read
incomplete. The mark covers only the time from the rotation to the first later one that the reader can open, and ten minutes on each side.
A read that goes back through that time is whole again once the reader finds that [nobody has attested to the epoch](bugs/made-up-rotation-marks-pages.md).

## Pages that resealing shortened

Relays count envelopes, so a page of 20 had 8 messages when each had three. A page now searches on for what its duplicates cost it, up to
four times. It does not make up for junk, or whoever wrote the junk would decide how long a page takes.
