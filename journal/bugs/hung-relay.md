# Deletions waited in turn for a hung relay

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** With one of five relays paused, a `send` after eight API deletions in a channel that was not followed took 8.2 s. At 0fc936e it took 0.2 s.

**Cause.** An edit or a deletion first fetches its post's earlier edits. That search gave the last relay a second more, and a connection's calls keep their order.

**Fix.** `Command::GlanceAtAmendments` ends once enough relays have answered to include one that saved any message. A liar among those could hide an edit, so the store does not record the span as checked.
If too few answer, the looks of the next 3 s are left out, so a batch waits once.

| Considered | Why not |
| --- | --- |
| Reuse a look for a few seconds | Deletions in eight channels would still take 8 s |
| Send at once, and correct it after the look | A second edit could overtake the correction of the first |

**Tests.** The story `app/hung-relay`, and `hostile::prompt_pages::a_glance`.

**Cost.** Until a read has checked the channel, each such call lists the amendments since its post again.
