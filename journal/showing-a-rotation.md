# Making a relay show that it holds a rotation

## The problem, and how we knew

A ban is reported as a lockout once seven of eight relays hold its rotation, and clients keep offering the rotation to relays that lack it.
Both depend on knowing which relays hold it. We used to ask each relay whether it had anything at the event's address.

An independent review showed that anyone can publish there. Two honest relays were down during a ban, and three liars discarded it. When the two came back, a
stranger gave them one junk envelope with the tags of each real one. After 25 s with the owner online they held none of the three real envelopes. Without the junk they held all
three. A member who reached only those two and the liars then sent under the old key, and the banned member read it. With junk on the liars too, the owner was
told "locked out" while only three relays held the rotation.

## The choice

A relay now counts only if it sends an envelope that opens to the event, or lists the id of one that the client has already checked. It is asked first for
the signer's envelopes, which a stranger's junk cannot crowd out. Our first design downloaded the envelope every time, and broke two tests that
forbid needless downloads. Accepting a known id fixed that. The code is `crates/client/src/holding.rs`, and both tests in `hostile/holding.rs` fail without it.

## What is still wrong

We played the review's attack again on real processes afterwards, seven times. The owner was no longer told "locked out". But in four runs the banned
member still read the message. In the two of those that we looked into, the returning relays had been given the rotation, but neither the ban that it cites nor its key piece.
The member saw a rotation with no past, searched once, and sent under the old key, as the [sending rules](../docs/protocol.md#sending) allow.
Two runs without junk held.

Our guess, from reading, is a race. If the rotation is passed on before the steward checks the relay, the check finds nothing missing, because it leaves out
very recent events. Passing a rotation on should bring its recent past and its pieces with it. [TODO.md](../TODO.md) lists this.

With no staff online, a member also accepts a stranger's complete copy of a rotation in a new envelope, and does not pass the original on.
