# Filters

Communities that come from Discord expect AutoMod. There no server reads the posts, so every client has to enforce it, as it does bans.
[The reference](../docs/reference/filters.md) says what filters do. This says why.

## They needed no new format

They are five [extensions](one-switch-of-format.md) that take the permission to moderate, so order, undo, cuts and a change of owner came for free.
Each blocked entry is a field of its own, and two moderators who add at once lose nothing. Its subject is random: whoever has had an invite can read fields, and could test guesses against a hash.

The default limits are not written to the log. A limit is stored plus one, so the 0 that an undo leaves means the default, and not "off".
So the defaults also begin in an older community, when it switches.

## The defaults

The tests, stories, demos and lab loads were the sample of honest use. They say one text many times in one channel, and greet many channels with one word.

| Tried | What it caught | Kept |
| --- | --- | --- |
| The same text, a few times anywhere | "lol", a bot's status lines | As `--any-repeats`, off |
| The same text in over 6 channels | Two tests that say "hello" everywhere | Yes, except for one short word |
| The same links in over 6 posts, whatever else they say | Nothing | Yes. Scams vary the words, and cannot vary the link for free |
| Over 20 different mentions in 30 s | Nothing | Yes. It is more than one post can hold |

## Counting without a server

A sender counts over 30 s and a reader over 25 s, so an honest post is not marked because its date shifted a little.
A reader has three ledgers for an author: timely, late and fetched. With one, a relay could replay her old posts and use up what she may say now.
A late post counts for when it came, or backdating would get round everything.

Nearly every post has neither link nor mention and is never repeated. It gets one slot in a table of 256, and its author gets a ledger only when a slot is hit again.
All of it has a fixed size and is in memory, except that a sender stores her own ledger, since each command may be another process.

The lists are also applied when the archive is read, as [bans are](judging-at-reading.md). So blocking a domain after the scam folds what is already there.

## Look-alikes

Matching on Unicode's skeleton alone catches innocents: it makes `rn` of `m`, so "bum" blocks "burn", and `l` of `I`, so "mall" blocks "MAIL".
It also makes the Russian `сор` the English `cop`, and the Turkish `sık` another word.
So a text has two spellings, as written and as it looks, and the second counts only where scripts are mixed or a letter is no ordinary one.
Both go through one `aho-corasick` automaton, with the edges of words as part of the pattern. There are no regular expressions, so time is linear whatever staff type.

## What a steward sees

It hears floods on the stream that follows channels. A stream of its own would share the table of seen messages and take them from the reader, and polling misses backdated posts.
The price is that a guarding steward stores what it hears.

A scam that runs through an honest client is refused at its seventh post, and nobody ever sees a filtered one. So using up all the repeats of one link within 10 s is a flood too.

## Removing many posts

An edit for each post would need them all fetched, and would grow the log by the size of the flood. One field for a member holds stretches of time instead.
They go by a post's date. The time in its id is its author's to choose, and wraps.

## What it costs

The matching by itself, on one core of a loaded Xeon, best of nine, with a message of about 100 characters and 1,000 words and 1,000 domains blocked:

| | English | Russian |
| --- | --- | --- |
| The fingerprint for repeats, which every community pays | 0.07 µs | 0.7 µs |
| The lists, at first | 3.6 µs | |
| The lists, with fast paths for ASCII | 1.5 µs | 9.7 µs |

[A delivery](what-a-delivery-costs.md) costs a real client about 89 µs, and a lab reader that shares its work about 13 µs. Building the automaton takes 1.5 ms, once for each change.
The worst texts of 32 KB that we could make take 0.4 to 2 ms, and 19 ms if each character expands to six. U+FDFA, which expands to 18, took 60 ms and is now left as it is.

The first version took a delivery from 9.4 allocations to 15.5, which the tests of costs caught. Small vectors and the table of first posts brought that back under their limit of 10.

Built without LTO, the browser's module has 16.5 MB, and builds of neighbouring commits have 15.8 to 16.1 MB. The tables of confusables, scripts and categories are the first thing to trim.

Tidewater's peak has not been run with filters on.
