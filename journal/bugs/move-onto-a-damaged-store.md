# A move onto a damaged store loses a post

Found by a model that tested the operator's tools from outside.

**How it shows.** One bit is flipped in a table of one of two relays. `relays remove` of the other exits with 0. A new device then reads 4,741 of 5,000 posts, and the repair by `export` lacks one for good.
It did so even when the relay had found the damage, and its `/health` was 503.

**Cause.** A copy compares the ids that relays list. Those come from the index, and the damage is in the envelope.

**Fix.** A relay that has found damage says `"damaged": true` in its NIP-11 document. The owner asks just before she retires any relay, and refuses if most of those that stay say so.
A copy needs a majority, so with fewer one sound relay has everything, and a few liars cannot hold up a move. It costs one request to each relay, and up to 5 s if one hangs.

Having a damaged relay fail its listings was rejected: it could then not be removed without `--anyway`, which is the best repair.

**Damage that nothing had read** still went unnoticed. So the owner now asks with `?check`, and the relay compares each table file with the checksum that it was written with. It says `"checking": true` until it has a result.
It reads the files itself, since the engine's cache could hide damage. Having the owner download all history was rejected: it costs far more, and finds only what she has the addresses of.

**Cost.** Each relay that stays reads its tables once, and a retirement waits for half of them: 0.25 s or more. After 60 s it fails, and must be given again.
Anyone may ask, so a result stands for nine times as long as it took, and at least 10 s. Damage within that time is missed. A stock relay checks nothing, and in a cluster only the processes that are asked do.

**Test.** `e2e::moved_history::move_onto_a_damaged_store`.
