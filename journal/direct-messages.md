# Direct messages

**Problem.** Two members need a conversation that staff can neither read nor find in the log. A private channel will not do: its roster is in the log, and staff make its keys.
Yet everything that makes a channel dependable (the outbox, pages, gaps, edits, files, the verdicts on removed authors) should hold for it without being written twice.
And a member who has none should pay nothing. [The protocol](../docs/reference/protocol.md#direct-messages) has the format.

## A conversation is a channel

It has a channel's id, and goes by the community's roster and epochs. Only its chat key and its address differ. So the parts ask one question, `core.scope_of(channel)`, where they used to read the scope off the id,
and the store, the pages and the app's timeline do not know the difference. A `Room` enum would have said more in the types, and touched every signature and record that holds a channel.

| To hear a conversation | Why not |
| --- | --- |
| Follow it like a channel | Each has a mark of its own to keep, and "followed" is the caller's to say |
| In the stream for mentions | That stream gives only the newest 500 after an absence |
| In a stream of its own | One more subscription on every relay, and some allow few |
| **In the stream for chat, from the mentions' mark** | Chosen. A flood of junk in a followed channel can delay it |

The member's list of choices shares the mentions' filter. That one address is all that a member without conversations pays.

## Only its two members can copy it

Stewards refill and move everything else, and cannot find a conversation. Lending them its address would show who talks with whom. Sealing the messages again would need the other's signature, which covers the envelope's key.
So each end keeps whole envelopes. They are records that a start does not load, since a bot may have very many. Streams leave out signatures, so the other's envelopes are fetched a second time, in batches.

We guessed that one pause of 30 s between those fetches would do. But a request is fetched without being kept, so a `moot dm` that answered one had exited before it kept anything, and a move lost the first message.
Accepting now starts a fetch at once. `e2e::direct` found that, and the simulator's members, who stay online, had not.

## A page after a change of relays

New relays that had never been given a conversation answered as ones that held all of it would. So a new device showed an empty page and called it whole.

| Option | Verdict |
| --- | --- |
| The owner copies everything under the community's write key, unread | She could not tell it from any member's junk, and would list every conversation's address, times and sizes |
| Go on reading the retired relays | The owner is told that she may switch them off |
| Mark every page from before a move, for good | True, but `moot read --dm` would never succeed again |
| One member's word that it is all there | The other may have written while she slept. `hostile::direct_moves` plays that |
| **Each member vouches for what their device wrote** | Chosen. It costs one envelope for each conversation, device and change, and one query before a page until both are read |

Only the last was built. A voucher goes out once a majority has the messages, and not with them, or one liar could show it and hide the rest. It is read before the page's search, for the same reason.
Our first version took a relay that had *refused* a copy for whole, and vouched falsely. A device that came after the move vouches for nothing before it. An unanswered request gets no voucher, which would tell a stranger that its recipient is online.

Two things cannot be known. A member may have had another device, which wrote and has not been back. And a device may be gone for good, as a banned member's is. So the gap never quite closes: after both vouchers, or 30 days, it stays as a note that does not make the page partial.
The price is an alarm for a member who was online all along, until the other returns.

## Where it departs from [the settled format](the-new-formats.md)

- A note was to be left out if either had written in the last day. A sender whose first note was lost would then never send another while she kept writing. Now only the other's post, or a note on a majority, counts, and a post is not saved before its note.
- A note from someone timed out or locked down was to be dropped. It may have been sent before that, and called saved, so it waits instead.
- A client was to listen to 100 conversations. No note comes while one is in use, so a bot's 101st would have gone deaf. Those of the last two days are added, up to 1,000.
- A choice under the member's own key switches requests off, since blocking is no defence against free accounts. Notes wait meanwhile. Dropping them, as we first did, lost posts for a day after requests were on again.

## Costs

From `hostile::costs`, on eight relays. [Performance](../docs/performance.md#direct-messages) has the times.

| An idle member, in a wave of ten bans a second | Without conversations | With 30 |
| --- | --- | --- |
| A minute | 72 requests, 402 KB | 72 requests, 401 KB |
| A rotation | 24 requests | 24 requests |
| A reconnection | 106 requests, 5.9 KB sent | 125 requests, 10.3 KB sent |

Twenty messages in a minute cost their recipient 26 KB and 21 more requests, and a bystander nothing.
