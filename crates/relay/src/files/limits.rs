//! Every bound on what files can make the relay hold or do, with its reason.

use std::time::Duration;

/// The limits on files that an operator may change. None of them touches events.
#[derive(Debug, Clone)]
pub struct FileLimits {
    /// Of all files together. With 0 the relay takes none, and still serves those that it has.
    pub storage_bytes: u64,
    /// The default holds the ciphertext of the largest file that Folkmoot sends.
    pub max_file_bytes: u64,
    /// What one address may upload in a day, and at once. It applies only with `Limits::connections_per_client`.
    pub bytes_per_client_day: Option<u64>,
    /// Files are deleted this long after they were uploaded.
    pub retention: Option<Duration>,
}

impl FileLimits {
    pub const DEFAULT: Self = Self {
        storage_bytes: 20 << 30,
        max_file_bytes: 101 << 20,
        bytes_per_client_day: Some(2 << 30),
        retention: None,
    };
}

/// A file counts as this much more than its size, for its folder and its last block.
pub const FILE_OVERHEAD_BYTES: u64 = 8 << 10;

/// Files leave this much of the disk free beyond the reserve of events, or a tenth of a small disk. So they never stop chat.
pub const FREE_FOR_EVENTS_BYTES: u64 = 1 << 30;

/// Requests that are being answered or waiting for a place. Every reader of a channel asks for a new thumbnail at once.
pub const MAX_REQUESTS: usize = 4_096;
pub const MAX_REQUESTS_PER_CLIENT: usize = 64;

/// Uploads under way. Each holds a descriptor, of those that `RESERVED_FILES` keeps.
pub const MAX_UPLOADS: usize = 64;
/// Downloads under way of more than `SMALL_FILE_BYTES`, and of no more. The small never wait for the large.
pub const MAX_LARGE_DOWNLOADS: usize = 64;
pub const MAX_SMALL_DOWNLOADS: usize = 256;
pub const SMALL_FILE_BYTES: u64 = 320 << 10;
/// Of each of those three, for one address.
pub const MAX_TRANSFERS_PER_CLIENT: usize = 6;

/// How long a request waits for one of those places before it is told to try elsewhere.
pub const PLACE_PATIENCE: Duration = Duration::from_secs(8);

/// The kernel's buffer for an upload or a large download: 100 Mbit/s at a round trip of 40 ms.
pub const LARGE_BUFFER_BYTES: usize = 512 << 10;
pub const SMALL_BUFFER_BYTES: usize = 64 << 10;

/// Read from the disk, or written to it, at a time.
pub const BLOCK_BYTES: usize = 256 << 10;
/// Threads that do so.
pub const DISK_THREADS: usize = 8;

/// A transfer is dropped once it is this far behind `LEAST_BYTES_PER_S`, or has stood still for as long.
pub const TRANSFER_GRACE: Duration = Duration::from_secs(30);
pub const LEAST_BYTES_PER_S: u64 = 8 << 10;

/// For a client that was refused to stop sending. Closing with input unread would reset the connection, and lose the reason.
pub const LINGER: Duration = Duration::from_secs(2);

/// How often expired files are looked for, at most.
pub const SWEEP_EVERY: Duration = Duration::from_secs(3_600);
