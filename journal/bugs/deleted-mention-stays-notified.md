# A deleted mention's notification keeps its words (open)

Found by a model that tested the clients from outside.

**How it showed.** A mention was notified, the tab was reloaded, and the post was deleted. The notification stayed up.

**Cause.** By reading, `web/src/state/notifications.ts` remembers what it has shown only in memory.

**Still open.** No fix has been tried, and there is no test.
