# What the hostile tests found in the pool

The hostile tests were written against the old transport. Playing the same situations against the pool found six faults.

| Fault | Found by | Fix |
| --- | --- | --- |
| A stock relay could overflow a date cursor | `fuzz`, seeds 11 and 13 | Saturate |
| A former address was dropped as "read" on connections that were dead, and a message was lost | `moved_addresses` | The relay must have answered a sync that was sent after the senders had moved |
| On reconnecting to a stock relay, a control event dated over a minute before our position was never read | `overtaking` | Control streams start from the newest few on each connection to such a relay |
| A rotation that a stock relay did not push was never found, since a sync there asks for nothing | `held_messages` | A message under an unknown key has us ask those relays for their newest rotations |
| After a suspension, the same let a client seal under the old key | `sending`, once it was played on stock relays too | List the control events of the absence again before a sync counts |
| A returner downloaded 246,581 bytes where 184,666 would do | `returning` | See below |

For the two about syncs, we considered having every sync on a stock relay list the newest control events. That would send the staff's
keys, up to 64 KB, and bring whole envelopes every 5 s. So a stock relay that silently drops a live event for a client that is
running is still noticed only through a later event, a message or a new connection.

The extra download had two causes. A fetch of four packs got the same 250 ms as one short message, so each id in a query's fetch now
gets that long in turn. The price is that a relay which stalls holds up the fourth for a second. Queries for a rotation keep the short
wait. Also, a client that had been paused blamed the relay before reading its socket, so the wait now starts again once after a pause.
Without this second change the download was still 246,602 bytes.

Four tests in `outsiders` passed without testing anything. They wrote at the control address, which clients now read only from staff.
We found them by counting the forged envelopes that reached no client. They now write at the rotations address too.
