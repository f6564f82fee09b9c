# A moderator hid her own rotation, so that nobody could send or ban her

**How it showed.** A moderator rotated, and put four envelopes of her own, dated ahead, at that rotation's address. No client that connected afterwards could send, and the owner's ban of her stayed queued.

**The cause.** A relay counts toward the quorum once it shows the current rotation among the signer's newest four envelopes there, and signing needs that quorum.

**The fix.** If passing the rotation on has not helped and there is still no quorum, the client publishes a copy of its own and asks for that alone. It goes on asking for that copy even if
a newer rotation has come, so that she gains nothing by rotating again and again. The code is in `crates/client/src/witnesses.rs`.

**Tests.** `hostile::holding::a_moderator_who_buries_her_rotations_stops_neither_messages_nor_her_ban`, and the story `security/irremovable`.

**The cost.** Under this attack a start takes a few seconds longer, or up to half a minute for a plain member of a large community. Each starting client adds one envelope to each relay.
