# What a link is trusted with

**The problem.** A link carries a community's id, owner, control key and relays, and none of it is signed. An independent review
had a banned account put its own relay into an old link. That relay held a copy of the log from before the ban. A member who opened
the link had her stored list of eight relays replaced by that one, and then sealed a message under the old key.

Writing tests for it showed two more faults:

- A new device made a quorum of a link's relays until it had moved to the owner's list, and it waits up to 2.5 s before it moves.
  In that time a message was reported saved on 1 relay of 1.
- A link with another control key worked, if its maker published the real events again under that key. The victim became a member
  of a community whose every event the forger chose, even on honest relays.

## The decision

The owner and the control key are checked against the genesis, which the community's id names. A stored link is replaced by a later
one only while no log has been stored through it, so a forged link cannot spoil a home for the real one.

A client counts nothing, for reading or for sending, unless the relays in use are the ones that the owner lists in its log.

That leaves the member who was away while the community left every relay that she knew. Replacing her list was how a new link
helped her. We thought of three other ways, and built only the last:

| Option | Why or why not |
| --- | --- |
| Connect to the link's relays beside the listed ones, marked as not counting | Every count of relays in the client would need the exception, and missing one would bring the fault back |
| Switch to the link's relays for a while, and then back | Messages in flight would be sent there, and a relay that stalls would hold the member offline |
| **A second client with a throwaway identity looks for the log, and the member's client imports what it finds** | The member's client never talks to those relays. The second one is an ordinary newcomer, so it hands over only a log that a quorum of the listed relays has confirmed |

## A wrong guess

The first test of the new device passed without the fix. The device read the whole log at once, found itself a member, had nothing
to publish, and moved at once. The attack needs the relay to show the genesis first and to leave the request to join
unacknowledged. The test now does that, and failed on the old code.

## What is left

A forged link can show a newcomer the log from before a change of relays. If most of the former relays hide that change too, the
newcomer stays on them. A link that named its maker's newest rotation would help with honest links, but a forger would leave it out.
