# A sync missed one rotation among a dozen of the same second

**How it showed.** An independent attack on the fix for [stock-sync](stock-sync.md) found it. It took no attacker. Stock relays did not push the community's rotation, and the sync did not find it.

**Cause.** A ban has its steward rotate the community and each of the account's private channels at once, with none citing another. They filled the answer.

**Fix.** A full page of small envelopes from the same 5 s is asked for again with more, up to 96.

**Test.** `hostile::stock_tricks::a_rotation_that_was_not_pushed`.

**Cost.** More requests after such a ban. With more than 96 channels, the rotation is found only once the steward cites it, 5 s later.
