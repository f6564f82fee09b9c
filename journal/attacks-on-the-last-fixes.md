# Attacks on the last fixes

An independent review attacked six fixes, mostly on the virtual clock. It used no browser.

| Fix | Attack | Result |
| --- | --- | --- |
| [Asking one relay for busy staff](bugs/stream-delays-members.md) | An honest admin signs 200 rotations, and three relays hide the next | **Broke:** a send under the old key. [Fixed](bugs/busy-staff-go-unheard.md) |
| | An honest, busy moderator signs several bans in one second | **Broke:** the last was missed. Fixed with it |
| [Traces](bugs/sitting-staff-delete-a-rotation.md) | The reader follows, and asks for no page | **Broke:** no gap was reported. [Mostly fixed](bugs/follower-misses-a-deleted-rotation.md) |
| [Heavy syncs](bugs/heavy-syncs.md) | The same junk, at other times | **Broke:** a ban took 50 s. [Open](bugs/heap-keeps-the-owners-line-full.md) |
| [The look under a pack's mark](bugs/uncited-under-a-false-pack.md) | The packer's equal puts 40 or 200 pieces of junk, small or large, or events that are not envelopes, on top of the ban | Held: `hostile::false_marks::nor_does_it_if_an_accomplice` |

These were only read, and no flaw was found.

- **Grants in attestations.** The member's signature does not cover them. But each is verified and must be the one that the event before it names, and a copy without them does not displace a whole one.
- **The owner's voucher.** Its address is that of one store, and only the owner's key counts there, so neither a replay nor other staff can give one.
- **Archived withdrawals.** A name takes the member's secret key, so nobody can cancel another's work. Former staff still ask for their own.
- **The app's address.** Each run has a worker of its own, and nothing in the app builds an address from that of the page, other than its fragment.

Homes and relays' data from 8d005a7 and 3dc163f were opened by the new program, on three real relays, and those from 3dc163f also with the old relays still running. Reading, sending, a ban by name, a rotation, a new join and a demotion all worked, and the newcomer read everything.

## A second review

Another independent review attacked the fixes that nobody had, and then the newest ones. It wrote the first five fixes below itself, so those have had no review of their own. It used no browser.

| Fix | Attack | Result |
| --- | --- | --- |
| [Added relays](bugs/added-relays-hide-a-message.md) | The owner is killed as she signs the longer list, so it arrives long after its date | **Broke:** a read lacked a message and called itself whole. Fixed |
| [Traces](bugs/sitting-staff-delete-a-rotation.md) in a move | The deleted rotation is of a private channel that the owner is not in | **Broke:** the relays were retired with the message. [Fixed](bugs/move-skips-private-traces.md) |
| [Deleted and empty channels in a move](bugs/move-drops-deleted-channels.md) | The channel is void instead, and is issued again after the move | **Broke:** its messages were lost. [Fixed for 32 of them](bugs/move-drops-void-channels.md) |
| [An emptied database](bugs/emptied-database-sends-elsewhere.md) | The whole folder is missing, on real processes | **Broke:** a message went to the other community. Fixed |
| [A key from another community](bugs/foreign-key-is-reported-removed.md) | By reading, the local API had no such check | Fixed |
| [A follower's traces](bugs/follower-misses-a-deleted-rotation.md) | The three relays with the trace are 12 s late | **Broke:** no gap was reported. Fixed |
| | They are down when a mentioned member returns. Or 150 honest members attest, which must give no gap | Held |
| [Long bursts of rotations](bugs/long-burst-of-rotations.md) | A moderator makes up a burst, and adds one envelope to it every 2 s | **Broke:** a member on 1 Mbit/s could not send for 200 s, and one on a fast line took 480 MB. Fixed, and the attack then failed |
| [Streams of rotations](bugs/stream-delays-members.md) | An honest admin rotates one key 80 times in 8 s | **Broke:** a send under the old key. That half of the fix was undone: `hostile::busy_staff::nor_because_she_has_rotated` |
| | A ban rotates 60 private channels. Or a liar pushes 100 missed rotations at a member who returns | Held |
| Skipping an envelope's signature for a new event | A relay forges envelopes around a forged event, a replayed one, or a plain member's | Held: `hostile::forged_envelopes`. Two of its three tests fail if the event is not checked |
| [The dates of posts](bugs/moved-post-on-two-pages.md) | The earlier copy reaches a second process on the same home | **Broke:** the post moved after it was paged. [Open](bugs/another-process-moves-a-post.md) |
| Other comparisons wait for a move | A former relay never ends its lists, or makes them up, while a listed one is wiped | Held: it was refilled within 45 s |
| The search for the sake of mentions | One or three relays never answer it | Held: the mark moved on, with no gap |
| [Lent keys](bugs/false-receipt.md) | The private rotation is void, and buried under junk | Held |

On real processes, a home, an invite and a relay from 120caf3 worked with the new program: a join, a send, a cancellation by the start of its id, and a move.

**Only read, and no flaw found.** The dates of posts within one process, the other fixes from [a bad day](attacks-bad-day.md), the wait at a former address, the new form of links, the waits behind large events, the turns of old and new gaps,
the remembered signature checks, members' withdrawals in a copy, several pages at a late relay, and the questions of a start.

**Seen by reading, and not played.**

- A bot in Rust that gives `StaffCommand::Kick` a key from another community is not refused. `staff::refuse_strangers` does that check.
- After a longer list has arrived late, a copy to the added relays counts at once, and not only after 30 s.
