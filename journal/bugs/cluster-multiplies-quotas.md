# A cluster multiplied its shares

**Found by.** A model that read the documents' limits.

**How it showed.** Each process gave a community its whole share.

**Cause.** Each counted only what it had been sent.

**Fix.** An event's record is followed by what it was charged, without the IP address, and the other processes count that. What was stored before a conversion is counted only by the converting process.

**Test.** `a_converted_relay_serves_the_whole_under_its_name_with_its_listing_and_one_share`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** About 80 bytes a record, with `--carry`.
