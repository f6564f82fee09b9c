//! Every limit of the app's server, each with its reason.

use std::time::Duration;

/// How long a connection may stay open without giving the token.
pub const TOKEN_PATIENCE: Duration = Duration::from_secs(5);

/// One call. The largest bans everyone in a community of 100,000.
pub const MAX_CALL_BYTES: usize = 8 << 20;

/// Slow calls that one connection may have under way. Further ones wait unread.
pub const CALLS_AT_ONCE: usize = 64;

/// Pushes that a connection may fall behind by, before it is given the whole state afresh instead.
pub const PUSH_BACKLOG: usize = 1024;

/// Items in one page. A caller that asks for more is refused, not given fewer.
pub const MAX_PAGE: usize = 1000;

/// The least time between two pushes of posts, so that a flood is drawn 20 times a second and not 400.
/// A post after a quiet spell does not wait.
pub const POSTS_GAP: Duration = Duration::from_millis(50);

/// The least time between two pushes of a community's state, which a ban wave changes many times a second.
pub const STATE_GAP: Duration = Duration::from_millis(150);

/// How often to look at what changes without notice, such as which relays are connected.
pub const STATE_POLL: Duration = Duration::from_secs(1);

/// After sorting the roster, rest this many times as long as it took. Churn then costs 5% of a core at any size.
pub const ROSTER_REST: u32 = 19;

/// Messages fetched from the relays at a time: a few pages, so that most pages need no round trip.
pub const HISTORY_BATCH: usize = 200;

/// How long a page waits for one fetch from the relays before giving what this device has. A late relay can add 8 s to each.
pub const HISTORY_PATIENCE: Duration = Duration::from_secs(12);

/// The same for all the fetches of a page, of which junk can make any number. No call should take 20 s.
pub const PAGE_PATIENCE: Duration = Duration::from_secs(19);

/// How long a new reply is held back while the relays are asked whether the old post that it quotes has changed, and the least time
/// between two such questions about one channel. Without an answer it is pushed as `unchecked`.
pub const QUOTE_PATIENCE: Duration = Duration::from_millis(1_500);
pub const QUOTE_CHECK_GAP: Duration = Duration::from_secs(30);

/// How long a staff call waits to be saved before it answers that it is queued.
pub const STAFF_PATIENCE: Duration = Duration::from_secs(10);
