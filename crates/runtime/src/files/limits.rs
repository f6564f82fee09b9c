//! Every limit of a transfer, each with its reason.

use std::time::Duration;

pub use folkmoot_client::FILE_COPIES as COPIES;

/// Read, encrypted or written at a time. In a browser that holds up the client for about 10 ms.
pub const BLOCK_BYTES: usize = 1 << 20;

/// How often a transfer reports its progress, and looks for servers that lag.
pub const TRANSFER_TICK: Duration = Duration::from_millis(100);

/// A rate, and how far behind it a server may fall. No speed earns more time than that.
#[derive(Debug, Clone, Copy)]
pub struct Pace {
    pub bytes_per_s: u64,
    pub grace: Duration,
}

/// Below this a further server is tried beside it. Downloading twice costs little, since the slower is soon dropped.
pub const BRISK_DOWNLOAD: Pace = Pace { bytes_per_s: 1 << 20, grace: Duration::from_secs(1) };
/// A member's own link is usually what slows an upload, and a further one would only take a share of it.
pub const BRISK_UPLOAD: Pace = Pace { bytes_per_s: 8 << 10, grace: Duration::from_secs(5) };
/// Below this a server is given up.
pub const LEAST_PACE: Pace = Pace { bytes_per_s: 2 << 10, grace: Duration::from_secs(30) };

/// Once one server has a file, the others get as long again, and at least this, before a further one is tried.
pub const LEAST_HEAD_START: Duration = Duration::from_secs(1);

/// For an answer that carries no file.
pub const SERVER_PATIENCE: Duration = Duration::from_secs(15);

/// A server that took longer is not asked after files for this long, or a refill would wait for it at every file.
pub const HUNG_SERVER_REST: Duration = Duration::from_secs(60);

/// Servers count a file's age from its upload, which may have been this long before its post.
pub const DRAFT_LIFETIME_S: u64 = 86_400;

/// For the servers that took a file to delete it, when too few did.
pub const TIDYING_PATIENCE: Duration = Duration::from_secs(2);

/// A server's answer to an upload. Real ones are under 1 KB.
pub const MAX_DESCRIPTOR_BYTES: usize = 64 << 10;

/// A server is asked first whether it will take more than this. A browser does not show a refusal that comes mid-upload.
pub const ASK_FIRST_BYTES: u64 = 256 << 10;

/// How long it is remembered whether a relay takes files.
pub const RELAY_OFFER_LIFETIME: Duration = Duration::from_secs(600);

/// The longer side of a thumbnail, of which the first that fits is taken. The last fits even uncompressed.
pub const THUMBNAIL_SIDES: [u32; 3] = [640, 400, 200];
/// A picture of up to this size is its own thumbnail.
pub const SMALL_PICTURE_BYTES: u64 = 64 << 10;

/// Of what is shown unasked, and of what is shown or scaled at all. A few kilobytes can otherwise decode to gigabytes.
pub const MAX_PREVIEW_PIXELS: u64 = 2 << 20;
pub const MAX_PICTURE_PIXELS: u64 = 64 << 20;

/// Places in one file that hold metadata. A photo has a few dozen, and a video may have one for each frame.
pub const MAX_METADATA_EDITS: usize = 100_000;
/// What looking through a file may cost, in bytes read. Tables that point at each other could take for ever.
pub const MAX_METADATA_WORK: u64 = 1 << 30;

/// Files and thumbnails that are remembered after their upload: those of ten drafts.
pub const REMEMBERED_UPLOADS: usize = 200;
/// Files that are remembered to have gone into a post. That must outlast the above, also for those that are uploaded later.
pub const REMEMBERED_ATTACHMENTS: usize = 2 * (REMEMBERED_UPLOADS + UNSENT_PARCELS);
/// What a process keeps on the disk of its last uploads: a post's worth, or one file of any size.
/// A page never sends a file twice, and a browser's storage is scarce.
pub const FILES_AT_HAND: usize = if cfg!(target_family = "wasm") { 0 } else { 10 };
pub const BYTES_AT_HAND: u64 = folkmoot_protocol::limits::MAX_FILE_BYTES as u64;

/// Files that are copied to other servers at once.
pub const COPIES_AT_ONCE: usize = 4;

/// How often a client that stays online looks for files to delete or to copy, and how long it leaves that after a failure.
pub const TENDING_INTERVAL: Duration = Duration::from_secs(3);
pub const TENDING_RETRY: Duration = Duration::from_secs(600);
/// A command that runs for longer, such as a follower, does that too.
pub const SHORT_COMMAND: Duration = Duration::from_secs(20);

/// Files that are copied between two notes of whose they were. After a crash, the copies of so many may outlive their posts.
pub const COPIES_PER_NOTE: usize = 64;

