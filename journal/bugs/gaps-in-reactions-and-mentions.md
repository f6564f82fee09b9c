# Old posts lacked their reactions, and gaps in the mentions stayed (partly fixed)

Known since [gaps were stored](../stored-gaps.md). A model that tested the clients from outside met the first half in plain use, as `stale-reactions`.

**How it showed.** `pins`, `thread` and `read --before` exited with 0 with a withdrawn reaction and without a new one. Of 900 mentions during an absence, 400 never came.

**Cause.** Reactions were only at the channel's address, so only a fetch of everything after a post brought them. A reported gap was kept for followed channels alone, while the mentions' mark moved past it.

**Fix.** A read fetches up to 512 messages of the gaps after its posts. A gap in the mentions is stored, and paged through in the background.

| Considered | Why not |
| --- | --- |
| Send reactions to the address of edits | Every search and old page would wait for all later reactions in the channel, and a busy one would never be checked in time |
| Give each post an address for its reactions | This was built, and worked at any size. But it showed relays which messages are reactions and how many each post has, against `short_messages_all_look_alike`, so it was taken out |
| Fetch the whole gap first | The same, with the posts too |

A first version also fetched the mentions after a gap for an unknown address, which cannot help. Its draw of a random wait moved the owner's timers in `hostile::stock_tricks::nor_does_a_larger_heap`, so that 5 MB of junk was asked for again just as she ordered her ban, which then took over 30 s.
That fault is not this one's, and is not fixed: the test passes only because its two starts miss that moment.

At first the call `post` fetched nothing for a post that was stored.

**Tests.** `app/link-shows-old-reactions`, `e2e::gaps::an_old_post_has_the_reactions`, `e2e::read_at_random` and `hostile::mentions::a_gap_in_the_mentions_is_filled`.

**Cost.** An old page, a thread or the pins of a channel with a later gap also fetch a page of 32, and at most 512 messages, beside the search for edits. A new record for the mentions.

**Beyond 512 messages.** A read said nothing of the gaps that it had not reached. It now marks each post before one, from the same record of gaps, as do a stored page and a search. The local API gives that as `reactionsUnchecked`.
`read`, `thread` and `pins` fetch the rest, and exit with 4 if that stalls. So the first of them for an old post downloads all that the channel has had since. One deadline for the whole fetch was tried first, and would have made a healthy large channel exit with 4. The test is `e2e::gaps::an_old_post_has_the_reactions_that_lie_under`.

**In the app.** A thread, or a window that stops short of the present, has a note while any of its posts has that mark, and is read again when the gaps change. Other windows have all later messages, or say that they are incomplete.
The test is `old posts say that their reactions` in `holes.spec.ts`.

**What is left.** `caughtUp` does not wait for the mentions that were passed over. Every reported gap opens one in the mentions, so any overload would keep it false for minutes. The expected failure is in `hostile::mentions::a_gap_in_the_mentions_is_filled`.

## Later

The status now says that older mentions are still coming: `mentionsComing` in the local API, and `mentions_coming` in `moot status`.
The app says so under its list of channels, once that has lasted 2 s.
