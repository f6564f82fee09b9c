# Making tallies

[The verdict](one-verdict.md) goes by tallies and resets. This page is about who makes them, and how.

## The problem

A mark said "this store was given everything", which a wipe makes false. A tally says "these are the messages", which nothing does. The model of the design had one channel, no keys and no bytes, and its tallier read all history at every visit.
A real one has 1,200 channels, an address secret for every 64 epochs, and 3,000 messages a second. Nothing that she does at rest or at a start may grow with the community's age.

## Options

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How is a span read? | As a comparison that fetches all that it lists | A reader of its own would have had to deal with liars, junk and slow relays again |
| Does a refill tally what it copies? | No. A round of its own follows, and waits for it | That would save a second download, once for each device. But a refill copies only to the relay that lacks, and a tally needs a majority. Several refills of one scope can also run at once |
| Does a steward trust others' tallies? | No. Hers stand alone, and she reads only time that she has not read | Skipping what others have listed needs all their tallies downloaded, and her claim would rest on a signer who may be purged |
| What about time before her first round? | It is read only within a week of a change of relays or stores, and only where enough relays to save a message are unread | Always: every new device of every steward would download all history |
| Silent channels | Signed when they next speak, after a change, or daily | Each round: 1,200 envelopes a minute for nothing. One tally for all silent channels of a scope: a quiet channel's page would download one for each day |
| Where are tallies? | Under the scope's address secret | Under the control key, as lists of copies are. Anyone with an invite and a relay could then read who tallies a private channel |
| Sharing the peak | Four fixed shares by channel id, each with its own record on disk | Shares that depend on who is online: a steward who takes one over could not tell what she has read of it |
| What stays on disk? | The last 16,384, read only when most relays lack the last one | All: 66 KB a second at the peak |
| Who gives a wiped stock relay the start of the log? | Staff after a reset. Members too, unless a possible holder is out of reach | Staff alone, as designed. Three tests showed the price: with no staff online, the genesis died with the last disk |

## Costs

A steward of 300 silent channels on three relays, on a virtual clock (`hostile::tallying`):

| Addresses that each channel has had | Sent in an hour at rest | Sent in four minutes after a start |
| --- | --- | --- |
| 12 | 3.56 MB | 213 KB |
| 48 | 3.80 MB | 214 KB |

That includes the comparisons, presence and syncs. The peak was not measured with tallies. By arithmetic they add 13 bytes a message, and stewards download all chat once between them.
Each round still walks the scope's rotations in memory a few times, as a comparison does.

## What went wrong

- **The first round began two seconds after a start.** Stewards who connected together all took themselves for the first, and each tallied 5,000 posts. A start among 1,200 channels sent 827 KB against a limit of 720. It now waits a minute, and that start sends 515 KB.
- **A round copied to every relay that lacked something.** So a liar that discarded copies was filled again outside the refills' budget. A round now copies only what most relays lack.
- **One tally took the one token** of a relay that allows an event a second, and a post waited 4.8 s. Tallies now wait while relays throttle.
- **Announcements worked on stock relays only.** They relied on the envelope's signature, which feeds leave out of streams. They now have one inside.
- **A follower who had the post already was shown it twice.** She now remembers the last late envelopes that she got.
- **A steward downloaded twice the chat that she followed,** 2.41 times its size against a limit of 2. A round now takes what she has been sent, if most relays list it.
- **Three liars could have stopped all tallying,** by being the only sources of a round for earlier time and dragging it out. Found by reading. Such a round now ends after a minute without a find.

## Relays that are replaced in quick succession

A test wiped three relays in turn within three seconds, each after a whole refill, and expected a whole read. It now gets an incomplete one, and the test waits for a tally between wipes.
Claiming dates up to the present would pass it. But a post can be acknowledged by one store just before its wipe and by the next just after it was read, and a claim would then hide its loss.

## Not done

Marks still decide when relays are compared, and receipts still say what a move has copied. No reader goes by either. Replacing them needs tallies of the log's own envelopes, which were never modelled.
Tallies name no files. An envelope that a sender repeats after its date was tallied, and that reaches most relays, is in no tally unless a follower meets it over five minutes late.
