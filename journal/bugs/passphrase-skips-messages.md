# A passphrase does not encrypt stored messages

Known since homes have had passphrases. The manual and the threat model say so.

**How it shows.** With a passphrase set, `messages.db` holds received posts, their names and the search index in the clear.

**Cause.** The state database seals each record. The archive cannot, since SQLite has to read its rows to index, order and search them.

**No fix was tried.** Each of these is a new storage format, which could not be made safe beside the other fixes.

| Considered | What it takes |
| --- | --- |
| Seal the text of each row | The index holds the same words, and its triggers read the rows. Search would need a keyed index, which cannot match an unfinished word, or to decrypt every post |
| Encrypt pages, with SQLCipher or SQLite3 Multiple Ciphers | The native library offers the first and the browser's the second, so there would be two new C dependencies. Each existing archive must be rewritten and replaced while other processes have it open, and the old one erased. Every page that is read or written is then decrypted or encrypted |
| Keep no archive under a passphrase | It loses history that the relays have expired, and all reading offline |

The second is the one to build.

**Test.** `a_passphrase_protects_stored_messages` in `runtime/tests/at_rest.rs`, expected to fail.

**Fixed since,** by the second of those: see [encrypting the store](../encrypting-the-store.md). That test now passes, beside others in its file, `e2e::passphrases` and `site/storage.spec.ts`.
