# Attacks on the encrypted store

A model that wrote none of it tried [encryption](encrypting-the-store.md), [erasure](erasing-deleted-text.md), [pardons](bugs/pardon-brings-back-spam.md), [a relay's folder](bugs/others-files-in-a-relays-folder.md), raw photos and mentions.
It ran a debug build and the last release, a0c9632e, as real processes on loopback, with one or three relays. Every find was seen. The causes were only read.

What is not marked as fixed below was [taken up later](what-a-disk-loses-and-keeps.md).

## Losses

### `undo-loses-expired-posts`

**New.** A device keeps posts after the relays have expired them, so it can have the only copies. One admin can now destroy them on every device that comes online before the undo.

1. Under `FAKETIME=-3d`, start a relay with `--retention-days 2`, found a community, make Mod an admin, and create #side. Bob and Ana each post there, and everyone reads it.
2. Start the relay again under the true clock. Ana still reads both posts, and a new device reads none.
3. Mod runs `moot channel delete side`. Ana and Bob run any read.
4. The owner runs `moot demote mod` and `moot undo mod --since 1h`, which says "restored #side".

| | `read side`, `search` and `export-history` |
| --- | --- |
| Expected, and at a0c9632e | Both posts |
| Now | Exit 0 and no posts, on Ana's, Bob's and the owner's device. The only note is the usual "earlier ones may be gone" |

`ban --purge` and `remove` do the same to their posts. So does a deletion that turns out void, with no undo: Ana hears it, the relay is put back to before it, and the owner demotes Mod there.
The journal chose this, but the README, the threat model and `docs/reference/storage.md` do not say it. The last says that the text "is then fetched from the relays". No command warns of it.

**Cause.** `Reader::tidy` in `runtime/src/store/erasure.rs` blanks whatever `is_hidden`, within seconds, whether or not a relay still has it.
It could spare what staff have hidden while that is older than the relays' kept history, or for some days in which an undo is likely. An author's own deletion needs no such delay.

**Narrowed.** `store/spared.rs` keeps hidden text for 30 days, unless most relays have said that they keep the post for that long yet. Sparing only what has already expired would lose a post that expires between the deletion and the undo. Sparing it for good would leave removed text on every disk.
A relay that has not been reached, or whose document did not come, counts as keeping nothing. The relays' word is all that it goes by, so what they expired under an earlier setting is not spared.

### `old-release-calls-encrypted-state-damaged`

**New.** With a0c9632e, set a passphrase and queue a post offline. Run the new program once, and then a0c9632e again.

Expected: "these files were written by another version of Folkmoot", as without a passphrase. Came: "state.db is damaged … Run `moot forget --force`". Doing so deleted the sound folder, with the queued post.
Even `moot whoami` is enough of a first run, since unlocking encrypts every community. The new program opens the home as long as the advice is not followed.

**Cause.** The format's number is inside the encrypted file. `Profile::write` in `runtime/src/home.rs` leaves a profile that the old release still accepts, with an empty name. One that it could not parse would stop it earlier. At least the changelog should warn.

### `damaged-log-drops-queued-posts`

**Also at a0c9632e.** Stop the relay, queue three posts in `moot app`, and kill it. Flip one bit of `state.db-wal`.
Expected: a word about damage. Came: `moot outbox` exits with 0 and lists none of the three if the bit is at 20% of the file, and two if at 90%.

**Cause.** SQLite takes a bad frame for the end of its log. Nothing in `store/state_database.rs` looks for sound commits beyond it.

### `relay-still-takes-some-strays`

**Also at a0c9632e.** Put a file with the text `mine` in a stopped relay's used folder, and start it. Expected: the file is left alone, or named in a refusal.

| File | Came | Cause, in `crates/relay/src` |
| --- | --- | --- |
| `discarding` | **All 8 events are deleted,** with no warning | `folder::open` asks only whether it exists, and not for its checksum |
| `joining`, `diverged`, `followed` | It is deleted | `folder::leave_cluster` |
| `unlogged/a.jsonl`, also in a new folder | It is imported and deleted, and the used folder goes on "as a new store" | `folder::unlogged` takes any `*.jsonl` without a leading dot |
| `keyspaces/2024/a.txt`, `keyspaces/1/video.mp4` | It is deleted | `strays::check_names` passes them. The engine seems to clear unknown numbered folders, and names that begin with `v` |
| `2024.jnl`, `keyspaces/1/blobs/a.txt` | "The store lacks events that it acknowledged", of a whole store | `check_names` passes any numbered journal, and does not look in `blobs` |

These names are unlikely by accident.

**Fixed.** Each is now named in a refusal, and a file in `unlogged` without a name of 16 hex digits is left alone. `discarding` counts only if it is empty, and lies beside events that were set aside or a sound `joining`.
Two tests had made up shorter names in `unlogged`, and now use such names as a relay writes.

## Leaks

### `deleted-text-stays-in-unopened-channels`

The promise is new. Ana reads #side once, and then runs `moot app` with #general open. Her second device has read it too, and runs `moot steward`. Bob deletes one post in #side and edits another.

Expected: both old texts leave within a minute. Came: after 75 s `grep` finds both in `messages.db` on both devices. They also outlast `moot read general`, and leave at `moot read side`.

**Cause.** A device fetches a channel's edits and deletions only while it reads or follows that channel (`client/src/history/amendments.rs`), so the sweeper has nothing to act on.
Either ask now and then for the amendments of every channel with stored posts, or have the manual count the minute from when the device next opens the channel.

### `linked-database-stays-plain`

The promise is new. Move `messages.db` to another folder, leave a symbolic link, and run `moot passphrase`. It succeeds, the link is replaced by an encrypted file, and the plain one stays where it was.
A link to the community's whole folder is fine. **Cause:** `Location::rewrite` in `store/database.rs` renames over the link.

**Fixed.** The copy is made beside the link's target, and replaces that. Syncing the log had looked beside the link too.

### `sidecar-keeps-its-position`

**Also at a0c9632e.** The `.xmp` file that lies beside a raw photo is sent unchanged with its `GPSLatitude`, since `Cleaned::new` in `files/metadata/mod.rs` passes all text first. So is a raw file that is a zip archive, as `.eip` is, and one of no known format whose Exif lies past 4 MB. All were made-up files.

**Fixed.** A file that is XMP alone is refused, as is a zip archive that lists `manifest.xml` and `CaptureOne`, and a file of no known format is searched to its end. No real `.eip` was at hand to check those two names against.

## Wrong answers

### `suffixed-name-mentions-nobody`

**New.** With a member called ana, `@ana'ya` and `@ana'nın` (Turkish, which joins every ending to a name that way), `@ana.Look here` and `@ana-look` mention nobody, and the sender is not told. At a0c9632e each mentioned her.
**Cause:** `goes_on` in `session/src/words.rs` joins at an apostrophe or a full stop, and `ENDINGS` has only English ones after an apostrophe. `@ana+maria` and `@ana&bob` still mention ana.

**Narrowed.** A Turkish ending after an apostrophe leaves a name of two letters or more whole, and so does a full stop between a word without capitals and a capital. A member with the longer name still wins.
Nothing tells `@ana-look` from the `@ana-maria` of someone who has left, so it mentions nobody.

## Refusals

- **`damage-blocks-a-first-passphrase`, new.** Zero the first 4,096 bytes of one community's `state.db` or `messages.db`. `moot passphrase` exits with 1 and names the file, and the identity's key stays in the clear. At a0c9632e it succeeded. A full disk does the same, until there is room for a copy of the archive.
  `Home::set_key` wants every database encrypted first.
- **`damaged-schema-is-not-mended`.** The manual says that only damage to the start of `messages.db` needs it deleted. So did a zeroed page of the schema, each of pages 14, 16, 26 and 33 of 46, and 9 of 200 random flipped bits in them. A file cut to under about 70% was not mended either.
  Under encryption 3 of 60 flips were not. The error says what to do, but deleting loses what the relays have expired. `Location::seize` needs the damaged schema to be walkable.
- `MOOT_RELAY_OPEN=1` and an empty value are refused as bad arguments, the empty one even on loopback. A relay with `--url ws://127.0.0.1:…` is told that strangers could reach it.

## What held

| Tried | Result |
| --- | --- |
| 14 kills during a first passphrase, with 600 posts and a queued one | Nothing was lost, and no protected home had plain text |
| A first passphrase under five limits on a file's size, from 0 to 300 KB | Refused, with nothing lost |
| Setting one under an app and a follower while 40 posts came, then changing and removing it | The follower had all 40. No text, name, relay or key was readable in between |
| Homes from a0c9632e, offline: posts, edits, threads, pins, direct messages, search and the outbox | The same answers, but for two new fields. Under a passphrase the exit codes were the same, and the channel was whole. With no room for the copy they still read |
| A deletion, an edit and a removal in a followed channel | Gone after 12 s |
| An undo of a purge, with the relays down and then up | Exit 4, and then every text, edit, thread, pin and file |
| A purge, or a deleted public or private channel, then a move with the old relay off, then an undo | All came back |
| A pardon with and without `--restore-posts`, on old and new devices | Right |
| A timeout, a lockdown, a ban, a kick, leaving a private channel's list, a block | No text that counts was erased |
| A flipped bit in each page, and each page zeroed, apart from the schema | No wrong text. A thread's read mark and a post's count of relays were lost. Where the relays had expired a page's posts, one bit cost all of them |
| `--url` or `--client-address-header` without `--open` | Refused |
| Eight made-up raw and picture files. Text that has `GPSLatitude` or begins with `FUJIFILM` | Refused, and sent |
| `@ana-maria`, with and without endings, beside a member called ana | Only ana-maria is mentioned |

## Not tried

A browser, a disk that is really full, a loss of power, large archives, stock relays, Kafka, and real cameras' files.
