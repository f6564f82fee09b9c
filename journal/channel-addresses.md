# How often channel addresses move

**The problem.** A channel's address is an opaque tag that its followers subscribe to. Whoever is banned still knows it, and
can watch its volume or send it junk. Moving it sheds them, but everyone must subscribe anew on eight relays at the very
moment of the rotation, and history is spread over every address that the channel ever had.

## The options

| | In every epoch (74ef936) | **When there is a reason** (30955e2) |
| --- | --- | --- |
| p99 send-to-read, ms | 94, 145, 254 | **38, 45, 129** |
| Addresses to search for 2,000 epochs of history | 2,000: eight filters to each relay | **32: one filter** |
| A banned flooder is shed | at once | at the next rotation after 10,000 junk envelopes |

The runs are those of [how readers listen](how-readers-listen.md): a tenth of Tidewater on three VMs. With two rotations in
30 s they overstate the effect on Tidewater's p99, which has one in 40 s. But the seconds of the rotations themselves had a
p99 of 139 to 459 ms when the addresses moved, and the burst grows with the audience.

So a rotation carries an *address secret*, and usually passes the last one on. It makes a new one when a person asks for
the rotation, when the steward has seen a flood, and every 64 epochs, so that a former member's view of the traffic ends.
Never moving was not an option: a banned account could then cost every follower its flood for ever.

## What it cost to get right

We first listened only at the current epoch's address, and for half a minute at the last. The simulator lost saved messages
that way (seeds 126 and 141 at the time). A rotation that loses or is voided is still current, for a moment, for some
senders, and if it moved the addresses then nobody else ever looked there. Now a reader opens such epochs too and hears their
addresses out. That was still not enough: a reader who asks only for what sitting staff publish never gets a demoted
signer's racing rotation at all. So a sender also seals again what it saved in the last minute under an epoch that has turned
void.

Junk at an old address still makes history slower to page. We thought of bounding each address by the date of the rotation
that retired it, and did not: dates are claims, and a wrong one would hide saved messages.
