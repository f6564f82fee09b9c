# Coverage-guided fuzzing

**The problem.** Our decoders had property tests that damage a few bytes of valid input. Those cannot learn which changes lead somewhere
new, and most damage stops at a signature or a ciphertext. But members and staff can sign and seal whatever they like.

## The design

- **Input is plaintext.** A target signs and seals it with an insider's keys, so the product has no switch that turns its checks off. A test
  checks that every seed passes all of its target's checks.
- **Seeds come from the present code**, and the fuzzers are part of the workspace. Both keep them from going stale. The rotation header
  and the links changed format during these runs, and their targets needed no change.
- **The relay is fuzzed through a real socket.** That needs no access to its private modules, and covers its threads and its store. It is slow:
  160 to 270 inputs a second, against tens of thousands for a decoder. The machine was also overloaded.

## Results

Each run took ten minutes on one core, with overflow checks and no sanitizer. Coverage is libFuzzer's count of edges, which includes
dependencies and the target's own code. Second runs are on later code, at 6b86386, 3e803e9 or cbd0c56, and start from the first run's corpus.

| Target | Inputs | Edges from seeds | Edges at the end | Second run: inputs | Edges |
| --- | ---: | ---: | ---: | ---: | ---: |
| `control_events` | 10,206,088 | 818 | 4,214 | | |
| `packs` | 8,348,965 | 1,038 | 4,646 | | |
| `pieces` | 5,492,021 | 2,157 | 2,700 | | |
| `rotation_headers` | 6,538,252 | 2,075 | 2,372 | 6,800,077 | 2,420 |
| `deliveries` | 5,387,757 | 712 | 859 | 6,755,641 | 885 |
| `messages` | 11,211,781 | 653 | 928 | | |
| `requests` | 3,960,221 | 514 | 711 | | |
| `payloads` | 13,438,871 | 1,086 | 1,668 | | |
| `envelopes` | 13,345,279 | 801 | 2,280 | | |
| `frames_from_relays` | 20,512,889 | 521 | 1,576 | | |
| `links` | 26,192,947 | 303 | 559 | 15,979,462 | 560 |
| `backups` | 14,756,746 | 535 | 643 | | |
| `records` | 2,024,259 | 9,484 | 11,538 | 1,630,102 | 11,866 |
| `client` | 2,025,947 | 12,088 | 14,590 | 1,486,798 | 15,027 |
| `feed_records` | 12,465,273 | 1,078 | 3,174 | | |
| `relay_messages` | 160,759 | 3,952 | 6,054 | 164,041 | 6,394 |
| `relay_negentropy` | 130,425 | 1,608 (with a minute's corpus) | 1,753 | | |
| `relay_socket` | 143,645 | 1,274 | 2,419 | | |
| `relay_feeds` | 96,698 | 2,666 | 4,010 | | |
| `relay_records` | 79,894 | 3,805 | 5,286 | | |
| `pool_binary` | 2,493,976 | 3,830 | 4,612 | 1,686,425 | 4,667 |
| `pool_text` | 1,054,321, and then it failed | 4,715 | 5,625 | 1,618,349 | 5,846 |

**They found one fault in the product.** In `pool_text`, one relay of two gave its first answer after 20 s. The pool took the upper median of
the round trips, which was the liar's, and so waited over 10 s before it fetched a rotation that the honest relay had announced. Three liars could
do the same to a client that reached only two honest relays. The pool now leaves out as many of the slowest relays as could be lying.
The input that failed then passed, and so did a second run.

We had expected an encrypted key with a huge scrypt cost to exhaust memory, but the library refuses
it. The other two failures were in the harness: libFuzzer's timer interrupted a read from the relay's socket. Those targets were fixed and run again.

## Can they find anything?

The first runs found nothing, so we planted faults behind the checks and started from the seeds alone.

| Planted fault | Found by | After |
| --- | --- | --- |
| An unchecked reference in a pack | `packs`, and `client` through a sealed parcel | 1 s or less |
| An index that is off by one in a signed piece | `pieces` | 17 s |
| An `unwrap` on a tag of a signed deletion request | `relay_messages` | 27 s |

Two overflows planted in the judging of messages were not put to the test, because `client` stopped at the pack first. The relay's targets
ran few inputs and would gain most from longer runs.
