//! The numbers that docs/reference/feeds.md fixes, so that a client need not ask a relay for them.

use std::time::Duration;

use crate::Priority;

/// Feeds that one connection may have open.
pub const MAX_FEEDS: usize = 256;

/// Unanswered requests that one connection may have. A well-behaved client has one for each priority, and a sync.
pub const MAX_REQUESTS: usize = 16;

/// Addresses, authors and write keys together, in one filter.
pub const MAX_FILTER_VALUES: usize = 4_096;

/// The same, over all the open feeds of one connection.
pub const MAX_CONNECTION_VALUES: usize = 16_384;

/// Alerts that one connection may have open. Each has at most [`MAX_FILTER_VALUES`] addresses, and all of them together
/// [`MAX_CONNECTION_VALUES`].
pub const MAX_ALERTS: usize = 16;

/// The most often that an alert may ask a relay to look for news.
pub const MIN_ALERT_INTERVAL: Duration = Duration::from_secs(1);

/// Records that may wait on one connection for a set of authors.
pub const MAX_HELD: usize = 1_024;

/// Ids in one fetch.
pub const MAX_FETCH: usize = 64;

/// Envelopes in one page of a list.
pub const MAX_PAGE: u32 = 512;

/// The same two at [`Priority::Refill`] on a relay that offers `feeds-bulk`. Such a page may have only ids.
pub const MAX_BULK_FETCH: usize = 2_048;
pub const MAX_BULK_PAGE: u32 = 8_192;

/// A connection may send another copy while less than this is unanswered. It fills 100 Mbit/s at a round trip of 60 ms.
pub const MAX_COPY_BYTES: usize = 1 << 20;

/// The longest that a feed may ask a relay to gather its envelopes.
pub const MAX_INTERVAL: Duration = Duration::from_secs(10);

/// A feed that is this far behind, beyond its interval, skips to the present.
pub const SKIP_AFTER: Duration = Duration::from_secs(2);

/// The same for live chat, once its feed has caught up. What is skipped waits until the overload is over, so a mild one is better ridden out in order.
pub const CHAT_SKIP_AFTER: Duration = Duration::from_secs(8);

pub fn skip_after(priority: Priority) -> Duration {
    if priority == Priority::Chat { CHAT_SKIP_AFTER } else { SKIP_AFTER }
}

/// An envelope dated this long before its arrival was copied from another relay, so most readers already have it.
pub const REFILLED_AFTER: Duration = Duration::from_secs(60);

/// How long a write key stays open after the arrival of the event that closes it.
pub const CLOSES_AFTER: Duration = Duration::from_secs(15);

/// Addresses on an envelope that has a write key: its channel's, the one for that channel's edits and deletions, and one
/// for each of 16 mentions.
pub const MAX_ADDRESSES_WITH_WRITE_KEY: usize = 18;
