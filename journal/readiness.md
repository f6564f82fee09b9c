# One owner for the reasons to hold a send

**The problem.** Three flags (`settled`, `informed`, `has_read_log`), four functions of `CatchUp`, `Client::hold` and two expressions in `Client::drive` decided whether to seal or sign.
`Outbox::seal` said only that "the caller has checked every sending condition". [One bug](bugs/move-in-a-partition.md) was a condition that saving checked and sealing did not.

**The choice.** The flags were always nested, so they became the ordered `LogState`. `sync::Readiness` is a plain value with every reason in it, made afresh at each use, and only it can make the `SendPermit` that sealing takes.
The permit borrows it, so none can be kept after the relays' answers have grown old. Since it is plain data, its unit tests need no relay.

**Not chosen.**

- A stored state machine. Freshness lapses without any event, so it would need a timer on every idle client.
- Putting the keys' reasons in the same value. Whether an epoch is sendable takes a fold of the terms, which a client that is catching up would then do for each epoch that it passes. They are a closure, asked last.

**The check.** Six seeds of the simulator (two plain, two compound, one with an insider and one scarce) gave the same 242,000 lines under `--trace --trace` as at 0cd9c06. It saves no lines and no time.
