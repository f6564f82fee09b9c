# A moderator hid an equal's ban from returners

**How it showed.** One moderator banned a member and rotated. Another then published twenty junk envelopes. A member who had been away sent under the old key, with eight honest relays.

**Cause.** After an absence a relay sends only its newest two rotations, and the newest sixteen events of each rank. Nothing cited the ban, so no gap led to it.

**Fix.** An honest envelope at the rotations address holds a rotation that counts, by its publisher, and has that rotation's date. If a client has seen any other there, it asks for the staff's newest rotations again after connecting, and for each such publisher's apart. Messages wait for that. A first version left those publishers out, but an honest steward who passes a rotation on is one of them.

Staff who sign real rotations that leave a ban out can still hide it until something cites it. That is no more than handing the banned their key, which any member can do.

**Test.** `hostile::hidden_pasts::a_moderators_ban_is_not_buried_by_an_equal`.

**Cost.** After such junk, the first message after each connection waits one more round trip for each hostile publisher.
