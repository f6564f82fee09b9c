# The list of communities dropped its oldest

**Found by** a model that read the documents for limits that stood in for fixes.

**How it showed.** Beyond about 40, backups and new devices lacked some.

**Cause.** The record was cut to one event.

**Fix.** It goes on in further slots.

**Test.** `devices::record::tests`. No test has that many real communities.

**Cost.** One more event for each 32,000 bytes.
