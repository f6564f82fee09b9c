# A change of relays just after a wipe is slow, and holds sends (partly fixed)

**How it showed.** In seed 7102 of the check under load, all eight relays are wiped, two keep lying, and the owner replaces all eight at 15 messages a second. In two runs the change had not ended 90 s after the faults.
In the second, sends took up to 20 s with only the two liars at fault. No message or staff action was lost. The check's proxy was behind for 110 and 56 s of those runs, though not when the sends were held.

**What the second record shows.** The owner asked at 41 s. Her work waited until 90 s for the wiped relays to be refilled, and she listed the new ones at 134 s. Filling them took until 205 s.
Members said that the relays had been emptied from 154 to 180 s, just as the two liars claimed to have new stores.

**Why sends were held.** A new relay looks like one that has lost its disk, so it is no witness until it has been given the whole log. With as many new relays as old, every old one is then needed, and one that is silent holds all sends.
The log's copies shared a queue with the chat's, and the envelope that completes the log went only once that queue was empty. So the hold lasted as long as the whole copy. The virtual clock shows this without any wipe.

**Fix.** In a move the log's copies go first and are counted apart. In the test the hold fell from 90 s to 15 s, at two events a second.

**Cost.** The chat's copies wait for the log's.

**The second fix** is for a command that is interrupted between listing the new relays and filling them. A client that connects to a new relay within 8 s of its listing counts it as a witness while that connection lasts, if it also has witnesses for half of the list before.
Whoever was online thus goes on, and completes the new relays for the rest. An earlier form of this was [taken back](move-in-a-partition.md), because it asked nothing of the old list. It takes for granted that no ban is both saved and wiped there within those 8 s.

**What is left.**

- If nobody at all was online, sends wait until the command is run again or the silent relay answers. A member who was away cannot tell a new relay from one that has acknowledged a ban and lost it.
  Going by the date of its store was weighed. But a disk that is rolled back in place keeps that date, and today its missing log gives it away, so that would trade this stall for a leak.
- The slowness of seed 7102 was not reproduced. In 18 runs on the virtual clock, with all relays wiped, two liars and 15 messages a second, the whole move took at most 33 s. The seed's runs were on a machine that was too busy.
- Seed 7102 broke `prompt_send` in every run after the fix. It was played five times just before this fix and six times after it. In two of the six, the owner copied the log to the new relays at once, but the envelope that completes it
  came 40 and 70 s after the list, and members' sends were held for 34 and 57 s. In the other nine runs that hold was 5 to 13 s. Why was not traced, and so few runs cannot show whether the fix has a part in it.

**Tests.** `hostile::slow_moves::beside_a_silent_relay` shows the fix. `a_move_that_is_interrupted` shows the second, and its last case is expected to fail. `new_relays_are_counted_on_only` guards its limit.
