# `read --follow` skipped new posts with early dates

Found by a model that read the code.

**How it showed.** After `read --follow --limit 1`, a post that reached the relay late was never printed. One from a slow clock fared the same.

**Cause.** The command told a home's backlog, which `--limit` leaves out, from news by the date alone.

**Fix.** It prints whatever is sent while it follows, and whatever a stream brings after the first backlog.

**Test.** `e2e::late_copies::a_follower_prints`.
