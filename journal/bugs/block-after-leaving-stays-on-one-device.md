# A block that was made after leaving never reached the relays

**Found by** a model that tested leaving, roles and queued work from outside.

**How it showed.** `dms block` exited with 0. After she rejoined on another device, or after `forget`, the blocked member's messages were shown. The same happened to a block that was made offline, if she left on another device meanwhile.

**Cause.** Only members published their choices.

**Fix.** Any client with a settled log does. One that is out has only old write keys, so it uses none. A command waits for that as it does for a member, and [`forget` refuses until then](app-forget-drops-a-queued-wish.md).

**A failed attempt.** Without a write key, the two forms of a choice are the same envelope. Posting the one released the other, so on real relays its acknowledgements were lost half the time. It now goes out once.

**Test.** `hostile::wishes::a_block_by_one_who_is_out`.

**Cost.** None for members.
