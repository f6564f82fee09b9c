# A saved ban that nothing cited was never learned

**How it showed.** An admin banned an account and went offline. Another, who had not heard of it, signed 14 KB. After a restart, clients did not learn of the ban
with all eight relays in reach, and neither did a steward. A hostile admin could do the same on purpose with 16 envelopes, and hide a colleague's rotation too. Where there
were more than eight ranks, the juniors who shared the last tier could hide their own removal.

**The cause.** A returner took the newest 16 events of each tier, and trusted their parents to lead to the rest. To save bytes it also skipped whatever was dated before 12 KB that it held.
But one signer's events lead only to that signer's past, and not to a colleague's.

**The fix.** It has three parts. The first two are in `crates/pool/src/stream/newest.rs`.

- Nothing is skipped for its date. The first fix stopped there, and returners then downloaded 16 large batches of admissions again, which broke `delivery` in the scenario `stampede`.
  Now the client first asks each relay for the ids at the addresses of the large events that it holds, and does not fetch those. A relay's answer is used for that relay alone.
- If fewer than four signers fill a tier's page, the list goes on without the busiest, until four have been heard or there is no more. In the last tier it goes on through them all.
- A steward asks for the newest events of each member of staff in turn, on every new connection, and cites what it finds.

A ban has its steward rotate the community and each of the account's private channels at once, with none citing another, so a sync with stock relays could miss the one that mattered (`many-rotations`). We could not make a returner miss it, but its list is guarded in the same way. A full page of small envelopes from
the same 5 s is now asked for again with more, up to 96. The steward cites them all 5 s later, so only more channels than that, and a steward who stops at once, still hide it.

That left one under the events of four equals, or under 16 by its own signer on another device, which is [`uncited-at-start`](uncited-at-start.md).

**Tests.** `hostile::eclipse` (`by_accident_*`, `by_an_equal_*`, `by_a_junior_*` and `looking_for_it_*`), `hostile::uncited::a_steward_finds_*`, and the story `history/uncited_ban`.

**The cost.** In `stampede` with a crowd of 60 (seed 51, one run each), the 99th percentile of a return was 812 KB before any fix, 1,128 KB with the first, and 836 KB now. The whole scenario has not been played on an idle machine since.
A start takes up to three more short lists for a tier that few signers fill, and one for each signer of large events. A stock relay cannot list ids, so from those a returner
does download each tier's newest 16 again. A steward makes one request for each member of staff, at the priority of history.
