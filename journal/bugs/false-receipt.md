# One member's false receipt lost a private channel

**How it showed.** A member of a private channel signed a receipt without copying anything. The owner retired the old relays, and the channel's history went with them.

**The cause.** The owner does not know the addresses of a channel that she is not in, so she took the word of any one of its members.

**The fix.** She takes nobody's word. Members [lend her the channel's text keys](../../docs/reference/protocol.md#changing-relays), which give its addresses and write keys but open no message. Each rotation commits to its text key,
so she can check them. She then copies the channel herself. A liar can only withhold keys, and one honest member who comes online is enough.

| Considered | Why not |
| --- | --- |
| Honest members contradict a false receipt | They may all be away, and a liar could contradict a true one for ever |
| Two receipts, or the most senior member's | Two liars, or one senior, still lose the channel, and every move waits for more people |
| Lend only the addresses | She could not check them without a new field in every rotation, which existing channels lack |

**Tests.** `hostile::whole_moves::one_members_false_receipt`, `the_owner_copies_a_private_channel_herself`, `a_liar_with_wrong_or_old_keys` and `a_member_cannot_bury_anothers_loan`.

**The cost.**

- After a move the owner can see when the channel was written in, how much, and who was mentioned, until its addresses next move. She cannot read it, and she could always have admitted herself.
- She downloads its ids once more, and whatever the listed relays lack. She cannot tell its members' junk from their messages, so she copies that too.
- A new payload. While there are former relays, each member publishes one for each of their private channels at each start, until the owner has copied it. Members with an older program lend nothing.
- If she waits for a member to come online, the public channels are copied up to 15 s later.
