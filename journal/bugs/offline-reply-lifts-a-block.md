# Blocks did not hold, and closing hid messages that nobody had seen

**Found by** models that tested the clients from outside.

**How it showed.** An offline phone's answer lifted a block made on the laptop. A second block showed what the first had hid. On relays that keep chat for a week, a block was gone after that. And a conversation that was closed offline hid an unseen message, or with a fast clock an hour of later ones.

**Cause.** A choice had one date, by the device's clock. It decided which choice wins, and also which posts a block or a closing covers. And a choice was sealed under a write key, so it expired as chat.

**Fix.** The two meanings are two numbers ([the protocol](../../docs/reference/protocol.md#direct-messages)). Only a block ranks by the clock, and a closing covers only what the device had. A second block does nothing, and one from a fast clock is corrected before it is sent. Each choice also goes out without a write key.

**Test.** `hostile::direct_lists`.

**Cost.** Two envelopes for each choice, one of them kept for good. Earlier versions on a member's other devices read her blocks, but not her openings and closings.

**Considered.** Dropping an unsent opening when a block turns up needs no new field, but fails if the block is the one made offline. Dating a closing by its last post, in the one field, lets an earlier offline opening overrule it.
