//! What bounds notifications, and what the operator may choose of that.

use std::net::SocketAddr;
use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3_600);
pub const DAY: Duration = Duration::from_secs(24 * 3_600);

#[derive(Debug, Clone)]
pub struct PushConfig {
    /// The push services that may be sent to: each a host's name, or `*.` and the end of one.
    pub hosts: Vec<String>,
    /// What all watches together may take, in memory and again on the disk. With 0 the relay takes none.
    pub watch_bytes: usize,
    /// A service on loopback that is sent plain HTTP, in place of all `hosts`. It lets tests run with no real service. It is
    /// off because it lets any client have the relay post to that port. See journal/notifications.md.
    pub mock: Option<SocketAddr>,
}

impl PushConfig {
    /// Those of Chrome, Chromium, Firefox, Safari and Edge.
    pub const HOSTS: [&str; 5] = [
        "fcm.googleapis.com",
        "jmt17.google.com",
        "updates.push.services.mozilla.com",
        "*.push.apple.com",
        "*.notify.windows.com",
    ];
    /// About 35,000 watches. A community of 40,000 devices leaves 20,000 at each of eight relays.
    pub const WATCH_BYTES: usize = 128 << 20;
}

impl Default for PushConfig {
    fn default() -> Self {
        let hosts = Self::HOSTS.map(String::from).into();
        Self { hosts, watch_bytes: Self::WATCH_BYTES, mock: None }
    }
}

/// What a watch counts as, beside its lists and its subscription: its indexes, what it has been sent, and its gate.
pub const WATCH_OVERHEAD_BYTES: usize = 3_000;
/// One address may add so many bytes of watches a day, or about 250 devices.
pub const WATCH_BYTES_PER_CLIENT_DAY: f64 = 1e6;
/// The app renews its watches whenever it is opened.
pub const WATCH_LIFETIME: Duration = Duration::from_secs(90 * 24 * 3_600);
pub const MAX_DELAY: Duration = Duration::from_secs(300);
/// A watch with every list full fits.
pub const MAX_CALL_BYTES: usize = 48 << 10;
pub const MAX_ENDPOINT_BYTES: usize = 2_048;

/// One ringer, or one shared bell, causes so many pushes in this time, unless the device renews its watch.
pub const PUSHES_PER_SOURCE: u8 = 3;
pub const SOURCE_SPAN: Duration = HOUR.saturating_mul(8);
/// Of each kind of bell.
pub const SOURCES_KEPT: usize = 32;
/// Anyone can make up a ringer. So a device is sent this many that it has not called good, and then one in this time.
pub const UNCONFIRMED_PUSHES: u32 = 3;
pub const UNCONFIRMED_EVERY: Duration = HOUR;
/// Rings that wait for their turn at one watch. Twice as many if the rest are from its peers.
pub const MAX_WAITING: usize = 16;
/// The rings that a watch remembers, so that a replay or a hushed one is not sent.
pub const RINGS_KEPT: usize = 32;
/// A ring that is dated further from now is a replay.
pub const RING_SLACK_S: u64 = 300;

/// Signals on their way from the shards. Beyond this they are dropped, and the device's other watchers make up for it.
pub const QUEUED_SIGNALS: usize = 2_048;
/// The watches that one address's rings may have looked at.
pub const VISITS_PER_CLIENT_S: f64 = 50_000.0;
pub const VISITS_PER_CLIENT_AT_ONCE: f64 = 500_000.0;
/// Checking a signature counts as so many of those.
pub const SIGNATURE_COST: usize = 200;
/// And a push for a member's own bell as so many. One address then causes 50 a second, which leaves the line room for others.
pub const OWN_PUSH_COST: usize = 1_000;

/// Requests under way to one of the listed hosts: for a member's own bell, and for shared ones, which must not hold those up.
pub const OWN_REQUESTS: usize = 16;
pub const SHARED_REQUESTS: usize = 48;
/// Pushes that may wait for each of those.
pub const QUEUED_PUSHES: usize = 40_000;
pub const REQUEST_PATIENCE: Duration = Duration::from_secs(10);
pub const IDLE_CONNECTION: Duration = Duration::from_secs(60);
/// For so long a push service keeps a push for a device that is off.
pub const PUSH_LIFETIME: Duration = DAY.saturating_mul(7);
/// RFC 8292 allows a day. Half leaves room for a wrong clock.
pub const TOKEN_LIFETIME: Duration = HOUR.saturating_mul(12);

/// Gates go to the disk this often. After a crash the staff send them again.
pub const SAVE_EVERY: Duration = Duration::from_secs(1);
pub const SWEEP_EVERY: Duration = HOUR;
