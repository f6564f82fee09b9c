# A move left requests to join behind

Found by a model that tested the owner's tools from outside.

**How it showed.** An applicant was listed. After `relays set`, `applicants` said "Nobody is waiting" and exited with 0.

**Cause.** A move copied the log and the chat, and nothing at the address of requests.

**Fix.** Before her receipt, the owner pages through that address on the closed relays, and publishes again each request to join that still waits. A relay that does not answer stays owed. Her client answers leaves and picks itself.

**Not chosen.** Making it one more subject of the comparison. That would copy whatever strangers put there, and could bring a request over ahead of its retraction.

**Tests.** `hostile::old_requests::a_move_drops_no_request` and `a_move_copies_an_old_request`.

**Cost.** A move reads up to 48 MiB of requests. An applicant who is away until every old relay is off needs a new link, as any member does. Her request and its approval stand.

**A relative** (`move-drops-a-retraction`, found by a model that tried to break the fix). A relay that stayed had a leave, and only those that went had its retraction, so the next steward removed the member. Whatever has taken back a request or a pick is copied too. The test is `a_move_drops_no_retraction`.
