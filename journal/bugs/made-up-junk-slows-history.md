# Relays that damaged their answers made history very slow

**How it showed.** In `scenarios/faults/relays-truncate-and-corrupt.toml`, three relays send a damaged copy of every envelope. Readers never finished loading thirty channels.

**The cause.** History is fetched without signatures, so a damaged copy looked like junk that a banned member had written under an old write key. The reader then asked every relay for the envelope keys
of every member in every epoch, 11,000 of them for each page. That search came with the fix for [many epochs](many-epochs.md), but any one relay could start it.

**The fix.** Once junk has turned up and a reader names the write keys, it also asks for signatures and checks them. What a relay has made up is then that relay's waste, and is never counted as junk.
Only someone who has held a write key can start the costly search. Junk from a stock relay never starts it, since such a relay is read to the end anyway.
The first fix also checked what stock relays sent, and so [lost messages](false-write-proofs-shut-out.md).

**Test.** `hostile::late_writes::junk_that_relays_make_up`.

**The cost.** After 64 KB of junk, each message of history costs 64 more bytes and two checks of a signature.
