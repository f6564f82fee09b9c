//! Every limit of the runtime, each with its reason.

use std::time::Duration;

/// A frame from a relay. The largest honest ones, a full event or 5,000 short ids, are under 100 KB.
pub const MAX_FRAME_BYTES: usize = 256 << 10;

/// A socket's buffers at rest: a handful of chat messages, so that thousands of sockets stay small.
pub const SOCKET_BUFFER_BYTES: usize = 4 << 10;

/// Frames gathered before they are written without waiting for the end of the batch.
pub const WRITE_BATCH_BYTES: usize = 64 << 10;

/// What may wait for a relay that is not reading. A full key rebuild for 40,000 members is about 5 MB.
pub const MAX_UNSENT_BYTES: usize = 64 << 20;

/// A NIP-11 document. Real ones are about 1 KB.
pub const MAX_RELAY_INFO_BYTES: usize = 64 << 10;

/// How long a connection waits for the NIP-11 document before going on without it.
pub const RELAY_INFO_PATIENCE: Duration = Duration::from_secs(3);

/// How long a NIP-11 document is reused, so that a storm of reconnections is not twice the size.
pub const RELAY_INFO_LIFETIME: Duration = Duration::from_secs(60);
