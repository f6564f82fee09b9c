# Slow mode hid honest posts that arrived together

**How it showed.** A follower's connections stalled for 14 s, and it was shown one post of three. One liar could do the same by sending a backlog as news.

**The cause.** A live post counts as sent at most 5 s ago, so that backdating gains nothing. Posts that came late shared one turn, and the rest were hidden.

**The fix.** What is dated within a silence of the connection, or comes just after a feed opens, counts as backlog. Any other late post that kept to slow mode by its own date
waits for the next turn. So a backdater still gets no more than one late post shown in each interval. If over 64 of one author wait, a gap is reported.

**Tests.** `hostile::silent_losses::a_stalled_line`, `hostile::silent_losses::one_liar_cannot_hide`, `hostile::resuming::late_posts`, and the story `delivery/stalled_in_slow_mode`.

**The cost.** Such a post may be shown some intervals late. A member who backdates into a silence of the reader's connection is judged as in history.
