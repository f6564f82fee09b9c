# Encrypting what a device stores, and noticing damage

**Problem.** A passphrase sealed the key and the state's records. Messages, the search index, the control log, notes on files, the profile and temporary files lay in the clear: `grep` found them in a browser's profile.
And a flipped bit in a stored post was shown as its text. Both need something below SQLite's rows, so they are one design. [The manual](../docs/reference/storage.md) says what it does.

## The library

| Option | Natively | In a browser | Verdict |
| --- | --- | --- | --- |
| SQLCipher | One feature of `libsqlite3-sys`, but it needs OpenSSL: a new shared library for every release, or Perl and a long build | LibTomCrypt's AES and HMAC-SHA512, with no hardware help. Not measured | No |
| SQLite3 Multiple Ciphers, ChaCha20-Poly1305 | No feature offers it. A build script of 27 lines compiles its one file with the C compiler that was needed already | One feature of `sqlite-wasm-rs` | **Chosen** |
| Our own VFS over `chacha20poly1305` | No new C | The same | No: logs, journals and partial reads are where such code goes wrong |
| Sealing each row | | | No: the index has the same words |

It is SQLite 3.54.1, where we had 3.55. The browser's SQLite, as an archive of objects, grew from 1,354 to 1,469 KB, or from 591 to 640 KB with gzip, with all ciphers but two left out. It does not compile without one kind of AES.
The whole module grew from 2.95 to 3.25 MB with Brotli, but that includes all other fixes of the time.

`libsqlite3-sys` is told to link nothing by its feature `in_gecko`, which was made for another purpose. The tidy way, an environment variable, would not reach a bot that depends on our crate.

## When to encrypt

| Option | For | Against |
| --- | --- | --- |
| Always, under a key from the identity | No rewriting when a passphrase is set, and one kind of page | Without a passphrase it hides nothing, and yet `sqlite3` and `grep` stop working. Some twenty of our tests use them, and any test that text has left the disk would pass by itself |
| Under a key from the passphrase | | Each change rewrites everything, and a backup's key could no longer reset a forgotten passphrase |
| **With a passphrase, under a key from the identity** | One rewrite, ever. A database opens the same way with or without a passphrase, so the databases can go first and the profile last, and no crash point is special | Plain homes need checksums of their own |

Removing a passphrase leaves the databases encrypted, under a key that lies beside them.

## Checksums

A sum for each row would not cover an index, the gaps or a post's date, which changes. SQLite's own `cksumvfs` is in no crate. The library takes further ciphers, so ours is one that only appends a CRC-32: 123 lines, nearly all declarations.
Damage then looks the same with and without a passphrase. The price is that a page which another SQLite writes counts as damaged.

`state.db` has neither check: each of its rows has one, and there a flipped bit costs one event, where a page's check would cost the community. So its pages are decrypted with the tag unread.

## Replacing a file that is open

Encrypting, adding checksums and mending are one operation: copy row by row, and rename. `PRAGMA rekey` was not tried, since it cannot go round a damaged page.

Closing and reopening the community would have dropped every follower. Instead each holder of a connection looks every second whether the file is unfit, closes it, and waits. SQLite's exclusive lock says when all have.
That works between processes too, so `moot passphrase` need not own the home. It costs an idle community about six failed `open` calls a second.

## What it costs

A debug build with SQLite optimised, on four cores of a busy machine, so these are rough. Pages without any check were not measured beside them.

| | Checksummed | Encrypted |
| --- | --- | --- |
| `store_cost` on a disk: processor time for a message, three runs | 72 to 73 µs | 102 to 112 µs |
| The same in memory, two runs | 60 µs | 93 µs |
| There, until a message is shown: median | 0.6 ms | 0.7 to 0.8 ms |
| The 99th percentile | 10 and 21 ms | **155 and 184 ms**, [since traced](what-a-disk-loses-and-keeps.md#the-slow-99th-percentile) |
| Rewriting 200,000 posts, 75 MB, once | 2.5 s | 3.2 to 4.5 s, under a follower |

The encrypted file is 2% larger than a bare one. The first search afterwards took 9 s, to build the index.

## Wrong guesses

- That the search index could be copied like any table. With its one row of settings lost, FTS5 refuses even to be emptied. A copy now has no index, so the first search after an upgrade builds it again.
- That `table_exists` asks the database. It asks the connection's cached schema, so two connections both tried to make up for one loss.
- That `PRAGMA hmac_check` acts at once. It is read with the key, and is otherwise ignored in silence, so for a while one flipped bit cost an encrypted `state.db` whole.
- That a damaged schema could be left to the error message. It is 5 pages of a small archive. It is now read unchecked for where the tables are, and they are made from the program's own schema.

## What is left

- Damage to a page near a table's root loses all below it, and then only what the relays still hold comes back. Damage to the file's header still asks the member to delete it.
- A rewrite that takes over 10 s, which would need an archive of several hundred megabytes, can fail a running app's reads as busy until it ends. That was not tried.
- Under a passphrase a browser holds a file in a `Blob` and not in its own storage, and may page that out to its disk until it closes.

About 920 lines came, without tests, and about 60 went.
