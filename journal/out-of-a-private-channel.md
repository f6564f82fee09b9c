# Who is out of a private channel

## A removal was reported before it held

An admin took one member out of a private channel, and another 7 s later. The second read all that was sent for 30 s after "Removed".

Private channels had inherited the community's schedule, in which removals that follow one another share a rotation every 38 s, and members send under the old key meanwhile. A ban from the community already held the channel's messages, but a removal from the channel alone was exempt.
The 30 s was the mild case. If an owner outside the channel removed someone while none of its staff was online, the removed member read on without limit.

| Option | Why, or why not |
| --- | --- |
| Rotate at once, and hold nothing | It leaves the time that a rotation takes, and all the time for which no steward is online |
| Say "Removed" only after the rotation | It is honest, but others who see the removal in the roster still write to the removed member |
| **Hold the channel's messages** | Chosen. It deletes the exemption, and stewards already rotate at once for a scope that is held |

Whoever signs the removal also rotates without waiting for a turn, even on a device that is no steward. In `hostile::private_channels` the next message is saved within 2 s.

That rotation also renews the channel's addresses. Otherwise the removed member could still see when it is used, and who is mentioned there.

**The cost.** Removals from one channel no longer share a rotation, unless they come while one is being made. Each adds an address to that channel's history queries. A channel whose staff are all away stops after a removal, as it did after a ban.

## A move let the owner watch

To retire the old relays, the owner copies each private channel by text keys that its members lend her, since [a member's word lost one](bugs/false-receipt.md). Those keys gave her the channel's address, and so its times, sizes and mentions for as long as it stayed there.

Now a steward of the channel renews its addresses as soon as a list has former relays, and members lend only keys from before that list. Both halves are needed: a member who comes online late would otherwise lend the new key.
The need is read from the log, so a steward who returns a month after the move still acts on it. It costs one rotation for each private channel without the owner.

| Not chosen | Why |
| --- | --- |
| Renew only once the old relays are retired | An owner who wants to watch would never retire them |
| Hold the channel's messages until then | Every move would stop each channel whose staff are away, to guard against someone who may add herself to it |
| Lend only the channel's tags, and no key | She could not check them against the rotation's commitment, which brings back the false receipt |
| Ask each channel's members first | Whoever says no, or nothing, loses the history when the old relays go |

She still sees the times, sizes and mentions of what was said before the move. Whoever copies envelopes sees their dates and sizes. So members are told: by a banner until the addresses have moved, and by a line beside the channel's members for good.

## A stopped channel looked well

Only a channel's own members knew that it was held, and only once they had written something. An owner outside it saw nothing, "Change the key now" changed the community's key and called that a success, and her "Add people" promised a key that she did not have.

Why a channel is stopped follows from the log alone, so any client can work it out. `ChannelKeys::need` does, and one function puts that into words for the app, the command line and the API, with the staff who can mend it.
The owner gets a banner for any stopped channel. Admins see them only among the channels and the raid tools, since in a large community some channel's staff are always away.
