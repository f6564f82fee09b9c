# Words for a private channel went to everyone

**How it showed.** A member was typing in a private channel when it was deleted, or they were taken out of it. The rest of the sentence, and Enter, went to #general.

**Cause.** The app showed another channel in place of one that had gone, and gave its box the focus.

**Fix.** The app shows "This channel is gone" until the member chooses another. `staff.spec.ts` had relied on the swap, and now expects that screen.

**Tests.** "words for a private channel…" in `web/tests/untrue.spec.ts`.

**Cost.** One more click.
