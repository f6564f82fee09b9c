# Copying what former staff signed

**The problem.** Staff publish control events under their own key, and a stock relay deletes an envelope when its author asks
(NIP-09). A demoted moderator could so cut the log. Stewards mended that only when a newcomer complained, so nobody could join, or
set up a new device, until one was online. `crates/lab/tests/hostile/deletions.rs` shows it: a moderator signs 100 events, is
removed and deletes them, and with everyone offline a new device never gets the whole log.

The events have to be copied when the term ends. The questions are in what form, and who does it. None of the options that we
rejected was built or measured.

## In what form

| Option | Why or why not |
| --- | --- |
| Pack the whole log again | Every ended term would add the whole log to what each newcomer downloads |
| Pack only that signer's events | A pack waits for all its parents outside it, and those can descend from events inside it, so it would wait for ever |
| **One envelope for each event** | It costs what the signer's own publishing did, and catching up already looks at those addresses |

## Who

| Option | Why or why not |
| --- | --- |
| Every steward | 230 copies at Tidewater |
| The first steward in line, who asks the relays whether it has been done | One question for each former member of staff at every start, short commands included, and a new kind of address for the answer |
| **Whoever signed the ending** | They are online at that moment, and the log says who they are, so nobody has to ask |

Copies can be deleted too, by whoever made them. So whoever ends a term also takes over the copying that its holder had done.

Copies go 16 KB at a time, and wait while the client has a rotation or any other event of its own to save. The old code posted them
all at once, in the queue that bans use. Progress is stored, so a restart goes on where it stopped.

## What is left

A client that goes offline before it has finished leaves the rest until it next runs. A short command stays only a few seconds, which
may not be enough for thousands of events. The old answer to a newcomer's complaint remains for that case, and uses the same queue.
