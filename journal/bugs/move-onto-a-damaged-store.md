# A move onto a damaged store loses a post (partly fixed)

Found by a model that tested the operator's tools from outside.

**How it shows.** One bit is flipped in a table of one of two relays. `relays remove` of the other exits with 0. A new device then reads 4,741 of 5,000 posts, and the repair by `export` lacks one for good.
It did so even when the relay had found the damage, and its `/health` was 503.

**Cause.** A copy compares the ids that relays list. Those come from the index, and the damage is in the envelope.

**Fix.** A relay that has found damage says `"damaged": true` in its NIP-11 document. The owner asks just before she retires any relay, and refuses if most of those that stay say so.
A copy needs a majority, so with fewer one sound relay has everything, and a few liars cannot hold up a move. It costs one request to each relay, and up to 5 s if one hangs.

Having a damaged relay fail its listings was rejected: it could then not be removed without `--anyway`, which is the best repair.

**Still open.** Damage that the relay has not read since it started goes unnoticed. Either the owner would have to download all history from the relays that stay, or a relay would have to read its whole store when asked. Neither was tried.
`moot relay backup` of a running relay reads everything. `e2e::moved_history::move_onto_a_damaged_store` tests the fix, and its first half is expected to fail.
