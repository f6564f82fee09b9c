# Overlapping pages time out

**What was seen.** `blackbox/under_load.py --seeds 24 --rate 2 --also mentions` broke `prompt_read` in one run of four, with a debug build on a machine whose load was about 240 on 32 cores.
An app's read of a channel ended as incomplete after 19.6 s, with no gap. Nothing wrong was shown.

**What the record says.** That device had five reads of the same channel under way, and a sixth of another, which took 2 s. The other four took 11 to 15 s and were whole.
Two relays lied throughout: `late`, `dump`, `no_acks`, `refuse`, `swallow`, `flap` and `frozen`. Other devices' reads took up to 9 s then.

**Likely cause, not proven.** The app waits 19 s for a page (`PAGE_PATIENCE`), and [pages take turns](late-pages-after-lies.md#pages-that-take-turns) at a late relay. Reads of the same dates do not share a fetch.

**Not fixed.**
