# Slow lines and small pages on stock relays make a client miss deadlines (open)

**How it shows.** In about one simulator seed in two thousand, a client is late. Nothing is lost. These fail at 435b7ab with `moot-lab simulate FLAGS --seeds SEED`.

| Seed and flags | What happened |
| --- | --- |
| 72003315, `--compound` | Three channels' history had not ended after 20 s. One distant stock relay gives five events at a time, and the pages waited some 8 s each for it. |
| 72001597, `--compound --insider` | The same, with two such relays. 63001149 is like it. |
| 72000550, `--scarce --compound --insider` | A new device on a line of 500 kbit/s to eight relays, four of them stock, adopted a rotation after 20 s. Its history was late too. The three messages that the report calls never sent are most likely three that the script sent only after the judged time, and they were saved. |
| 41001108, the same flags | On such a line, a key came after 16 s, and messages from a partition were not shown 25 s after it healed. |

The three new seeds pass at 120caf3, but any change to the client changes what a seed plays. Of the older ones, 63001149 and 41001108 fail there too.

**Cause.** A stock relay cannot list ids, so each sends its own copy of everything. A page waits for a relay that is still answering, because it may be the only honest one that saved a message.

Seeds 422595 and 423747 with `--compound` fail so at 0b33b0e and fd9e105. Each has a stock relay with pages of five, some 0.4 s away and back, which was sent 55 and 82 requests in the 20 s and was still answering.
A second that holds five or more events is split by bucket, one request after another. In 422595 one such second took eight of those. A page stopped waiting among them, and the next made all eight again, which took 3.6 s.

**Fix.** None has been tried for these seeds. Waiting less [loses messages](page-leaves-two-slow-relays.md).

**Test.** `hostile::peak::history_comes_within_20_s` is expected to fail. Its 120 messages take 32 s beside a relay with pages of five, and 16 s with pages of 500.

**Cost.** None, since there is no fix.
