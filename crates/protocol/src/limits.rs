//! Every limit of the protocol, each with its reason.

/// The size of a Nostr event as sent, which common relays enforce.
pub const MAX_NOSTR_EVENT_BYTES: usize = 65_536;

/// What one envelope may carry, so that it fits a Nostr event after padding, encryption and base64.
pub const MAX_PAYLOAD_BYTES: usize = 46_000;

/// An encoded control event. Smaller than a payload, so that any event also fits a pack.
pub const MAX_CONTROL_EVENT_BYTES: usize = 45_000;

/// Parents of one control event. Bounds the work of placing it; a merge event joins more.
pub const MAX_PARENTS: usize = 32;

/// Accounts in one admission, kick, ban or unban: as many as fit with their names.
pub const MAX_BATCH: usize = 400;

/// Fields in one edition.
pub const MAX_EDITS: usize = 400;

/// The text of one message. Far more than people type, and small enough to fan out to thousands.
pub const MAX_MESSAGE_BYTES: usize = 32_000;

/// A member's name. A full batch of admissions must fit one control event with its names.
pub const MAX_NAME_BYTES: usize = 48;

/// A reaction. The longest emoji sequences take 35 bytes.
pub const MAX_REACTION_BYTES: usize = 48;

/// Members that one message notifies. Each is a tag, and relays limit tags.
pub const MAX_MENTIONS: usize = 16;

/// Relays of one community. Clients connect to all of them.
pub const MAX_RELAYS: usize = 16;

/// Epochs that one request may ask for.
pub const MAX_EPOCHS_ASKED: usize = 256;

/// Memory for control events that wait for a parent: enough for a 40,000-member history that arrives backwards.
pub const MAX_PARKED_BYTES: usize = 16 << 20;

/// Memory for one signer's void events that no staff cite: enough for a ban wave that raced its signer's demotion.
/// All who never held a term count as one signer.
pub const MAX_VOID_BYTES_PER_SIGNER: usize = 4 << 20;

/// The same for all signers together, since a hostile admin can make any number of former staff.
pub const MAX_VOID_BYTES: usize = 16 << 20;
