//! Every limit of this crate, each with its reason.

/// The name of a community, channel, category or role. It has to fit a sidebar.
pub const MAX_LABEL_CHARS: usize = 100;

/// Characters of a post that a reply quotes: one line on a wide screen.
pub const QUOTE_CHARS: usize = 200;

/// New posts in one push, and changed ones. More than this is a backlog, of which a reader wants only a page.
pub const MAX_PUSHED_POSTS: usize = 500;

/// After this long, a device whose app has stayed closed sounds again for those who have used up their sounds.
pub const NIGHT_MS: u64 = 8 * 3_600_000;
pub const SOUNDS_OF_A_MEMBER: u32 = 2;
/// An honest watcher sends no more of one member's rings in a night.
pub const GOOD_PUSHES: u32 = 3;
/// Of each kind of thing that the device notes about its pushes.
pub const PUSHES_REMEMBERED: usize = 512;
/// A post from so long before the app was last open has been seen there. Clocks differ, and the app may have been behind.
pub const STALE_PUSH_MS: u64 = 10 * 60_000;
/// In a night an honest watcher passes on 11 pieces of junk for each of three kinds of bell, and three from each peer.
pub const FAULTS_OF_A_LIAR: usize = 64;
/// The size of log from which the owner is offered checkpoints. A phone then takes a few seconds to join.
pub const CHECKPOINTS_OFFERED_FROM: u64 = 2 << 20;

/// The reports and the decisions that are shown of one case, and the edits of its post from each reporter. Anyone can file more.
pub const CASE_ENTRIES: usize = 50;
pub const CASE_VERSIONS: usize = 8;
/// A roster that is not whole takes in the accounts of at most so many new events. Beyond that it begins again.
pub const ROSTER_NEWS: usize = 512;
