# Liars that never ended their answers kept a wiped relay from being refilled

**How it showed.** Three of eight relays never ended their answers for the log, and added a little junk every 10 s. A steward's refill of a wiped relay then never ended, so that relay never got the start of the log, and never became a witness.

**Cause.** The refill waited for every source that was not silent, and junk counted as a sign of life.

**Fix.** Once only a minority has yet to answer, the refill ends after 20 s in which nothing of the log has come, or 60 s if the owner asked for it. If too few sources had answered, the steward copies the log from its own disk.
The [comparison](../../docs/reference/protocol.md#comparing-relays) that follows waits for each slow relay apart.

**Test.** `hostile::refills::liars_that_drip_…`.

**Cost.** A `relays rescue` among such liars now ends, and says that not everything could be copied.
