# Open search results kept deleted text

**How it showed.** A message was deleted by its author while it was among the results on another member's screen. Its text stayed there.

**Cause.** The search was repeated only when the community's state changed.

**Fix.** It is also repeated when one of its results changes, or posts are said to be stale.

**Tests.** "open search results lose…" in `web/tests/bad-day.spec.ts`.

**Cost.** One more search for each such change, while the panel is open.
