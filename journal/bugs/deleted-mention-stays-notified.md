# A deleted mention's notification keeps its words

Found by a model that tested the clients from outside.

**How it showed.** A mention was notified, the tab was reloaded, and the post was deleted. The notification stayed up.

**Cause.** By reading, `web/src/state/notifications.ts` remembers what it has shown only in memory.

**Fix.** A notification's `data` names its post, so any later page checks the service worker's, also as it starts. One that only its page can close is closed when that page goes.

**Test.** `site/installed.spec.ts`.

**Cost.** None.
