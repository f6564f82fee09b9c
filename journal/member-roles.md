# Member roles

A community that leaves Discord has dozens of roles that confer no power: they open channels, allow announcements and get mentioned. Our roles were ranks, one to a member.
[The new formats](the-new-formats.md#roles) settled that a role is a scope with a rank in its id. That part was built as drafted, and took 30 lines in the fold.
This page has what building it changed. [The specification](../docs/reference/roles.md) has the result.

## Mentioning everyone

Any member can write at any address of the community's. So an address at which 40,000 listen lets one of them make all download a post, and bury everyone's real mentions under the 500 that a returner fetches.

| Option | Cost when nobody uses it | Verdict |
| --- | --- | --- |
| One more address in the stream of mentions | 16 bytes a subscription | The flood above |
| The draft: read it only for the envelope keys of those who may moderate | Those keys change with the chat key. With 231 staff, each member would derive 231 keys and reopen a feed on eight relays at every rotation, which is every 38 s in a ban wave | The draft and its review both missed this |
| Filter on a write key that only staff have, such as the request key | A feed more on every connection, reopened at each demotion. Stock relays check no write key | Makes idle members dearer |
| **A call in the log, and a fetch** | Nothing | Chosen |

These were reasoned and not built. Everyone already reads the log by author, and it already enforces permissions, reaches those who were away, and survives wipes and moves.
The price is a query from each member to each relay for each call, spread over up to 20 s, and an entry in the audit log. Followers of the channel have the post already and ask for nothing.

`hostile::costs` measures it for an idle member among 231 staff and eight relays. The twelve seconds with a call cost 1,617 bytes in and 1,097 out. Holding 20 mentionable roles adds no request to a rotation, but one that moves the addresses
sends 8.5 KB in place of 1.3 KB.

The first idea was to put the envelope's id in the call. Only relays with feeds are asked by id, so it names the address, the envelope key and the second, which any relay can filter on.
It is sealed, or a past invitee would learn the channel's address from it.

Mentionable roles keep an address each. In private scopes they share one, since 250 roles in 250 scopes would be 62,500.

## A new holder without the role's staff

Dealt rotations covered removals. But only staff who are in a scope hand its key to a newcomer, and the usual steward, a bot on a server, answers picks of roles that it does not hold.

| Option | Verdict |
| --- | --- |
| The steward gives itself the role | It would read channels that nobody chose to show it, and needs the key from someone too |
| Ordinary holders deliver the key | They cannot see whether another has, so each would deliver to each newcomer |
| Ordinary holders deal on seeing an admission | They cannot see whether staff have delivered, so they would deal in vain whenever staff are online |
| **The newcomer deals** | Chosen. Only he knows that he lacks the key, and reusing cohorts takes no secret |

His keys link to no earlier epoch, so he cannot read the channel's name. Holders can see that in the header, so one of them deals once more. That is two rotations for each batch of newcomers, and none while the role's own staff are online.

A deal had to fit one request. A role that was given to 2,000 and never rotated needed a whole tree at its first removal, and stopped. 

| Option | Verdict |
| --- | --- |
| Its own staff rotate once newcomers would take 300 wraps | Kept, since the next removal is then quick. By itself it left the stall after a raid, or after the demotion of whoever made the tree |
| A deal in many requests | Every one of the staff would download megabytes on any holder's word |
| The dealer publishes the pieces, and the steward only signs | They would be a stranger's envelopes, which their signer can delete, and history would go with them |
| **The dealer publishes them, and one steward fetches them and publishes them as its own** | Chosen |

## Found on the way

- Making a role mentionable notified its holders of every earlier mention that had been forbidden. A mention now counts only from the date of that edit.
- A follower was sent a post twice: live, and by its call.
- A post can reach a reader before the role that allows it. It was hidden for good, as a new moderator's was. It now waits for its `head`.
- History excuses a post that may precede its author's loss of the role, and that doubt ends only at a merge. So taking a role is confirmed by one, as a timeout is.
