# A short outage of the site's host ended notifications

**Found by** a model that tested the static site in real browsers.

**How it showed.** Nothing notified and there was no offline copy, until a reload.

**Cause.** The copy was tried once, and notifications waited for its service worker.

**Fix.** It is tried every 15 s, and meanwhile the page notifies by itself.

**Test.** `site/installed.spec.ts`.

**Cost.** None.
