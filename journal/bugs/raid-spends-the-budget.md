# A raid used up the fetches that cover for a lying primary

**How it showed.** `gatecrash` missed its p99 of 500 ms, at about 720. Every second had the same p99, from the moment that three relays began to drop messages.

**Cause.** We logged each copy of chat that one reader in twenty received, with its route and the reader's [budget](../making-a-shortage-end.md) for late fetches.

The raiders send faster than a relay takes events from one connection, so each honest relay keeps another part of the spam. A third of what a reader gets is then missing from its primary, and is fetched.
Hardly any of that comes twice: 8 of 1,740 fetches, in ten seconds of the ban wave. But a fetch was refunded only once a sync had shown that the primary lacked it, and a sync is asked only about
the envelopes of present members. As the raiders were banned the refunds stopped. With the budget spent, whatever a liar dropped waited half a second more.

**Fix.** The budget is there to bound copies that come twice, so the pool now counts those. A fetch that has had no second copy after one to two seconds is refunded, if the primary has meanwhile sent something in time
and shows no backlog. That needs no author and no request. It also covers envelopes that the primary never owed, such as large or backdated ones.

| `gatecrash`, seed 41001, one run each beside other scenarios | p99 | A typical second's p99 after the bans |
| --- | --- | --- |
| 0b33b0e | 721 ms | 750 ms |
| With the fix alone | 406 ms | 240 ms |

A faster refill was not tried: it would only move the size of raid that spends the budget, and would allow as many more copies in a shortage.
Refunding at the primary's next prompt envelope was rejected unbuilt. Where announcements lag too, a backlog can look prompt, and the same budget would be spent again before its copies came.

**What is left.** While they are members, the raiders get every honest relay convicted in turn: 45 convictions among those readers in the ten seconds before any relay lied. The waits between evictions grow,
so a reader then stays with a liar for up to 30 s. What that drops comes about 0.2 s late.

**Test.** `cargo test -p folkmoot-pool what_never_comes_twice`.

**Cost.** A primary that sends some envelopes in time and others over two seconds late can cause a few more copies than the budget.
