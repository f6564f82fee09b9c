# A conversation passed for whole on relays that had all been wiped

**How it showed.** Found by a model that tested files and moves from outside. Each relay in turn lost its disk and was refilled. The read lacked the last message, and exited with 0.

**Cause.** Only a change of the list made a page want vouchers, though no refill copies a conversation.

**Fix.** Once as many relays as save a message have stores younger than their place on the list, that counts as a change. A device that was online between the wipes vouches for both members.

**Tests.** `hostile::direct_moves::wiped_conversation_passes_for_whole`.

**Cost.** Three lying relays of eight can make conversations read as incomplete until both members have been online.

**What is left.** Stock relays do not date their stores.
