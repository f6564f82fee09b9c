# `read --follow` prints more old posts than its limit (open)

Found by a model that tested the clients from outside.

**How it shows.** After a backlog of 300 posts, `read --follow -n 2` printed three to five lines. That happened in the fourth round of each of three runs.

**Cause.** Not traced. One guess at a fix changed nothing.
