# One late NIP-11 answer multiplied a client's traffic

**How it showed.** Two honest relays sent idle members 12 and 20 times the usual frames, in a run with 1,200 connected.

**Cause.** If the request for a relay's document failed or took over 3 s, the client treated it as a relay without feeds for as long as the connection lasted.
That happens just when the relay is busy.

**Fix.** The client falls back on the relay's last document. If there was none it goes on asking, and connects again once feeds are offered.

**Test.** `cargo test -p folkmoot-runtime --test late_document`.

**Cost.** A relay that drops feeds and also stops serving its document is misread until the client restarts.
