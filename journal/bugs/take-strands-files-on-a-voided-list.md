# Files on a voided list's server could not be copied back

**How it showed.** Found by a model that tested the owner's and operator's tools from outside. After `owner take`, `servers copy` said that no server had them.

**Cause.** Only lists that count were asked.

**Fix.** Copies and deletions also ask the servers of lists that a succession has undone.

**Tests.** `e2e::moved_files::take_strands_files_on_a_voided_list`.

**Cost.** A thief's server sees the addresses of those who copy or delete.
