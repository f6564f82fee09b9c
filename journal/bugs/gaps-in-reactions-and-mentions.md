# Old posts lacked their reactions, and gaps in the mentions stayed (partly fixed)

Known since [gaps were stored](../stored-gaps.md). A model that tested the clients from outside met the first half in plain use, as `stale-reactions`.

**How it showed.** `pins`, `thread` and `read --before` exited with 0 with a withdrawn reaction and without a new one. Of 900 mentions during an absence, 400 never came.

**Cause.** Reactions were only at the channel's address, so only a fetch of everything after a post brought them. A reported gap was kept for followed channels alone, while the mentions' mark moved past it.

**Fix.** A reaction also goes to an address for its post, which a read asks at if a gap lies after that post. A gap in the mentions is stored, and paged through in the background.

| Considered | Why not |
| --- | --- |
| Send reactions to the address of edits | Every search and old page would wait for all later reactions in the channel, and a busy one would never be checked in time |
| Fetch the whole gap first | The same, with the posts too |

A first version also fetched the mentions after a gap for an unknown address, which cannot help. Its draw of a random wait moved the owner's timers in `hostile::stock_tricks::nor_does_a_larger_heap`, so that 5 MB of junk was asked for again just as she ordered her ban, which then took over 30 s.
That fault is not this one's, and is not fixed: the test passes only because its two starts miss that moment.

**Tests.** `e2e::gaps::an_old_post_has_the_reactions`, `e2e::read_at_random` and `hostile::mentions::a_gap_in_the_mentions_is_filled`.

**Cost.** One more address on each reaction, which [shows relays](../../docs/security/threat-model.md#what-edits-searches-and-cancellations-show) that it is one. One more request, beside that for edits, for an old page, a thread or the pins of a channel with a later gap. A new record.

**What is left.** A reaction that 0.1.0 sent lacks that address. Those, and any beyond 2,000 for one answer, are missing until their gap is filled. The test is `hostile::threads::an_earlier_versions_reaction`.
