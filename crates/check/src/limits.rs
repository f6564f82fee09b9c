//! Every allowance that the checker makes, each with its reason. None is read from the product.

use crate::{SECOND, Time};

/// The brief's bound on adopting a rotation. It is also how long anything else may take to cross the relays before
/// its absence is held against the system.
pub const GRACE: Time = 10 * SECOND;

/// A client is measured from when it says that it has caught up, but no later than this after it could have begun.
/// It is the design's budget for a first join, the slowest way to start.
pub const CATCH_UP: Time = 5 * SECOND;

/// The acknowledgements at which the brief calls a message saved. With three relays or fewer, a majority will do.
pub const SAVED_ACKS: usize = 3;

/// The brief's "about 64 KB".
pub const MAX_EVENT_BYTES: usize = 65_536;

/// The design's interval between the rotations of a ban wave. A ban with no removal so long before it is isolated.
pub const BATCH: Time = 40 * SECOND;

/// Two rotations that both do nothing but lock accounts out may not be closer than this. Stewards time the batch by
/// clocks of their own, and hear of each other's rotations late, so it is less than `BATCH`.
pub const LEAST_BATCH: Time = BATCH - GRACE;

/// A removal waits for its batch, then for a steward to rotate, then for senders to adopt.
pub const LOCKOUT: Time = BATCH + 2 * GRACE;

/// The least that a line is taken to bring in a second, of a log that someone waits for.
pub const LOG_BYTES_PER_S: Time = 100_000;

/// The same of one that is read to verify a checkpoint. The design allows 32 KB a second, for a quarter of the time.
pub const PACED_LOG_BYTES_PER_S: Time = 8_000;

/// What else verifying may take: the design's minute before it begins, and another for the removals that may lie buried.
pub const VERIFYING: Time = 120 * SECOND + GRACE;

/// The windows of `worst_window_p99_ms`.
pub const WINDOW: Time = 10 * SECOND;

/// Violations of one promise that are spelt out. The rest are counted.
pub const VIOLATIONS_LISTED: usize = 50;

/// A shorter name or text could turn up in ciphertext by chance.
pub const LEAST_TELLTALE_BYTES: usize = 8;

/// How far a message's date is believed. Clients set their clocks by the relays, which tell whole seconds.
pub const CLOCK_ERROR: Time = 2 * SECOND;

/// How many clients' folds one process reads at a time. One that is in pages is then all in memory.
pub const FOLDS_AT_ONCE: usize = 8;
