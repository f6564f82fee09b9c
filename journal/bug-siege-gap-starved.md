# A reader who reconnected during a siege missed messages

**How it showed.** `scenarios/overload/siege.toml` broke `delivery`. Strangers fill the relays' lines with downloads.

**Cause.** A gap is fetched at the priority of history, which gets a 64th of a share on a full line. That is less than a busy channel brings.

**Fix, in part.** For 60 s after a reconnection, a gap in chat is fetched at the priority of chat. In a small siege three runs then missed 0, 3 and 0 deliveries,
where they had missed 32, 0 and 20. A gap that a relay skipped on an open connection is still fetched as history.

**Test.** `make overload ONLY=siege`. It fails only sometimes.

**Cost.** For that minute, new messages share their priority with the gap.
