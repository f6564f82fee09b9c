# Images and files

**The problem.** Tried as the owner of a large community would, the lack of pictures was the first thing that stopped a move. An event holds 64 KB, and every follower gets every event.
[The specification](../docs/reference/files.md) says what was built. This says why.

## Where the bytes go

| Option | Verdict |
| --- | --- |
| Events on the relays | 2,300 for 100 MB, in the stores and quotas that chat needs. Not built |
| A URL in the post | The author logs every reader's address. Not built |
| Blossom servers that the owner lists, and by default the relays | Chosen. Others' servers and clients exist, and nostr-tools tests ours |

A file goes to three servers and not to all eight, since the member's own link pays for each copy. Writer and reader sort the servers by one hash, so the first request usually finds it.

Which relays are servers comes from their NIP-11 documents. The first version took a relay whose document could not be fetched for one that was down, so one stock relay that speaks only WebSocket stopped every upload in a community of two.
A relay that has taken a connection and never given a document now does not count.

## The cipher

age would have brought a header, recipients and a second set of primitives for a key that is already in the post. Its payload is STREAM over ChaCha20-Poly1305, and the `aead` crate that we had provides that.
Padmé costs at most 6.25%. The tags cannot stand in for the hash: the author has the key, and with a server's help could give two readers different files.

The token needs the hash before the upload. Encrypting twice, once to hash and once to send, needs no disk. But a file that changed in between, or between two servers, would reuse a key and nonce, and a browser cannot stream a request over HTTP/1.1. So the ciphertext is spooled.
In a browser a `Blob` may live in memory, so anything over 8 MiB goes to the origin's private file system.

## The server

It shares the relay's port, since a second would need set-up. A shard reads the first request and hands the socket to a thread with tokio and hyper. A thread for each transfer was the simpler plan, but every follower of a channel asks for a new thumbnail in the same second.
Connections are not kept alive, because a proxy would send its next request, perhaps for a WebSocket, down the same one.

Each uploader has a copy of their own. With one copy and one owner, a reader could upload a file to a new server first, and delete it after the move had counted on it. A list of owners needs a bound, and a second file that must agree with the first.

Our tokens name no server. Behind nginx's defaults a relay does not know its own name, and a replayed token only does what its signer wanted anyway.

## Slow servers

A timeout alone lets one server that trickles hold a reader for as long as it likes. Asking all three at once triples the cost. So each request earns time by its bytes, and a further server is tried beside one that falls behind.
On a slow link all of them fall behind, so only the furthest goes on, and those set aside are asked again if it fails.

## Metadata

`img-parts` and `little_exif` work on a whole file in memory. Decoding and encoding again loses quality, and does nothing for video. So a scan lists edits, which are applied as the file is read.
exiftool wrote a place, an artist, a serial number and a date into ten files of nine formats. After a round trip it found none, apart from the GIF, which had been left out as something that no camera writes, and was then added. Pillow and PyAV decoded the same pixels from all ten.
Random damage found one fault: a JPEG that ended inside its Exif grew by the orientation that was put back.

## Changing servers

Readers could ask every server that was ever listed, with no copying. But then an owner could never take a hostile server's view of the members away. So files are copied first, and only a copying asks former servers.

The owner cannot see into other people's private channels, and chat's loans of addresses do not help, since a file's hash is inside the ciphertext. So each client copies its member's own files, including those in a draft or the outbox.
The first version of the move waited for former relays whose chat had already been copied, and failed an existing test.

## Refills

A wiped relay got its chat back unasked, and its files only from `moot servers copy`. So three wipes, however far apart, lost a file. A server cannot list its files, and a hash is inside its post's ciphertext, so only a reader can know what is missing.

| How to notice | Verdict |
| --- | --- |
| Whoever downloads a file repairs it | Not built. It misses the files that nobody opens, and a crowd would repair each thumbnail at once |
| Ask after every file now and then | Not built. It is three connections for each file, when nearly always nothing is lost |
| Leave a marker file on each server | Not built. Communities with no files would pay, and a new steward has no marker to miss |
| Go by the signs that start a refill of chat | Chosen. It needs no stored post, but covers only relays |
| Ask after a sample | Chosen too. It needs no state, covers any server, and finds what an interrupted refill left |

A refill must not undo what others mean to do. A sample only detects, and copying follows a fetch of history, or a steward would put back a file that its author was deleting. Whoever copies another's file remembers that, and deletes the copy with the post.
A server's retention would have looked like a loss, and each refill would have started the clock again, so our relay now states it. A takedown by deleting the folder no longer lasts, and an empty file in its place does.
A sample takes a silent server to have its files, or a restart of one in eight would have three eighths of all files copied.

The tests are `a_steward_refills`, `a_relay_that_lost_its_disk` and `a_server_that_lets_files_expire` in `crates/runtime/tests/files.rs`. The first two gave up after 120 s without the change.

## Figures

[The times](../docs/performance.md#files) put the static site at four to six times the command line, for 100 MB. About a second of that was cryptography in WebAssembly, which is built for size.
Alone in Node, SHA-256 took 630 ms for 100 MB and the cipher 350. Building `sha2` for speed brought the first to 330, for 4 KB. The rest of the gap has not been traced.

In a debug build, the command line peaked at 38 MB for a text, 47 MB to send 100 MB, 61 MB to fetch it, and 90 MB for a photograph of 12 megapixels, which is decoded for its thumbnail.

Under load, seeds 10006, 10007, 10026 and 10029 held on debug builds, each with three liars and one with all eight relays replaced: 208 uploads and 851 downloads.
Seeds 10001 to 10003, 10034 and 10037 broke nothing, but were too busy for some deadlines to be judged. The author of the code also wrote these checks.

## What is left

- A steward has to fetch all history before it can refill files.
- A private channel with no staff online has only its authors to notice a loss, within four hours of running.
- A transfer that breaks starts again from its beginning. Our server takes ranges, but the client does not ask for them.
- Thumbnails are kept only in the tab's memory, so they are fetched again after a reload and are not there offline.
- Video and sound can only be saved. HEIC and AVIF get no thumbnail.
- A relay's quota for files is not divided among communities.
- An upload that is never sent, because its tab was closed, stays on the servers.
- No other Blossom server has been tried. npm's `blossom-server-ts` could not be installed.
