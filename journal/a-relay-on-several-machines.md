# A relay on several machines

**The problem.** With all 40,000 members connected, each honest relay would send over 1.5 Gbit/s, which is more than a small server has. [The guide](../docs/guides/cluster.md) says what was built.
We write no consensus: the processes share one Kafka partition. Unless a figure is given, the options below were reasoned and not built.

## The engine and its settings

These were measured before the relay used Kafka, on two clusters of three 4-core VMs, with 500-byte records.

| Choice | Evidence |
| --- | --- |
| `flush.messages=1` | Eight power cuts of all brokers lost 0 of 17 million records. Without it, two runs lost 241,949 and 260,038 of 330,000, and reused offsets |
| Short timeouts | Losing a machine cost 1 to 3 s, against 7 to 28 s with the defaults |
| The kernel's own socket buffers | p99 at 30,000 records a second was 48 to 62 ms, against 356 to 587 ms |
| rdkafka | No duplicate in any run. rskafka made up to 23,448, and has no timeouts |
| Not NATS JetStream, nor etcd | The first lost acknowledged messages to one flipped bit. The second is not made to keep history |

Kafka has three measured holes. After a crash of all brokers it may elect one with a damaged or empty disk: that lost half of the records in 2 of 7 runs with a flipped bit, and all in 1 of 5 with an empty disk.
It serves damaged records unnoticed. And one slow disk slows every write. So `scripts/broker` checks a folder before it starts a broker, readers check CRCs, there is an alert on the time of an append, and the processes' own stores mend the log.

## Offsets

| Option | Verdict |
| --- | --- |
| Each process numbers the new envelopes in the log's order | Dense, but all must agree for ever on what is a duplicate. One slip and positions are silently wrong |
| **Kafka's offsets** | Chosen. The log in memory has no holes, so any other record takes a blank entry that matches nothing |

The time of arrival is the leading broker's, since write keys close by it, and a process that catches up must judge as the others did.

## Knowing that a reader is up to date

| Option | Verdict |
| --- | --- |
| A lease: answer while the log was seen in the last second | No wait, but a sync could miss a rotation that another process has acknowledged |
| Ask the leader for the log's end | A deposed leader on our side of a partition gives an old end |
| **Append a barrier, and read it back** | Chosen. It is exact, since only a committed record is read. All waiting requests share one, at most every 10 ms |

Requests are held as whole messages, before they are parsed, so feeds, lists and NIP-01 queries needed no change.

## Noticing a loss

At a start, the store's last envelope must be at the same offset in the log. While running, a reader that has heard nothing for 2 s asks again for its last record and compares it: the log could have been cut and have grown back.
The design kept old incarnations valid up to where the next begins. That is wrong here, since offsets below that point may have been reused before anyone noticed. So a loss begins a new store, and every old position resolves to 0.

Two cases go unnoticed. One is a loss of only those records that no process had yet stored, while all are down: about 20 ms of them, and any barriers since the last envelope. The other is the time before the first process that holds the lost records is running.

## Trials

- **The first benchmark dropped its readers.** The follower handed a shard thousands of events at once. The shard queued them all for 1,000 subscribers before it wrote any, and disconnected 163 for their memory.
  The follower now keeps a shard's mail to what its subscribers can hold. After that, six runs of six ended whole.
  We guessed that a single relay, paced by its own signature checks, is safe from this. It is not: on one core it lost readers in the same workload, as did the code from before this work. So there is no figure for what Kafka costs one process.
- **The fault tests passed at their first run,** on a machine with a load average of 235 on 32 cores: 45,433 events held, and a feed that changed process 163 times had each exactly once.
  Killing the leader held readers for 2.6 s, a follower for 2.2 s, and a relay process for 1.0 s.
- **On twelve quiet cores,** with a release build and up to 2,400 events a second, those were 2.4 s, 1.4 s and 0.1 s, and all three brokers at once 8.1 s. Both tests took 31 s. That load is far below a peak, and a killed process resets its connections, which a dead machine does not.

## Left out

Retention would need the log trimmed, and then a way to copy a store between processes. Files would need a shared folder. The tests kill processes, and cut no power: that part rests on the measurements above.
