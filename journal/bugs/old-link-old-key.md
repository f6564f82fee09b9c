# A link from before a move can lead to the old key (open)

Found by a model that read the design of [links](../what-a-link-is-trusted-with.md).

**How it shows.** A community moves and bans someone. Its retired relays go back to their folders from before the move. A member's new device opens an old link, and sends under a key that the banned account has.

**Cause.** All that the device can reach agrees that nothing has happened since.

**Why no client can tell.** Take a community that never moved, with all its staff offline. The same link, the same relays and the same bytes reach the new device, and there it must send. The ways out that were weighed:

| Option | Why it fails |
| --- | --- |
| The delivery of keys names the newest list | The device's keys were delivered before the move. A newcomer whom present staff admit has reached them, and so the new relays |
| A link names the newest rotation | It does. An old link names an old one |
| A new device sends only after staff have answered it | Every healthy community without a steward online would hold its sends, and a moderator who was removed since could answer |
| Lists expire unless the owner renews them | The same, for a community whose owner is away |

So it takes one honest relay in the link that has the move, or a newer link.

**Test.** `hostile::lost_stores::an_old_link_leads_to_no_old_key`, which is expected to fail.
