# One queue for a member's work

## The problem

Posts, staff commands, joins and leaves, role picks and blocks each had a queue. Each queue had its own rule for whether work that had waited was still wanted, and most compared dates.
Eleven open bugs came of that. Some were about order between the queues, such as a resignation that passed a post. The rest were about clocks: a slow one lost a drop, and a fast one revived a leave.

The clock bugs had one cause. Two decisions that were made blind to each other cannot be put in order: a disk with a wrong clock holds the same bytes as a disk with a true one and another history.
Each fix had moved the error from one side to the other.

## The decision

The device no longer guesses. It can always tell *that* there was another decision, so it holds the work and asks.

- All work is an `Item` in one durable sequence, with a subject and a *basis*: the decisions on that subject which its device had seen.
- An item that has waited is *read for*: the log, the member's withdrawals, and her choices or the post's amendments, each from a quorum.
- `Queue::judge` then says that it goes, has ended, or is held with a reason. No date decides that.
- Held work stays until it is resumed or cancelled. Commands warn of it, and one whose own work is held exits with 6.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Does all work read first? | Not for its first 9 s, while its author waits. It overlaps whatever else happens then, so either order is right | A round trip before every post |
| How does a device learn of another's request, which only staff can read? | A marker in the member's withdrawals, which are read anyway | A new payload and a second query |
| What dates a request? | The relays' answer: it is dated after every request that they show, when it goes | The time at which it was given |
| How is "never sent" known? | It is stored when a post has to wait, and taken back, with a sync, before the post is sealed | A sync before every post |
| A copied or moved home | Holds everything. A resumed message is then read for and judged | Giving its messages up |
| Does a held post stop later ones? | No, only its own edits and reactions | One question would silence the member |

## What it costs

- **Work that used to go by itself now asks.** A member leaves and rejoins on her phone, and then leaves on a laptop that has been offline throughout. With true clocks the dates got that right. Now the leave is held. Eleven tests in `hostile::wishes` gained a resume.
- A post whose client crashed before storing its sealing is held if newcomers would now read it, though it may never have left. That happens in 3 of the simulation's 300 compound seeds, where the simulated member resumed it. [That was undone](work-that-has-waited.md).
- A request about a role or a leave takes one query first, and publishes one marker. A first join skips the query: with it, it took 232 requests against a limit of 230.
- The client's source gained about 3,600 lines and lost about 2,300. `log/rounds.rs`, `outbox/unrecorded.rs`, `membership/overruling.rs`, `membership/later_request.rs` and slow mode's look for deletions went. About 300 of the new lines read earlier records.

## Wrong guesses

- We expected the stored "never sent" to replace all looking for a post's earlier copies. But a snapshot that is rolled back in place says "never sent" of a post that has gone out since, and two tests failed. So a stored post that would now reach new readers is still looked for, as one topic of the reading.
- The seeded test, `hostile::queue_at_random`, found in its first 16 seeds that an edit which was resumed in a moved home lost silently to one that the device had never read. Resuming had skipped the reading. Seven of the next 44 seeds showed two more: an edit lost to one that was made while it was held, and resuming the earlier of two held edits did nothing. Four of 100 further seeds failed on the test's own model: a cancelled edit that a backup brings back is refused when it is resumed. `QUEUE_SEEDS=A..B` plays any seeds, and `a_faulty_queue_is_caught` shows that three kinds of faulty queue fail.

## What it does not fix

- **`rollback-runs-cancelled-work`.** A snapshot is rolled back before the device has reached a relay since a cancellation. Disk and relays are then just as if nothing had been cancelled. Waiting shows nothing more, and refusing means asking before *any* stored work goes.
- **`old-decision-on-one-relay`.** That action is signed and public, so it is no longer queued work, and its signer is away. Holding cannot reach it.
- A block that the device knows to stand already makes no work, so it overtakes nothing.
- Moves and refills copy withdrawals, but not the markers among them. After one, a request that no steward has answered is not seen by the member's other devices until it is repeated.
