# A ban was lost at the next restart

**How it showed.** A moderator cited 4.6 MB of void events and was banned. Everyone who restarted listed her as a member again, and could no longer send.

**Cause.** The disk was loaded parents first, through the same door as events from relays. A void event was judged before the event that cited it, so the bound on uncited void events dropped it, and all that came after it.

**Fix.** `Authority::restore` takes events that a fold has already accepted, without that bound. The runtime, the lab's restarts and the import of a log from a link's relays all use it.

**Tests.** `security/undone_at_restart`, and `hostile::hidden_pasts::a_ban_that_cites_more_void_events`. The import has no test of its own.

**Cost.** None.
