# Many communities ran out of files

**Found by.** A model that tested the client from outside.

**How it showed.** `moot app` opened 124 of a home's 135 communities, and every command on that home then failed with "Too many open files".

**Cause.** Each community takes eight files and its sockets, and only the relay raised the soft limit of 1,024.

**Fix.** Every `moot` raises it to the hard limit.

**Test.** `e2e::operating::a_low_soft_limit_on_open_files_is_raised`.

**Cost.** None. No files are kept in reserve, so a home that reaches the hard limit fails in the same way.
