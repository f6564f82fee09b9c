# Four large envelopes came again with every sync

**How it showed.** An independent attack on the fix for [stock-sync](stock-sync.md) found it. On stock relays and a line of 1 Mbit/s, nobody could then send, or ban their signer.

**Cause.** Each sync asks a stock relay for a tier's recent events. These were dated ahead, so they were always recent.

**Fix.** Whoever has a large envelope is left out of that question, and is asked about apart, from the date of what was seen.

**Test.** `hostile::stock_tricks::a_moderators_large`.

**Cost.** A sync with a stock relay asks more questions.
