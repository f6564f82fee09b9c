# Sharing a relay's disk

**The problem.** One stranger filled a 50 MB quota in 21 s, after which the community could neither post nor ban. The limits were on rates alone.
`--retention-days` deleted the log and keys with the chat, stewards uploaded the expired chat again for ever, and `moot_relay_refusing_events` stayed 0 on a full quota.
[Shares and passes](../docs/reference/passes.md) says what was built. The options below were reasoned and not built, unless a figure is given.

## One address

| Option | Verdict |
| --- | --- |
| A fixed number of bytes for each address, or for each day | An honest refill is a whole history from one address. Any number is too small for a large community, or larger than a small disk |
| A count that decays | Then one address fills the disk, only later |
| **A part of the room that it finds** | Chosen. It needs no size, and whoever has stored little always gets in. It is the "dynamic threshold" of switch buffers |

The part is three quarters, so that a wiped open relay takes back a history of up to that much of its quota from one steward. Each further address takes three quarters of the rest, so a handful
[still fill an open relay](bugs/many-addresses-exhaust-a-relay.md). Storage goes by the IPv6 /48, since one subscriber may have 65,536 /64s.

## Telling members from strangers

The starting design charged each envelope by what it carries: its author or its write key. Reading the client showed that this refuses honest traffic as soon as the common share is full.
Attestations have no write key, and a message counts no more acknowledgements than its attestation has. Receipts, loans and members' marks have none either. Refills are under old write keys, which the banned hold too.

| Option | Verdict |
| --- | --- |
| Give every envelope a write key, and list the keys of every private channel | Leaves refills out, and most staff do not know a private channel's key |
| A second signature beside each such event | Needs no URL and no state, but costs a signature check for each refilled event, and changes the frame that all relays share |
| NIP-42 | The same idea as a pass, with a challenge to wait for and a second kind of event for the pool to send |
| **A pass on the connection, as an ephemeral envelope** | Chosen. It goes through the existing queue, and one write key covers private channels, attestations and refills. The price is that the relay must know its URL |

Members show a pass only when they publish. Otherwise each rotation would cost a relay one signature check for every connected member, in the second in which it is busiest.

The design had each key name its own appointees. But then a moderator who is banned by the owner stays listed until whoever appointed them is online. So each listing names all juniors, and the newest from above decides.
Its version was first to be the log's frontier. That falls when a long chain turns out void, which would have left an absent signer's stale listing in force. So it begins with a date.

Equal parts for 231 staff would give the one steward who does the work 1/231 of the share. The same "part of what you find" rule, nested along who named whom, needs no division and gives puppets nothing:
in the unit test, 190 keys named by one moderator take 4,900 of 6,400 bytes together, as one would. Counting each epoch's key apart is what makes a rotation give the members room again after a raid.

Counts are kept in a file beside the store, by payer and date, so no event records who paid for it and the store knows nothing of quotas.

## What expires

The design wanted a tag for the class of retention. A new tag changes the envelope's fixed shape, which older clients and relays would refuse, and leaves all stored chat unmarked. A well-known address would let anyone list all chat.
**Having a write key** already divides nearly everything correctly, stored history included. Marks, lists of copies and deliveries of earlier keys were given one that means nothing, at about 170 bytes each.

The design also let all deliveries expire. A joiner is in no cohort until the next rotation, so in a quiet community a restored device would then need a steward to read at all. Only deliveries of earlier keys expire.
They are the large ones, and open only chat that is older than they are.

## Backups

The database has one owner, and copying its files while it compacts is not safe. A Unix socket in the folder fails on paths of over 108 bytes, and breaks `cp -r` after a kill. A port needs a token.
A named pipe that the asker makes, and the relay unlinks at once, has neither fault. The backup is an import of that stream, so every signature is checked again, and the result does not depend on the engine's files.

## Wrong guesses

- With a few hundred bytes left, three quarters of them fit no event, so every new address was told that it had had its part, and no alarm rose. The test on real processes found it. An address is now blamed only if it has stored more than is left.
- The check of a new relay counted its pass among the test messages, and then said that the relay had not given one back.

## Cost

Under callgrind, a release build with `--carry` took 2,000 messages from `moot send --lines` for 1,564 million instructions, its start included. Finding room for them took 5.2 million: 2,600 a message, or 0.33%.
That is the dearest path, with the write key, the share and the address all counted. A backup of 30,000 events from a running relay took 2.0 processor-seconds.

The server guide was followed in a private mount and network namespace, with Debian's Caddy and Prometheus and a certificate from Caddy's own authority. The alert fired on a full quota.
No systemd ran there: the units passed `systemd-analyze verify` and `systemctl enable`, and their commands were run as their users. So their sandbox settings have not been tried.
