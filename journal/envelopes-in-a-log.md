# Envelopes in a log, and posting lists in blocks

## The problem

One relay was profiled for 40 s of a cut of Tidewater (3,000 connected, on a busy host, where it took 917 messages a second).
The store was 55% of its time: the readers of the disk 34%, the writer 12% and compaction 9%. Signatures were 11%.

- An envelope made ten entries of the engine: its JSON, six index terms and three arrivals. Each cost about 8 µs, mostly cache misses in the
  skip list and copying in compaction.
- Reading an entry cost 0.5 µs, and starting on an address about 10. A comparison of relays starts on 512 addresses for each page.
- Nothing was indexed by address and write key. After a rotation, each guarded reader had the relay walk all of its channels.

## Options

| Option | Entries for a message | Why not |
| --- | --- | --- |
| Fewer plain entries | 4, or 7 with the indexes that were missing | Gains a third at best, and reading is as dear as before |
| Sorted files ingested in bulk | 7, without the skip list | Not atomic with the commit, syncs several times under the journal's lock, and compaction stays |
| Segment files of our own | none | Finding an id or a quiet address among many segments needs an LSM tree. It would also have to earn again all that the fault tests have shown of this journal |
| Blocks that may overlap, within a bucket of dates | 2 | A flood with one date makes every page read all of it |
| **Blocks that never overlap** | 2, and about a fifth of one for blocks | Chosen |

These were reasoned from the profile. Only the last was built.

## The design

A commit writes the envelope in binary under its offset, and its offset under its id. The first table only grows at its end, so compaction
moves its files without reading them. The journal, the sync and the undoing of a failed commit are as before.

The five posting lists of a message (address by date, address by offset, address and write key by date, write key by offset, everything by date)
gather in memory. A list is written out, 32 postings to an entry, when 26,000 messages have come since it entered the buffer. A mark says
below which offset the blocks are complete, and a start rebuilds the buffer from there. Adding a posting twice does no harm.

A page by date at 32 or more addresses first goes through the list of everything, and turns to the addresses' own lists when a sample shows that
too few match. A page by offset under write keys is narrowed to the offsets between the first and the last envelope of those keys.

A list with at most 256 postings on disk is kept in memory once it has been read, in 32 MB for all. [What a relay costs](what-a-relay-costs.md) has the gains.

There is no list by author. The lists about a demoted moderator walk the control log, which does not grow with the chat, and a crowd shares one walk.

## Wrong guesses

- The buffer was first written out in the order of its keys, whenever it was full. The model test found that removals, which write out the lists
  that they touch, kept it from ever filling. The mark then stood still, and a start would have read the whole log.
- The trial that looked for a kept page again on the reader's thread kept what it had found before, so a page could have exceeded its limit.