/// The posts whose files are asked after, to see whether a server has lost any. A wiped server among eight goes unnoticed by one
/// sample in 280.
pub const FILE_SAMPLE: usize = 12;
/// How often the first steward does that. The second takes four times as long, and so on.
pub const STEWARD_SAMPLES_EVERY: Duration = Duration::from_secs(30);
/// The same for a member's own files. Ten thousand authors then make some 25 requests a second.
pub const MEMBER_SAMPLES_EVERY: Duration = Duration::from_secs(4 * 3_600);
/// How long a steward who knows too few files for a sample looks for more in history.
pub const SAMPLE_FETCH_TIME: Duration = Duration::from_secs(2);
/// If the relays keep the files, she does that for her first, second and fourth sample and so on, and at last for one in so many.
pub const SAMPLES_PER_FETCH: u32 = 32;
/// The stewards who go through all files after a relay's wipe, and how long the second waits. The third waits four times as long.
pub const FILE_REFILLERS: u32 = 8;
pub const REFILLERS_TURN: Duration = Duration::from_secs(10);
/// After a refill a client rests so many times as long as it took, since a lying server can ask for one after another.
pub const REFILL_REST: u32 = 4;

/// Each sample reads one file back. A larger one is read in full only so often that this is the mean.
pub const SPOT_CHECK_BYTES: u64 = 256 << 10;
/// How long a server that has failed that must show each file that it says it has.
pub const DISTRUST: Duration = Duration::from_secs(3_600);
/// A server that is slower at giving a file back counts as not having answered. A copying first waits for one to pass.
pub const READ_BACK_BYTES_PER_S: u64 = 128 << 10;
/// How often a read-back notes how far it has got. The next command repeats what came after that.
pub const READ_BACK_NOTE_EVERY: Duration = Duration::from_millis(500);

/// How far an inventory reads back into what it has listed already, for posts that were on their way or are by a slow clock.
pub const INVENTORY_OVERLAP_S: u64 = 3_600;
/// How long each page of a refill's inventory waits while chat is being copied. A relay can drag that out, so it does go on.
pub const INVENTORY_GIVES_WAY: Duration = Duration::from_secs(15);

/// How long after a change a member begins on the files of private channels. Former relays save posts for 8 s.
pub const FILE_MOVE_DELAY: Duration = Duration::from_secs(8);
/// A channel's members begin at random times, spread over this much for each, so that most find a receipt and need not.
pub const FILE_MOVE_TURN: Duration = Duration::from_millis(250);
/// They wait this much longer if the owner is one of them.
pub const OWNERS_HEAD_START: Duration = Duration::from_secs(10);
/// After so long, any running client of the owner's takes up the files of a change that has not ended.
pub const UNFINISHED_MOVE: Duration = Duration::from_secs(120);
/// How long the owner waits for a further receipt, and how often she looks.
pub const FILE_RECEIPTS_WAIT: Duration = Duration::from_secs(20);
pub const FILE_RECEIPTS_AGAIN: Duration = Duration::from_secs(1);

/// How many stored posts are gone through again for the member's own files, before the note of how far that has got is rewritten.
pub const POSTS_PER_TENDING_NOTE: u64 = 1_000;

/// For a server to say how long it keeps files, what its store is called, or that it is damaged.
pub const RETENTION_PATIENCE: Duration = Duration::from_secs(5);
/// For relays to check their stores, before others are retired. They go on, and keep the result for nine times as long as it took.
pub const STORE_CHECK_PATIENCE: Duration = Duration::from_secs(60);
/// How often they are asked for the result.
pub const STORE_CHECK_POLL: Duration = Duration::from_millis(250);

/// A post that is dated this long after a change of servers may have been sent before it, by a clock that is ahead.
pub const MOVE_DATE_SLACK_S: u64 = 120;

/// The members whose copies an author tries to delete, when a server says that its copy is another's. As many former ones follow.
pub const COPIERS_TRIED: usize = 32;
/// The deletions that are repeated on a server that may have been put back to a backup. Each takes 64 bytes.
pub const DELETIONS_REMEMBERED: usize = 2_000;
/// How often that is done with no sign of it, and how many go between two notes of how far it has got.
pub const DELETIONS_AGAIN_S: u64 = 86_400;
pub const DELETIONS_PER_NOTE: usize = 16;
/// How often a client that stays online sees whether any are due.
pub const DELETIONS_LOOK: Duration = Duration::from_secs(20);
/// After a relay's restart, members begin on that at random times, spread over a second for so many of them.
pub const DELETERS_PER_S: u64 = 50;

/// The files that are packed and not uploaded, of which each holds a file open. A few posts' worth.
pub const UNSENT_PARCELS: usize = 100;

/// The pause between two tries at a queued post's files, which doubles. It is never shorter than the try was.
pub const PARCEL_PAUSES: std::ops::RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(8);

/// After so many refusals in a row, which take 15 s, the post is given up. A relay learns a new write key well within that.
pub const PARCEL_REFUSALS: u32 = 5;

/// Later posts pass one whose upload has been below [`BRISK_UPLOAD`] for so long. By then a further server has had its chance.
pub const UPLOAD_STALL: Duration = Duration::from_secs(7);
