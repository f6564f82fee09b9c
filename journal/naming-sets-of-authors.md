# Naming sets of authors

## The problem

A start sent 400 KB and a reconnection up to 245, nearly all of it the keys of Tidewater's 231 staff. They were in the feed of each tier, and again in
every search of the log, on each of eight relays. Decoding, sorting and hashing them was 40% of the shards' time while members connected.

## Options

| Option | Bytes for a reconnection | Verdict |
| --- | --- | --- |
| Number each set once on a connection | At least 231 × 32 × 8 = 59 KB, and twice that, since the tiers and the whole staff are different sets | Over the goal of 50 KB by itself |
| Name a set by its hash, and refuse a request whose set is unknown | Small | Unsound. A `SYNC` behind a refused `OPEN` is answered without that feed, and the member would send on a view that lacks a tier |
| **Name it by its hash. The relay asks for an unknown one, and holds the connection's later records** | Small | Chosen |

Every member names the same sets, so only the first to ask after a change of staff or a restart pays the round trip. The pool's logic sees no names:
`Namer` takes the authors out as a request is encoded, and `Resolver` puts them back.

The name is the whole SHA-256. With 16 bytes, a moderator could look for two sets with one name, by choosing his own key, and have a relay filter every
member's feed by the wrong one. Sets of under 16 keys are listed as before, so a small community never waits.

`AUTHORS` is a record of its own, before the `OPEN` or `LIST`, so that those keep their encoding and a proxy needs no state to read them.

## What it gained

In `hostile::costs`, a reconnection now sends 5.7 KB and receives 45.5, where its bound was 180 in all. A restart moves 338 KB, against a bound of 720, and a first join 529 against 800.
A restart still sends 136 KB and a comparison of relays 970. Those are lists of addresses and of write keys, which could be named in the same way.

## What it costs

A set that only one client uses, such as the envelope keys of a reader who is being flooded, takes one round trip more, and the connection's other requests wait
for it. Anyone can tell whether somebody has lately named a set whose keys they already know in full.
