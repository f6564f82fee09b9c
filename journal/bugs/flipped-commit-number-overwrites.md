# A flipped commit number overwrote envelopes

**Found by.** A model that tested one relay and its operator's tools from outside.

**How it showed.** After one bit flipped in an early commit's number, 75 of 300 acknowledged envelopes were lost over two restarts.

**Cause.** The engine's checksum leaves the number out. That commit's next offset then outranked later ones.

**Fix.** Numbers must rise, and agree with the commit's checksummed stamp.

**Test.** `a_flipped_commit_number_overwrites_nothing`, in `crates/relay/src/store/tests.rs`.

**Cost.** None.
