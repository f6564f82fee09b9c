# Smaller postings

**The problem.** A relay kept 1.37 KB for a message of 84 bytes of text, or 360 GB for a day of the peak. The aim was a third of that. **It is missed: the gain is a fifth.**

## The floor

The envelope is 540 bytes, and a relay must give it back as it was signed. Its two signatures, two keys and padded content do not compress. With its id, its time of arrival and the engine's own bytes it takes 635 in the log.
So a third, 460 bytes, cannot be had without another envelope. The rest was the index: five postings of 128 bytes, one with 32 more.

## Options

| Option | Bytes of a message's postings | Verdict |
| --- | --- | --- |
| As they were | 672 | |
| The engine's LZ4 on that table | About 400, by estimate | It is fixed when a table is made, so no present relay would gain. Nor would the journal or the memtable |
| **Each posting as it differs from the one before, and only arrivals in the list of a write key** | **About 310** | Chosen. Older blocks are read as they are, so nothing is rewritten at an upgrade |
| The same with short ids in two lists | 40 less | A posting would then hold an id that is not the envelope's |
| Postings without authors | 128 less | A list by author, which is how readers get past junk, would load every envelope |
| A write proof once for each author and epoch | 97 less in the log | Not built. Removal and salvage would need to count references |

## Results

`moot relay import` of 300,000 messages of old-harbour's past, one run each, side by side on a busy machine. The new build was a test build and the old an optimised one, so their times do not compare.

| For a message | Before | After |
| --- | --- | --- |
| The tables on disk | 1,404 bytes | 1,133 |
| Of that, postings, with blocks that await compaction | 749 | 476 |
| Written to the disk | 3.8 KB | 2.6 KB |

Both stores export the same events, and the new build exports the old one's store unchanged. In the unit test's live traffic, which has no compaction to wait for, a message is 796 bytes of keys and values, from 1,157.

**A wrong guess.** We expected about 930 bytes on disk. The likely cause is that an import does not come in the order of dates, so blocks are rewritten and their old versions stay until a compaction. That was not checked.
**Not measured:** the time of a page, which now unpacks a whole block of 48 postings.
