# A flipped bit in a stored post goes unnoticed

Found by a model that tested the owner's and operator's tools from outside.

**How it shows.** One bit flips in `messages.db`. `read` and `export-history` exit with 0 and give the altered text, though a relay has the post.
With the bit in a file's hash in the owner's home, `relays set` also left the sound file on the retired relay.

**Cause.** Log entries have a checksum, and stored posts have none. A fetch does not replace a stored post. The list of files to copy preferred the stored post to the one that it had just read.

**Fix, for files.** That list takes both if they differ. The damaged one is counted as lost, and the sound one is copied.

**Still open.** The altered text. A checksum for each row changes the store's format, and has not been tried.

**Test.** `e2e::moved_files::flipped_bit_in_a_stored_post`, whose end is expected to fail.

**Fixed since.** [Each page has a check](../encrypting-the-store.md#checksums), and what a damaged one held is fetched again. That test now passes, and `runtime/tests/at_rest.rs` flips a bit in every page in turn.
