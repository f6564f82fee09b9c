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

## A rotation without its past

We played the review's attack again on real processes afterwards. The owner was no longer told "locked out", but in four runs of seven the banned
member still read the message, and later in four of four. The returning relays had one of the three envelopes: the rotation, without its ban or its key piece.
The member saw a rotation with no past, searched once, and sent under the old key, as the sending rules then allowed.

Our first guess was a race between passing the rotation on and the steward's check. That was too narrow. On the virtual clock the leak needs no junk, no race and
no steward, and it has two causes.

1. **Passing a rotation on hid the gap behind it.** The steward's check took a relay that held the newest event to hold the log. Members never passed on anything else.
2. **A member gave up on the past after any five answers.** A saved ban is on five relays, of which three may lie, so five answers can miss both honest holders.
   Mending the first cause alone would not do: a relay that comes back between a ban and its batched rotation gets the rotation from its signer, and anyone can copy one there.

### What is passed on

| Option | Why not |
| --- | --- |
| Send the past first, with every offer | The order is attractive, but a relay that discards everything is offered the rotation again and again by every member. Each offer would grow from 1 envelope to 34 |
| Have members do the steward's refill | Up to 2,000 envelopes for each member, at a liar's word |
| **Send the rotation and its signer's grants, and the past once the relay has kept them** | Chosen. A relay that discards costs nothing more, and one that lies more cleverly costs a member 34 envelopes once for each rotation |

The past is the newest 32 events and the top piece. A steward also refills that relay. Passing on no longer shares its one search with refills, so a long refill cannot hold it up.
The code is `crates/client/src/pass_on.rs`.

### What the member does

The member cannot tell three liars and a partition from a moderator who withholds a parent while three relays are down. One of the two has to go wrong.

| Option | Why not |
| --- | --- |
| Wait for ever | Any moderator could stop all messages, even with every relay up |
| Have a steward rotate past it unasked | A steward in the same partition has not seen the ban either, and would give the banned account the new key |
| Let any later-dated rotation end the wait | A moderator could date their own rotation ahead, and so hide the one that locks them out |
| **Wait until seven of eight relays have denied having the past** | Chosen. One of seven is an honest holder of anything that was saved |

Only messages wait. Staff commands do not, or a moderator could block their own demotion. The cost is that a hostile moderator can hold messages while two relays
are out of reach, until a senior demotes them or rotates. Strangers and banned accounts cannot. The code is `crates/client/src/orphans.rs`.

Five of the seven tests in `hostile/orphans.rs` fail without these changes. The other two check that the wait cannot be abused.

### The signer's grant

We first left one case as an admitted limit: a member who was away when the signer was appointed takes the rotation for a stranger's. An independent review then made it leak in three
runs of three, with no junk, and with the ban reported as a lockout. Two honest relays had only to miss the grant. Clients now track the signer's grants as they track the rotation, and a
relay counts only once it has shown or acknowledged them all. Requiring the grants in every member's proof would have added a round trip to every start.
Our first fix did this for staff alone. The review then showed that a plain member's client still reported a lockout, and did not pass the grant on.

The same review planted the rotation on those relays itself, so that nobody passed anything on. The sender was safe but stayed held, even with a steward online. A steward's check now
looks for the newest event that is not a rotation.

## What is still wrong

With no staff online, a member also accepted a stranger's complete copy of a rotation in a new envelope. [That has since been fixed](bugs/strangers-copy.md).
