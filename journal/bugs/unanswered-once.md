# A relay that dropped one request was never used again

**How it showed.** A relay left one fetch, list or sync unanswered, and was honest from then on. It never again counted toward sending
on that connection, or answered that client's pages of history. Once four relays had done so, at any times, the member could not send.

**Cause.** The design allowed one request for each relay and priority, with no time limit, so that a slow relay would get no more work.
The unanswered one blocked all later ones, and chat kept the connection from being found silent. A dropped `OPEN` had the same effect,
and so did a dropped subscription after polls.

**Fix.** A request that shows no sign of an answer is given up and asked again, after 4 s if it is for control events or keys and 8 s
otherwise (`pool/src/patience.rs`). The wait doubles up to 16 s, and stays above three times what the relay's last answer or sync took.
So a slow relay is asked twice only when it first slows. Envelopes that come for a request that was given up are still taken.
A sync is repeated in the same way. A feed is opened again if a later sync has been answered for 4 s. The client connects afresh only if the
relay owes five answers, or answers a sync and not an earlier one.

**What was tried first.** Hanging up after 15 s, or 45 s for a sync or history. That was longer than the 10 s allowed for a rotation, missed
dropped feeds, and would have had every client reconnect when a relay's line was full. Giving requests up before the first sync was answered
made a returner on a line with 6 s of delay download its packs almost four times.

**Tests.** `cargo test -p folkmoot-pool dropped::`, the stories `promises/unanswered-once-stops-sends` and `promises/unanswered-once-spoils-history`,
and `scenarios/faults/unanswered-once.toml`. The pool's harness used to forbid any second request of one priority. It now allows one after those waits.

**Cost.** A relay that suddenly slows by several seconds gets one request twice, for each priority in use. It never has more than four such.
