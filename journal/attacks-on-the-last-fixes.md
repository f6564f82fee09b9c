# Attacks on the last fixes

An independent review attacked six fixes, mostly on the virtual clock. It used no browser.

| Fix | Attack | Result |
| --- | --- | --- |
| [Asking one relay for busy staff](bug-stream-delays-members.md) | An honest admin signs 200 rotations, and three relays hide the next | **Broke:** a send under the old key. [Fixed](bug-busy-staff-go-unheard.md) |
| | An honest, busy moderator signs several bans in one second | **Broke:** the last was missed. Fixed with it |
| [Traces](bug-sitting-staff-delete-a-rotation.md) | The reader follows, and asks for no page | **Broke:** no gap was reported. [Open](bug-follower-misses-a-deleted-rotation.md) |
| [Heavy syncs](bug-heavy-syncs.md) | The same junk, at other times | **Broke:** a ban took 50 s. [Open](bug-heap-keeps-the-owners-line-full.md) |
| [The look under a pack's mark](bug-uncited-under-a-false-pack.md) | The packer's equal puts 40 or 200 pieces of junk, small or large, or events that are not envelopes, on top of the ban | Held: `hostile::false_marks::nor_does_it_if_an_accomplice` |

These were only read, and no flaw was found.

- **Grants in attestations.** The member's signature does not cover them. But each is verified and must be the one that the event before it names, and a copy without them does not displace a whole one.
- **The owner's voucher.** Its address is that of one store, and only the owner's key counts there, so neither a replay nor other staff can give one.
- **Archived withdrawals.** A name takes the member's secret key, so nobody can cancel another's work. Former staff still ask for their own.
- **The app's address.** Each run has a worker of its own, and nothing in the app builds an address from that of the page, other than its fragment.

Homes and relays' data from 8d005a7 and 3dc163f were opened by the new program, on three real relays, and those from 3dc163f also with the old relays still running. Reading, sending, a ban by name, a rotation, a new join and a demotion all worked, and the newcomer read everything.
