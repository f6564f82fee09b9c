# Ordering concurrent edits

Eight relays deliver control events in eight orders, and some of the signers are hostile. Every client must still arrive
at the same roster, ranks, banlist and epoch, and quickly enough to do so in a ban wave. The rules are in
[docs/reference/protocol.md](../docs/reference/protocol.md#authority). This is why they are what they are, and how they are computed.

## The rules: do not order at all

The test case is an admin who demotes a moderator while that moderator bans someone. These options were judged from
their specifications, source and bug trackers. Only the last was built.

| Option | Who does it | Why not |
| --- | --- | --- |
| One chain, which a server extends | Keybase | We have no server to trust |
| Sort the graph, breaking ties by rank, time and id, and replay | Matrix | A demotion that descends from a junior's event sorts after the backdated act that it should stop. Times can be forged. Nothing is ever final, and Matrix has fought "state resets" through three versions |
| Pick one branch and discard the others | Marmot | A ban can be on the losing branch, and a rewind limit measured from the local tip makes the result depend on arrival |
| A removal voids whatever its target did concurrently | p2panda, localfirst/auth | Right for the race. But someone removed can forge a concurrent counter-removal at any later time, and p2panda rebuilds all state at each fork |
| An arbiter finalises batches | ERA | Needs one party online. We kept the idea: any senior's rotation is a cut |
| Numbered editions, judged against the current roster | Concord | A demotion erases the moderator's whole record, and concurrent banlists overwrite each other |
| **Verdicts from ancestry alone, with only a higher rank able to end a term** | | |

Because only a strictly higher rank can end a term, whether an event is authorised depends only on events that outrank
it. There are no duels and no cycles, so there is nothing to sort. Ids break ties only between rival rotations and rival
editions, where either winner is safe, because ids can be ground.

The price is that an honest ban that races its signer's demotion is void. The fold says so, and why, so that an admin
can sign it again.

### What drafts of the rules got wrong

A model with random histories and a hostile reading found these before any code. Counts are of 3,000 histories.

- Rule 8 first asked only that a removal be in the epoch's past. In the very race above, with all staff honest, that left
  a banned account holding a sendable key: the ban was void for the rotator, and a rival rotation then made it final.
  Hence the *audience*. It also asked for every ending, so banning former staff again stalled everyone.
- A shielded demotion was first wholly void, so a backdated promotion revived an ended term. Then staff cited only
  counting events, so a shielded ending never reached a rotation's past and held sends for good.
- Without the rotation clause of rule 3, an admin's backdated demotion erased a moderator's record (87 histories).
  Without rule 4, banned accounts held rank (380). Without rule 8, senders returned to an epoch that they had left (16).

Building it showed none of the eight rules wrong, but they left these open:

- **The owner naming a grant.** The first fold voided such an event, since no grant to the owner counts. One event in
  the model's 228 histories does this, and counts. The owner needs no term, so `under` is now ignored.
- **Who may rotate a private channel.** With the rotate permission alone, any moderator could make a channel's next key
  and read it. It takes the channels permission too, whose holder could admit themselves anyway.
- **Which endings hold a private channel.** Taken literally, rule 8 stops every private channel whenever any moderator is
  demoted. Only a term with the channels permission can have admitted to one, rotated it, or granted either.
- **Leaving a private channel.** Rule 4 shields the owner from every kick, so they could never leave. A kick of oneself
  from a channel is not shielded.

One corner of rule 6 is kept, but surprises. Two concurrent kicks, each followed by its own readmission, leave an account
out although neither kick stands. Stewards must therefore compare key holders with the roster, and not merely act on
standing removals.

## Computing them

Rule 3 lets one late event change thousands of verdicts, and rule 8 asks for a second fold, of the epoch's own past.
Yet a ban has a budget of 100 µs.

**Each event keeps its past as a bitmap**, a tree whose blocks are shared. Vector clocks over chains were the alternative,
and were not built: one signer who forks 10,000 times adds 10,000 entries to every later clock, where a bitmap costs at
worst a bit an event. Bitmaps also turn most rules into set algebra. "Every standing removal that any rotation saw is
in this one's past" is `(covered − past) ∩ standing = ∅`.

**Only terms are ever revised.** An event is authorised if its term says so, and a term is three sets: its endings, its
surviving acts, and the events that it shields its holder from. A new event puts some terms in doubt, and they are
settled from the top rank down. The roster is then worked out afresh for just the accounts that a changed event names.

**An audience is found by subtraction.** Take the table of terms, remove the staffing events outside the rotation's past,
and settle with the same code. The difference also lists the only accounts that can break rule 8's last clause: where
both folds agree about an account, a standing removal in the past already keeps it out. The first plan, to check all
10,000 standing removals against each new epoch, was never needed.

**The fingerprint is a Merkle trie over the state**, hashed lazily. An XOR or sum of hashes would be cheaper, but staff
choose the keys that they ban, and could solve for a collision. The same trie is the roster, and is why a snapshot is cheap.

**Void events are refused, not evicted**, when their signer's share is full. Evicting would leave holes in every bitmap.
Waiting events are outside the graph and can be evicted. Whatever sitting staff cite is always taken.

## Figures

`cargo bench -p folkmoot-protocol --bench fold`, on one core of a shared 32-core Xeon that other work was overloading.
Each community has 231 staff, 1,200 channels, 10,000 single bans and 200 epochs. Times are medians. Memory is bytes
asked of the allocator, events included; its own overhead on 129,000 allocations would add 1 to 2 MB.

| | Target | 40,000, admitted 40 at a time | The same, bans lagging by up to 60 events | 40,000, admitted singly | 1,000,000, 400 at a time |
| --- | --- | --- | --- | --- | --- |
| Events | | 12,881 | 12,881 | 61,631 | 14,156 |
| Unpack, verify and fold | 1 s | 0.84 s | 0.76 s | **3.2 s** | 4.1 s |
| of which the fold | | 0.19 s | 0.20 s | 0.58 s | 3.5 s |
| Memory | 25 MB | 21.7 MB | 23.7 MB | **55.6 MB** | 211 MB |
| One more ban | 100 µs | 16 µs | 10 µs | 15 µs | 17 µs |
| The same in a clone, with both digests | | 41 µs, 14 KB | 26 µs, 14 KB | 33 µs, 15 KB | 35 µs, 15 KB |
| A demotion that voids 3,000 bans | 50 ms | 21 ms | 11 ms | 16 ms | 24 ms |
| `is_member` | | 73 ns | 73 ns | 96 ns | 345 ns |
| `in_past` | | 124 ns | 130 ns | 302 ns | 182 ns |
| Packed size | | 5.0 MB | 5.1 MB | 12.3 MB | 64 MB |

The slowest catch-up seen for the first two columns was 1.3 s, and the slowest single ban 1.4 ms. **The targets are met
only if admissions are batched.** Signature checks are most of the time, and a community that grew one member at a time
has five times as many. That, and the size of a first join, will take checkpoints.

10,000 racing bans by 200 moderators pack into 1.55 MB at 128 events a time and 1.42 MB at 400. About 100 bytes of each
is the signature and the target. The rest is mostly signers and grants, which each piece spells out anew so as to stand alone.

### Pasts: a path, or a leaf

At first each past owned a whole path of its tree (commit ccad5ec). Most pasts are "everything up to about here", which
one leaf and a count can say.

| | A path | A leaf |
| --- | --- | --- |
| Memory | 24.8 MB | 21.7 MB |
| With bans lagging by up to 60 | 26.7 MB | 23.7 MB |

The first version had seemed within the target, at 22.8 and 24.7 MB. The benchmark was wrong: it banned 10,000 of its
40,000 members instead of ending with 40,000.

### Terms under attack

The first guess was that redoing one term from scratch would always be cheap, since few events name a member of staff.
A hostile admin decides how many do, and every newcomer has to fold them for ever after. Mean cost of an event, over 1,000:

| The admin signs | Redo the term (b7a2707) | Redo what is in doubt (5d02234) | Store shields too (now) |
| --- | --- | --- | --- |
| Forked bans of many accounts | 9 µs | 8 µs | 13 µs |
| Forked demotions of one moderator | 1.1 ms | 57 µs | 48 µs |
| Forked grants and demotions of one | 132 ms | 0.50 ms | 0.46 ms |
| Grants and demotions of one, whom a junior keeps kicking | not run | 11.6 ms | 0.21 ms |

Forking as such is free. **Piling events onto one account, field or scope's rotations is not**: in all eleven attacks
measured, an event costs at most in proportion to the size of its pile, up to 3 ms at 4,000 events. Those 4,000 then cost
each newcomer 12 s. No bound is proved for other shapes, such as many ended terms with void acts under many rival rotations.

## How it is checked, and what that found

- The model's 228 histories are really signed and folded, in 13 orders each.
- A reference fold, written word for word from the rules, is compared with the real one after every arrival of random
  histories with permissions, batches, private channels and editions. `make test` runs 2,000. A run of 100,000 found no
  difference.
- **That agreement meant less than it seemed.** A count of outcomes showed that none of the first 2,000 histories reached
  rule 8's audience clause. Then, of 16 bugs put into the fold by hand, five survived. Four sat in corners that need
  four ranks and five or more events in one arrangement, such as a late promotion that shields against a ban, so
  spends it, so revives a lower term. Histories now often open with such an arrangement, and those four are caught within
  the first hundred. The fifth removes a precaution that appears to be redundant.
- The flood tests measure real allocations, and found a bug. Void events were charged by their size, but each account in
  a batch also costs an index entry, so void bans of 400 accounts held 47 MB under a limit of 16 MiB. They are now
  charged for each name as well.
- The ids and the fingerprint in the specification's vectors were reproduced by a separate script that follows its text.
