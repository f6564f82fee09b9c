# One verdict on whether an answer is whole

## The problem

Fifteen of the open wrong answers and losses, and ten false alarms, had one cause: a reader guessed from signs whether relays had been refilled. An old envelope, a mark, a backup's date or a relay's list of its outages each stood for
"this store was given everything", and a later wipe made each false. Five modules held these guesses, and each knew only some of the faults. Every patch added a case, and the next tester found its neighbour.

Beside that, 86 lines read the set of relays that had answered a search, and chose among six ways to count them.

## What was built

- **`net/found.rs`.** The set of answers is private. A caller names one of five needs. This step changed no behaviour.
- **`verdict/`.** One pure function from evidence and dates to `Whole` or `Short`. [Client policy](../docs/reference/client-policy.md#whether-a-date-is-whole) has its rules.
- **`log/custody.rs`** makes the evidence from the log and the relays' own word. **`history/audit.rs`** adds the tallies of a read's dates, and looks for their ids.

A small model of the design was played first: in 10,000 runs no whole read lacked a saved post outside three stated limits, and none of 281,574 healthy reads was incomplete. Its two checks now run on the real client, as `hostile::wholeness`.

## Options

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What accounts for a retired relay? | The relays that were given its copy, or a tally | A tally alone, as in the model. A tally claims only dates that are some way past, so every move would wait for that, and older logs would need a rule of their own. The chosen rule covers both. It has the same limit as a post: if the heirs are rolled back without a sign and no tally is left, nothing shows it |
| Are a backup's dates believed? | Only for a store from before the switch of format | Always: a backup of a store that had itself been wiped then hides that loss. Never: an older community has no tallies, so moving its one relay to another disk would make all of its history incomplete |
| How does a search for edits use tallies? | Only when it is in doubt without them, and then the relays list the ids | Believing a tally unchecked. Talliers keep tallies and no chat, so after a wipe the tallies come back and the posts do not. The model broke in 53 runs of 300 that way |
| How does an old page find a tally that ends after it? | Tallies are also filed by the length of their span, so at most four bounded queries | Widening one query until a tally is met takes up to five round trips in an untallied channel. Dating a tally by its start makes it expire before what it covers |
| Do conversations use tallies? | No. The verdict says what is in doubt, and vouchers say what has been carried | Only the member's own tallies, as first designed. If both sleep through a move and then both return, neither has read the old relays, and the conversation would be incomplete for good. Yet each has all that they wrote. A voucher says just that, so it stays, and the peer's now counts only for the peer's half |
| When does a store's own date count? | After the relay's first listing, and if it began as a copy or the community had a second member or a private channel | Always. A relay that starts late, or a founder's slow clock, would then mark a new community as lost |

## What it costs

- A page makes one more query beside its own, two if it is an old page in a young community, and five at most. If it spans more than eight tallies it takes further round trips.
- **A moved folder looks like a restored one.** If a majority of the relays is moved at once, the time since the last tally is incomplete until the owner accepts it. In the tests that is 57 to 104 s. Without a steward it is all the time since staff were last online. Two tests that expected otherwise were changed, since each played the same frames as an open wrong answer.

In the reader's files 1,062 lines went and 1,611 came, unit tests included. The verdict is 377 lines, its evidence 286, and the audit of a read 419. The client is not smaller. The gain is that a new fault needs no new rule.

## Two pages that called themselves whole

An overloaded run of 40,000 members broke `retrievable` 61 and 33 times. The lab holds every page to be whole and does not record what the page said, so those records cannot tell. That run had one relay that answered nothing and one without power, so any third that was slow made a page say that it was incomplete.
Reading the code showed two ways in which a page did not say so:

1. **The reader's log was behind.** A post by someone whose admission had not yet arrived was set aside, and the page ended as whole. Any sync since the client's last pause had been enough. Such a page now waits for a sync that began after its search, and is incomplete without one.
2. **The page relied on following.** A page after a cursor, in a followed channel, came from the disk if a quorum had answered within 8 s. Relays pace chat, and a sync covers only the log, so a post from 2 s before could be missing. A page that reaches the last 15 s is now fetched.

The large run was not played again, so it is not proved that these were its causes.

## Wrong guesses

- Tallies were first asked for at the priority of pages. A connection has one request of each priority at a time, so they went before the page and not beside it: a distant stock relay's history took 21 s, and 17 s once they had another.
- They were first asked for without write keys until the page had ended. A stranger's junk at their address then cost a new device 4.3 MB, against a limit of 1 MB.
- An emptied relay first answered for no date at all. A member who had yet to see it refilled then called the time after the wipe incomplete.
- A store's date first counted only after an admission. An owner alone in her community was then not told of a restore. A restored store now always counts.
- We expected the first run of the two checks to find faults in the verdict. All six failing seeds had one cause outside it: resets were not yet being written, so a move forgot an earlier wipe. The model had warned of just that.
- We expected `wipe-marks-a-former-channel` to end. A tally is under the newest address of its channel, which a former member does not know, and showing it to her would tell her when the channel is in use.
- A page does not stop waiting for a slow relay that tallies account for. The newest page always has seconds that are not tallied, and the open tests of slow pages are all of that one.
