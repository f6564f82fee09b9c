# A mention that no device had shown counted as read

**Found by** a model that read the documents for limits that stood in for fixes.

**How it showed.** It came after one device had shown the posts around it, or lay between two stretches that were joined. The other devices then called it read.

**Cause.** Devices told each other only of stretches of time.

**Fix.** Each also names the last 100 mentions that it has shown. Stretches stand only for older ones, and for devices of an earlier version.

**Test.** `homes.spec.ts`.

**Cost.** One indexed query for each mark, and up to 3 KB for each device and community.
