# The raid page chose whom to ban by an unchecked clock

**How it showed.** Offline, the page offered to ban everyone who had joined in "the last hour". A clock that is a day slow makes that 25 hours. The command line already refused.

**Cause.** The page added the relays' correction without asking whether there was one.

**Fix.** The button is off, with the reason, until the client has caught up. Choosing by invite alone still works.

**Tests.** "raiders are not chosen…" in `web/tests/bad-day.spec.ts`.

**Cost.** A ban by time cannot be queued offline.
