# Digging for buried bans

## The problem

A start takes only the newest events of each rank, so a saved ban that nothing cites can lie under them. Three fixes had each added a search: [past junk](bugs/crowded-out.md), [since the last pack](bugs/uncited-at-start.md) and [under a pack's mark](bugs/uncited-under-a-false-pack.md).
Each took a sample, and messages went out when the sample ended. `hostile::buried_bans` has four cases, which all failed on those searches.

| What lies on the ban | Why it was missed |
| --- | --- |
| 560 later removals | The list began at the 513th newest |
| A moderator's mark, and 40 later bans by the same admin | Her newest 32 were trusted to lead to the rest |
| 30 bans, within a minute of a pack | The list was put off in the hope of another pack |
| 30 events that claim to be an hour old | Relays order by the envelope's date, and we counted by the event's. Nobody had noted this one |

## The choice

`sync::Dig` replaces the three with one rule: work out the spans of time in which something can be hidden, and list each in full, in pages. Messages wait throughout. The list of a burst of rotations moved under the same owner, unchanged.
It runs in mid-connection and has a budget for each signer, so it shares little but its request.

| Option | Result |
| --- | --- |
| One list of all the staff, from the earliest date for which any of them is in doubt | It is the least code. But an owner who never packs is in doubt since the genesis, so each new device would list every ban by every moderator. Not built |
| A list for each member of staff | 231 requests to each relay in Tidewater. Not built |
| **One span since the last mark, and before it only the staff in doubt** | Chosen. Those share a span unless it would list over 16 events needlessly |
| Junk among the rotations starts a list of all the staff | Tried, and four tests in `stock_tricks` failed: the list fetched a moderator's heap again from eight relays, on a slow line. Its publishers are now left out, unless the control address is crowded too |

The old list also left out whoever had "padded" a full answer, on a relay's word that it was full. With pages, one liar could then have hidden an honest signer's older bans. An overfull page now goes on from the date that every relay has reached.

## What it costs

One member starts on eight relays with 100 ms of lag, on the virtual clock. Each cell is the time to her first send, and what she has downloaded 5 s later. The runs are deterministic.

| The log | Feeds, before | Feeds, now | Stock, before | Stock, now |
| --- | --- | --- | --- | --- |
| Quiet | 0.5 s, 9 KB | the same | 0.4 s, 65 KB | the same |
| 128 bans, the owner's pack, and 50 more within a minute | 0.5 s, 20 KB | 0.5 s, 35 KB | 0.4 s, 199 KB | 0.5 s, 797 KB |
| An admin's 100 bans under a moderator's mark | 1.0 s, 45 KB | 0.7 s, 39 KB | 0.7 s, 663 KB | 0.5 s, 946 KB |
| The same with 1,000 | 1.0 s, 45 KB | 1.0 s, 212 KB | 0.7 s, 663 KB | 1.3 s, 7,672 KB |

The last two rows are paid once on each device. Its next start costs 25 KB, or 423 KB on stock relays, as before. The last cell is the price of a whole answer from relays that cannot list ids. NIP-77 could lower it, and was not tried.

## What a start does without

Three cases were left open at first. Each failed when it was played, in the last four tests of `hostile::buried_bans`.

| Where the ban lay | Why a start cannot wait for it |
| --- | --- |
| Only on three relays that were late or down. The time before a mark was never listed again | Three relays may be dead |
| Under 4 MB of its own signer's real bans | Hostile staff could hold every send with real events |
| A junior's, under the mark of a sitting senior | Every new device would list every ban |

All three are now listed afterwards, by `dig/backlog.rs`, which keeps on disk what each relay still owes. Nothing waits for that, so it needs no bound on real events.

| Option | Verdict |
| --- | --- |
| Store the mark as checked only once seven relays have answered | Not built. With two dead relays every start would list the older span again, on all the others |
| Every member checks under every mark | Not built. At Tidewater that is thousands of ids from eight relays for each new device, and megabytes on stock relays |
| The first two stewards do, and cite what they find | Chosen |

## What can still hide

- A ban whose own signer has put 16 KiB of junk in one page. Only an altered client does that, and it could as well not publish the ban.
- A junior's ban under the mark of a sitting senior, until one of the first two stewards next connects. A review noted that a senior without the channels permission gained a power by that, in private channels. So her mark now speaks only for herself, unless she could undo the ban everywhere.
- For the seconds between a start and the end of the backlog, any of the three above.
