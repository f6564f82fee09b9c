# A made-up rotation marks pages as incomplete for good (open)

**How it showed.** Former staff sign a rotation that cites only events from their term, and publish no keys. Every read that reaches back to that term then has all its
messages, but exits with 4. Sitting staff could also backdate such a rotation, and so mark pages from before they were appointed.

**The cause.** Such a rotation looks just like a real one that raced the demotion, under which members may have sent.

**The fix.** Only the backdating is fixed. A counting rotation casts no doubt on the time before its signer's grant, or before a senior's rotation in its past.
Three ways to lift the rest were considered, and none is safe or enough:

- Ignore a rotation once seven relays deny having its keys. Its signer would then publish keys that open for nobody, which is what a member sees whom a void ban left out.
- Ignore one that arrives long after its signer's term ended. A running client can tell that, but a new device cannot.
- Go by the order in which relays received the two. Stock relays do not say, and a refill changes it.

And a moderator can leave the same mark before being removed, with a rotation that counts and whose keys it gives to only some members.

**Tests.** `hostile::whole_pages::a_backdated_rotation_without_keys`. `hostile::whole_pages::a_rotation_that_former_staff_make_up` shows what is open.

**The cost.** Readers now look for void rotations, so new devices see this mark too. Before, they missed real messages without one.
