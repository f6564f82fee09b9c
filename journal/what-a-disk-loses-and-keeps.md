# What a member's disk loses and keeps

**Problem.** [The attacks on the encrypted store](attacks-on-the-encrypted-store.md) left losses, leaks and refusals. Each is decided here. The tests are in `runtime/tests/at_rest.rs` unless they are named.

## The slow 99th percentile

`store_cost` showed a post after 155 to 184 ms at the 99th percentile under a passphrase. We guessed at the cost of opening an encrypted database for each checkpoint.
`strace` showed the archive's own writer inside a checkpoint for 176 ms. Checkpoints on the other thread came every 300 *commits*, but the commits that fill the archive have 1,000 posts each.
So the log reached SQLite's backstop of 32,000 pages first. A checkpoint decrypts and encrypts each page again, which made the same stall several times as long. A member met it after fetching much history.

The writer now asks after each commit how many pages are uncopied (`wal_checkpoint(NOOP)`), and the other thread begins at 5,000.

| A debug build in memory, on four cores of a busy machine, three runs in turns | Before | After |
| --- | --- | --- |
| p99 until shown, checksummed | 17.8, 11.1, 16.2 ms | 1.1, 4.9, 0.9 ms |
| The same, encrypted | 168, 154, 168 ms | 1.2, 1.0, 0.9 ms |
| Processor time for a message, checksummed | 55 to 58 µs | 45 to 48 µs |
| The same, encrypted | 82 to 88 µs | 53 to 60 µs |

The processor time fell only because the first posts' checkpoints now come before the measured 10 s. To encrypt the example's archive, set `TMPDIR` to `H/communities`, with an empty file `H/encrypt-databases`.

## Queued work and the log

SQLite takes a damaged frame for the end of its log.

| Option | Verdict |
| --- | --- |
| Look for sound commits beyond the break | It could only say that work is lost. Damage to the last commit looks like a torn write |
| Give the frame a new checksum | The flipped bit is then in the database, where it can stop the community |
| A rollback journal, or emptying the log after every commit | Three more syncs for every post, though nearly all are saved within a round trip |
| A second file with the work | A stale copy would bring back cancelled work |
| **Empty the log when work has waited for 500 ms. Offline, do so before answering, if the commit took under 100 ms** | Chosen (`store/logged_work.rs`) |

Later it was also emptied before answering online, at most twice a second. That covers a person's posts, and costs a bot six syncs a second. Sending does not wait for it.

What is left takes a burst or a slow disk, a kill in that half second, and then damage to the log. A flipped bit in the database's own row of work is reported as damage, as before.

### A second copy after all

That rest was `damaged-log-drops-queued-posts`. The objection to a second file was wrong: a stale copy brings nothing back if each commit that touches work has a number, which the database stores with it.
Such a commit is now appended to `state.db-work` before it is answered, deletions included. A start commits again whatever has a later number than the database. The file is emptied when no work is left in the log alone.

| Syncs before "queued" | Before | After |
| --- | --- | --- |
| A lone post, or any post offline | 4 | 2 |
| In a burst, or after a commit of over 100 ms | 1, and the post could be lost | 2 |

Those are counted from the code, and were not timed. Sending waits for neither. The rules about being offline, resting and slow commits have gone.

- Only work is copied. A whole commit can say how far the relays have been read, which would be false without the commits before it.
- The number was first a row among the client's records, to spare a new format. Two tests that count those failed, rightly, and it got a table.
- A commit that has a recovery key is not copied, since its deletion must leave no trace. It empties the log at once, as does one whose copy fails.

The tests are in `store::tests::logged_work`. One flips a bit in each frame of the log in turn.

## A kill

A deletion blanks its row in the transaction that stores it, but the log was emptied up to 10 s later. It is now emptied straight after the commit. The next emptying waits 100 times as long as the last took, and at most 10 s, so new messages are held up for about 1% of the time.

No program can close the rest. A device that is killed just before the deletion arrives has the same text on its disk, and nothing runs there to erase it. An edit's old text waits 10 s on purpose, since a ban that voids the edit is usually just behind it.

## Channels that are not open

| Option | Verdict |
| --- | --- |
| Listen at every stored channel's address for amendments | No delay, but they would share the backlog and the marks of chat or mentions |
| Run a search's check now and then | It names every address that the channels ever had, so resting would cost more with age |
| **Ask every 25 s, at the addresses in use since the last answer** | Chosen (`community/unfollowed.rs`). It closes no gaps, so no read relies on the shorter list |

It costs each relay one request for each running device that has a stored channel which it does not follow: 400 a second for 10,000. That was not measured at the peak. Finding the addresses still goes through all epochs on the device.

## An undo

[Sparing](attacks-on-the-encrypted-store.md#undo-loses-expired-posts) went by the relays' present term alone. The archive now remembers the last term, and spares all that it can have expired until the device heard of a longer one.
A device that was off for all of a short term cannot know of it. Asking the relays for each hidden post was rejected: a deleted channel cannot be read, and a purge would fetch an author's whole history.

After 30 days the text goes. Keeping it for any later undo would mean that staff can never get a post off members' disks.

The first test of sparing had never been run, and failed: it had the owner remove her own post.

## The last release and an encrypted state

Its only check of versions is `user_version` in `state.db`, which it reads after the schema.

| Option | Verdict |
| --- | --- |
| A profile that it cannot parse | It calls that damaged too |
| A plain header | The library leaves at most 100 bytes plain, and the schema follows them |
| **The rows move to `state.db-encrypted`, and `state.db` is an empty database of format 1,000,000** | Chosen. a0c9632e then said "these files were written by another version of Folkmoot", and the queued post was kept |

## Damage and a passphrase

A database that cannot be copied row by row is moved to `damaged/`, and every file there is sealed whole. Removing the passphrase opens them again, or nobody could ever rescue anything from them.
A state that cannot be copied cannot be loaded either, since both read every table, so no working community is stopped. A recovery key that can be read is handed on.

A full disk still refuses a first passphrase, with nothing lost. Protecting only the key would tell the member that her messages are safe while they are not.

## A damaged schema

With `writable_schema` SQLite keeps what it has read of a schema, but the table of posts may be on the lost page. A file beside the database with each table's root could belong to another copy of it.
So `posts` and `amendments` are always made first, at pages 2 and 3, and are read there as imposter tables. The other tables are kept as far as the schema can be read.

Two things failed first. A transaction that has met damage cannot commit, so the schema is read after the lock is taken. And the first error after an imposter's making drops it, unless some statement has ended well in between.

Damage to the file's header still asks for its deletion.

## Names

An `@` is now read among former members' names too (`e2e/former_names.rs`). The purged are left out, or a raider called "Ana please" would swallow mentions for good.
A post with an `@` then costs a pass over the log, and a list of those members.

Nothing tells `@Ana Maria`, if nobody was ever called that, from `@Ana Look`. Nor does anything tell `@ana-look` from `@ana-maria`, which must not mention ana.
Taking every ending after an apostrophe was tried, and dropped: `@ana'o` is a name.
