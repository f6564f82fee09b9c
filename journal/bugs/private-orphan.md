# A private channel's rotation held its members' messages in every channel

**How it showed.** With two relays down, a moderator who was not even in a private channel signed a rotation of it, and withheld its parent. That channel's members could
send nowhere. The owner's steward was online, but it is not in the channel, so it did nothing. An admin could do the same with every relay up.

**The cause.** A rotation that cannot be judged held all messages, whatever its scope, but only a steward in that scope [ends such a hold](withheld-parent.md).

**The fix.** It holds the messages of its own scope alone. If the community has rotated on top of the same missing past, that rotation waits too, and holds the rest.

**What is left.** The channel itself is held until a senior's steward who is in it comes online, or a senior demotes the signer.

**Test.** `hostile::crafty_staff::a_withheld_parent_in_a_private_channel`.

**The cost.** None is known.
