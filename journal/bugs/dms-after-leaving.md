# `moot dms` is incomplete after leaving (open)

Found by a model that tested the clients from outside.

**How it shows.** After `moot leave`, `moot dms` exited with 4 while every relay was up. It was tried once.

**Cause.** Not traced. Someone who has left cannot fetch, so the answer may be true.

No fix has been tried.
