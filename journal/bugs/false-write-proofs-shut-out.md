# A stranger's false write proofs were held against honest stock relays

**How it showed.** A review of the fix for [made-up junk](made-up-junk-slows-history.md) found it. Two stock relays held a message under a stranger's junk, which named the write key with a proof that was not his.
The read lacked the message and called itself whole.

**The cause.** A search that checks signatures took any envelope that failed for the relay's forgery, and hung up after a megabyte. But a stock relay checks no write proof, and must send such junk.
That fix had pages of history check signatures, so the loss was new. Every other search that checks them could already be made to hang up in this way.

**The fix.** A page checks only what relays with feeds send. Other searches drop an envelope that is well signed and has a false proof, and do not blame a stock relay for it.

**Tests.** `hostile::whole_pages::a_message_on_two_stock_relays_is_read_through_junk_with_false` and `cargo test -p folkmoot-pool false_write_proofs`.

**The cost.** None. Such junk is bounded by the size of a page, as other junk on stock relays is.
