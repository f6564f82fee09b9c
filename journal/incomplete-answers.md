# Incomplete answers on the command line

## The problem

An independent review delayed every connection by 2.5 s, as Tor may. `moot read --timeout 60s` printed nothing and exited with 0.
There were two causes. A command gave up on relays after 2 s whatever `--timeout` said, because the client's status did not tell
a relay that was still connecting from one that had refused. And a doubt was only ever a warning on standard error, so `[]` from an
offline client looked the same to a script as an empty channel.

## The decision

A command now waits up to `--timeout` for any relay whose first attempt to connect is still under way. Relays that refuse still cost
only 2 s. Every command that lists or reads something prints through one function, which knows the doubts raised so far.

| Way to mark an answer | |
| --- | --- |
| An exit code alone | Lost in `moot read --json \| jq`, which is how most scripts would use it |
| An object around every answer, with a `complete` field | A script that forgets the field is still wrong without noticing |
| Fail, and print nothing | A member who is offline could not read their own disk |
| Exit code 4, and a different shape only when incomplete | Chosen. A script that expects a list fails on the object, and one that wants what there is reads `partial` |

History counts as incomplete when three relays did not answer, because a saved message may be on only three. The app already used that
rule, and both now share it. A stricter rule would have marked every answer in a community with one dead relay, and people would learn
to ignore it. A list cut at the default `--limit` is incomplete too, but not one cut at a limit that was given.

Two existing tests read with five and seven of eight relays down, and expected exit code 0. They check the same contents as before,
and now also require the mark.
