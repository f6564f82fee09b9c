# Following the README as a new user

An independent review made a fresh clone of 120caf3, and gave the commands of the README, [cli.md](../docs/reference/cli.md), [bots.md](../docs/guides/bots.md), [local-api.md](../docs/reference/local-api.md) and [relay.md](../docs/reference/relay.md) on real processes.
The `.example` relays were replaced by `moot relay` on this computer, so `wss://` and the reverse proxy were not tried. Nor were the benchmarks or `make fuzz`.

| Step | What happened |
| --- | --- |
| `make demo` | It built and ran. In Chromium the owner sent a message, and a bot answered. The commands that it prints worked, but for one (below). An interrupt removed its folder |
| A community on three relays, an invite, and four newcomers | They joined within two seconds, and chat, replies, edits, search, private channels and restrictions worked as described |
| A ban | The banned account could not send or join, and could not read the next message |
| The two example bots | `dice` and `ping.mjs` answered |
| A change from three relays to eight others, after which the old ones were switched off | It took 8 s. New devices with only a key and the address read every message, those of a private channel too. Members who had been away needed `moot recover`, and then sent what they had queued |
| A raid, a stolen key, a passphrase, and a rescue with six of eight relays gone | As described |
| A relay's `export`, `import`, `--mirror` and metrics | As described |
| Homes and relay data from 8d005a7 | The new program read them all. The old one then refused a home, with a clear error |

At 435b7ab, with the faults below fixed, the demo and its ban, the community, the invite, the ban and the change of relays were played again from the command line, and worked. So did a home and an invite from 8d005a7. That program calls a new invite damaged.

## What was wrong

- [The demo suggested a ban that was refused](bugs/demo-suggests-a-refused-ban.md) once three relays had been killed.
- [A message that waited for slow mode blamed the relays](bugs/slow-mode-blames-the-relays.md).
- [`outbox --cancel` with the start of an id](bugs/short-id-is-called-carried-out.md) said that the work had been carried out.
- [`channel remove` said that it had taken out](bugs/outsider-is-reported-taken-out.md) someone who was not in the channel.
- The README put a relay's data in `/var/lib`, where an ordinary user cannot write.
- Nothing said that invites stop working once the relays that they name are switched off, or what the lines that begin with `changed:` are.
- After a rescue, reads exit with 0 while most former relays are gone. That is meant, but only the protocol said so.
- The protocol still said that a queued ban never gives way to anyone else's decision, and the threat model that history under junk is not found above 14,400 keys.
- The relay's document said that one address cannot take it from the others. [It can fill the disk](bugs/many-addresses-exhaust-a-relay.md).

A script also checked that the documents' links and anchors resolve, and that the tests, stories, scenarios and `make` targets that they name exist.
