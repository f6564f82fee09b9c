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
