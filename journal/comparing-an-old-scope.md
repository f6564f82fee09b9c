# Comparing the relays of an old community

## The problem

At 10,000 epochs the owner's app uploaded 1.3 GB every ten minutes, to eight relays that lacked nothing. A comparison named every address that any channel had ever had under every epoch's write key: 369 slices of addresses times 12 of keys. Budgets counted only what came back.

## What was built

`comparison/slices.rs` pairs each address secret with its own keys, and opens it when the pages come near its dates. What is sent counts against the budgets.

| Option | Why it was or was not chosen |
| --- | --- |
| Pairing alone | By arithmetic 27 MB a page at 10,000 epochs. A spot check has nine pages, and a refill asks again on every page until the relays agree |
| Limiting each address to its dates | Those are a rotator's word, and a sender's clock can be wrong. A move would lose what lies outside them |
| Dates decide only when an address is asked about | Chosen. In a comparison of everything, an address is first asked from the newest second, and once more at the end for what is older than its time. Samples ask only about the dates at hand |

Small spans share a filter, up to 256 keys, so a young community asks just what it did before.

## Result

The owner's app on a new device, with 1,200 channels, 3,000 epochs and eight relays that lack nothing. One run each.

| Uploaded | Before | After |
| --- | --- | --- |
| In the first 100 s, which compare all history | 126 MB | 25 MB, of which 7 are its first tallies |
| In the ten minutes from 120 s | Not measured. A member's look cost 117 MB in an earlier run | 8.6 MB, of which the look is 4.4 and presence 1.7 |
| In 100 s after a restart | Not measured | 2.8 MB |

`hostile::tallying::what_a_steward_uploads_does_not_grow_with_the_communitys_age` counts 3.56 MB an hour at 12 addresses for each channel, and 3.80 MB at 48.
An audit of all history, which follows a relay's restart, still names each address once. It is now paced by that.
