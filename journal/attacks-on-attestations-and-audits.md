# Attacks on attestations, loans and audits

An independent review read these fixes and attacked them on the virtual clock.

**What broke**

- [Kicking an author](bugs/removed-authors-attestation.md), [a move of a large community](bugs/large-move-drops-unattested.md) and [a refill of every relay](bugs/refill-drops-attestations.md) each made a used epoch look made up. These are fixed.
- One member buried the attestation of a [deleted rotation](bugs/void-rotation-forgotten.md) under 1,200 of their own. That is fixed.
- A steward on a new device refilled two wiped relays and never [vouched](bugs/replayed-relay-vouches.md) for them. With three others down, a returning member's sends were held. They were also held once [the steward who had vouched was demoted](bugs/voucher-of-former-staff.md). Both are fixed.
- A moderator whose ban was lost can vouch for wiped relays. That has [since been fixed](bugs/replayed-relay-vouches.md), and so, for the most part, have [messages that nobody attests to](bugs/unattested-message-unmarked.md).

**What held**

- Three relays were wiped in turn and lost nothing while the first two stewards got no listings, had just left, or came and went every 3 s. In the last two cases a private channel was checked too. This was on both kinds of relay.
- A private channel moved whole, though 4 MB of junk lay in it under an old write key.
- A move ended in time while three liars added to their unended answers 50 times a second.
- Three liars set a sender's clock back under a small quorum and kept back their acknowledgements. The follower was shown the message once the others returned.
- On real processes, a community with a private channel was made by the program from before these fixes. The new program sent to the old relays, sent with five relays upgraded and three down, and moved to new relays.
  A new device then read everything.

**Only read.** Batches of envelope keys, bookmarks of audits and the wait for slow holders. Nothing was found there. The largest rotation still fits an attestation,
so it cannot hold sends. A loan opens no name or topic, since those are under the community's key.
