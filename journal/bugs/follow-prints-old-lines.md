# `read --follow` printed more old posts than its limit

Found by a model that tested the clients from outside.

**How it showed.** After a backlog of 300 posts, `read --follow -n 2` printed three to five lines. That script is lost. Plain posts did not repeat it in about 200 rounds, with backlogs of up to 4,000. Posts that mention the follower did.

**Causes.** Each relay's backlog that passed over mentions gave an `incomplete` line of its own, which made just those three to five. And what was passed over came later, and counted as new if it was under 30 s old. One run printed 330 such posts.

**Fix.** The same gap is reported once. After a first backlog with a gap, a missed post from before the oldest one shown is not printed.

**Test.** `e2e::following::a_follower_does_not_print_what_its_backlog_passed_over`.

**Cost.** Such a follower also leaves out a post that a slow clock has dated that early, if it comes after a reconnection. It has been told that messages from then were skipped.
