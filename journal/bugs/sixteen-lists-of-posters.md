# The order of arrival decided which edits a post was judged by

Found by a model that reviewed the member roles.

**How it showed.** Two clients that took 17 concurrent lists of posters in opposite orders had different "newest 16". That can decide whether a former holder's post is hidden or marked. Lockdowns and timeouts had the same bound.

**Cause.** The fold kept a field's edits in the order of placing.

**Fix.** It keeps them by offset and then id. No verdict or fingerprint changes.

**Test.** `cargo test -p folkmoot-client lists_of_posters`.

**Cost.** A binary search for each edit that is placed.
