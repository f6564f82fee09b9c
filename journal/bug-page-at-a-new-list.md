# A page just after a new list of relays called itself incomplete

**This bug is open.** It is what is left of [a move spoiling reads](bug-move-spoils-reads.md).

**How it showed.** `make under-load SEEDS=7122` broke `prompt_read` once. The app was asked for a page within a second of following a new list of relays, and said at once that the page was partial. The next one was whole.

**Likely cause.** The client was connecting afresh, so no relay was in reach at that moment. This has not been confirmed, and no fix has been tried.

**Test.** None in `make test`. It depends on the moment at which the page is asked for, and only that seed has shown it.
