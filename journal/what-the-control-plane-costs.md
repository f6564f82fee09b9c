# What the control plane costs

**The problem.** At Tidewater's peak most members read nothing, and yet following the log took about ten of the lab's cores. Several fixes had also raised these costs without any test noticing.

**How it is measured.** `hostile::costs` counts requests, bytes and signature checks on the virtual clock, with 231 staff, eight relays and ten bans a second, and fails if one grows. `hostile::deadlines` does the same for times.
The figures below are theirs unless they name the lab, where they are single runs on a busy machine. A change's own gain is what is lost when it alone is switched off.

## A reconnection

| After 5 s away | KB in | KB out |
| --- | --- | --- |
| With both | 41 | 115 |
| Without resuming from positions | 126 | 323 |
| With the list of removals made again | 142 | 409 |

What went out was nearly all the staff's keys in filters. With [those named](naming-sets-of-authors.md), the whole is 51 KB. Positions are not stored, so a restart still takes 338 KB.

A relay may resume with 512 events or 96 KB. Without the bound in bytes, one that was flooded by a member of staff sent 5.5 MB, and now 1.0 MB comes in all. A gap that is too long for that fetches nothing by position and goes to the packs: after 100 s away, 985 KB became 322 KB.

## A first join

The signatures in packs are checked in batches, as BIP 340 describes. A batch accepts exactly what single checks do, and one that fails is checked singly.

| Signers | Signatures | µs each, singly | In a batch |
| --- | --- | --- | --- |
| 8 | 48 | 45 | 32 |
| 200 | 400 | 51 | 31 |
| 200 | 2,800 | 40 | 17 |
| 200 | 10,000 | 39 | 11 |

In the lab, signatures went from 36% to 19% of the time of members who fold for themselves. The download is unchanged at about 5.9 MB, of which the log itself is 5.2 MB.

**Rejected: letting a signer's newest signature vouch for her earlier events.** An event's id leaves out its signature, so a later event vouches for the content only. A packer could spoil a signature that nobody checks, and a newcomer would store and pass on an event that others refuse.
A signer could also cite an event that she had signed badly, and split those who came by the packs from those who saw it live.

**Tried and left out: taking only each tier's newest event while the packs are read.** With large events the newest 16 are most of the log, and on the lab's thin line this took 1.04 MB and 30 s to 0.73 MB and 21 s.
That still missed the deadline, and it cost every other join 25 requests. Doing it only once a large event has come is too late to save anything.

## An idle member

A minute of the wave takes 402 KB, 72 requests and 613 signature checks. A rotation takes 6.7 KB and 32 requests, and a demotion 12 KB and 41.

Several parts scanned the whole log at each start or rotation, and now use indexes in the authority. In the lab that took a second of the wave from about 530 µs to 430 µs. An event that comes before its parents waits outside the fold, since parking it there costs half as much again.

## Stewards

| For 80 joins, one in reserve | Before | After |
| --- | --- | --- |
| Frames, with requests and ids in longer batches | 385 | 141 |
| Signature checks, with requests checked only if unanswered after 3 s | 259 | 34 |

Comparing the relays over 3,000 posts took 288 lists and 1.6 MB of requests. With each slice naming only its own addresses it takes 168 and 0.67 MB.

## Deadlines

| | Before | After |
| --- | --- | --- |
| A return beside three liars, not waiting for those caught withholding | 3.2 s | 0.7 s |
| A join, the same, and without an idle member's batches, which costs it 24 requests | 5.1 s | 0.9 s |
| Adoption after a silent cut, with [the lull noticed](bugs/reconnection-in-a-wave-adopts-late.md) | 14.6 s | 5.5 s |
| A lockout when all the stewards' answers take 5 s, counting a batch from when the last was begun | 55 s | 50 s |
| The same beside liars and restarts, allowing also for another steward's late rotation | 72 s | 57 s |

**Wrong guesses.** We expected lockouts of minutes when some stewards are slow, restarting or demoted. They took 38 to 41 s, and only slowness of all of them at once matters.
A first version of that allowance let a moderator put a ban's rotation off for ever, by rotating without it every 28 s. An older test caught it.
Letting a connection carry two requests of one priority sped up a start, but it starved a slow line, and was dropped.

[A second round](the-control-plane-by-its-profile.md) went on from a profile.
