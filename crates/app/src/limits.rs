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

/// The same for mentions and direct messages, and for how the member's own messages ended. The state has neither.
/// An ending is small, and a full outbox makes several for each message.
pub const MENTIONS_BACKLOG: usize = 8_192;
pub const ENDINGS_BACKLOG: usize = 131_072;

/// How often to look for what commands have done in the home while any runs, and otherwise for what has been done to its files.
pub const HOME_POLL: Duration = Duration::from_secs(1);
pub const HOME_REST: Duration = Duration::from_secs(15);

/// How long a device that is caught up must go on being a member before it lists again what another device has unlisted.
/// A client learns of a removal within that time.
pub const RELIST_AFTER: Duration = Duration::from_secs(10);

/// Items in one page. A caller that asks for more is refused, not given fewer.
pub const MAX_PAGE: usize = 1000;

/// The least time between two pushes of posts, so that a flood is drawn 20 times a second and not 400.
/// A post after a quiet spell does not wait.
pub const POSTS_GAP: Duration = Duration::from_millis(50);

/// Updates that are taken in before a batch that is due goes out.
pub const UPDATES_AT_ONCE: usize = 1_024;

/// The least time between two pushes of a community's state, which a ban wave changes many times a second.
pub const STATE_GAP: Duration = Duration::from_millis(150);

/// How soon the state is read again after a failure.
pub const STATE_RETRY: Duration = Duration::from_secs(1);

/// The least time between two counts of unread posts for the sake of the log.
pub const UNREAD_GAP: Duration = Duration::from_secs(1);

/// How long a page has to say which unread marks it shows, before all are looked for.
pub const SIGHT_PATIENCE: Duration = Duration::from_secs(3);

/// The channels in one such call. A page names each about once, and a community has a few thousand at most.
pub const MAX_SIGHT: usize = 65_536;

/// How soon the stored channels' unread posts are counted after a change that was not announced, as when an absent post is deleted.
pub const UNREAD_RECOUNT: Duration = Duration::from_secs(10);

/// After updating the roster, rest this many times as long as it took. Churn then costs 5% of a core at any size.
pub const ROSTER_REST: u32 = 19;
/// A stalled disk or a paused process makes the update look long.
pub const LONGEST_ROSTER_REST: Duration = Duration::from_secs(3);

/// How often the directory of names is brought up to date and found far behind again, before all members are listed without it.
pub const DIRECTORY_TRIES: usize = 4;

/// Messages fetched from the relays at a time: a few pages, so that most pages need no round trip.
pub const HISTORY_BATCH: usize = 200;
/// The same on opening a channel. In a quiet one each message has a key of its own, which takes 13 KB among 40,000 members.
pub const FIRST_HISTORY_BATCH: usize = 64;

/// How long a page waits for one fetch from the relays before giving what this device has. A late relay can add 8 s to each.
pub const HISTORY_PATIENCE: Duration = Duration::from_secs(12);

/// The same for all the fetches of a page, of which junk can make any number. No call should take 20 s.
pub const PAGE_PATIENCE: Duration = Duration::from_secs(19);

/// How long a linked post that this device has waits for its changes. Without them it is given as `unchecked`.
pub const STORED_POST_PATIENCE: Duration = Duration::from_secs(3);

/// How long a new reply is held back while the relays are asked whether the old post that it quotes has changed, and the least time
/// between two such questions about one channel. Without an answer it is pushed as `unchecked`.
pub const QUOTE_PATIENCE: Duration = Duration::from_millis(1_500);
pub const QUOTE_CHECK_GAP: Duration = Duration::from_secs(30);

/// How long a staff call waits to be saved before it answers that it is queued.
pub const STAFF_PATIENCE: Duration = Duration::from_secs(10);

/// How often to look for what other devices should hear of and nothing announces, such as a change of relays.
pub const DEVICES_POLL: Duration = Duration::from_secs(2);

/// A browser has one thread, and delays its sockets when many are opening. So the first round waits until the communities are open.
pub const FIRST_ROUND_IN_A_BROWSER: Duration = Duration::from_secs(1);

/// The least time between two rounds of the relays: for read marks, for a member who has come to this device or is leaving it,
/// and for the same if no other device is known. A round costs each relay a connection.
pub const MARKS_ROUND_GAP: Duration = Duration::from_secs(60);
pub const ASKED_ROUND_GAP: Duration = Duration::from_secs(5);
pub const ALONE_ROUND_GAP: Duration = Duration::from_secs(600);
/// The first wait before asking whether an unread mention has been read on another device. They double, up to the one above.
pub const MENTION_ROUND_GAP: Duration = Duration::from_secs(4);
/// The least time from the last round to one that tells of a mention that has been read.
pub const READ_MENTION_ROUND_GAP: Duration = Duration::from_secs(2);

/// The first wait after a round in which none of a community's relays took the record. Each is twice the last.
pub const FAILED_ROUND_GAP: Duration = Duration::from_secs(10);

/// How long a backup waits for one of its relays to take a request to join. The next round gives it to the rest.
pub const LISTING_PATIENCE: Duration = Duration::from_secs(15);

/// How often one visit to a relay writes again because another device has written too. After that the visit has failed.
pub const WRITES_IN_A_VISIT: usize = 4;

/// How long a command's post waits for the name in the devices' record, and for further relays once one has answered.
pub const NAME_PATIENCE: Duration = Duration::from_secs(3);
pub const NAME_STRAGGLER_WAIT: Duration = Duration::from_millis(200);

/// A device that has not been used for this long no longer counts as one.
pub const DEVICE_FORGOTTEN_DAYS: u64 = 60;

/// The senior staff in each listed address. With more, the list would take more slots.
pub const STAFF_LISTED: usize = 3;

/// The separate stretches of one channel that other devices are told have been shown.
pub const STRETCHES_SHOWN: usize = 4;
/// The mentions in one community that they are told of by name. Older ones go by those stretches.
pub const MENTIONS_SHOWN: usize = 100;
/// The threads of one community that other devices are told have been shown. They share a record with the channels.
pub const THREADS_SHOWN: usize = 24;

/// One setting with its key, and their number. They share a record with the communities, which they must not crowd out.
pub const MAX_SETTING_BYTES: usize = 64;
pub const MAX_SETTINGS: usize = 150;
/// How many posts are fetched at once because an edit has added a mention, and for how long. Any member can send such edits.
pub const MENTION_FETCHES: usize = 8;
pub const MENTION_PATIENCE: Duration = Duration::from_secs(30);
/// Posts in one push, of those that were stored while nobody followed their channel.
pub const UNTOLD_AT_ONCE: usize = 250;
/// How long posts wait for the disk to note that they were pushed.
pub const TOLD_PATIENCE: Duration = Duration::from_millis(500);

/// How often a command looks whether what its member's other devices have beckoned for has come.
pub const BECKON_POLL: Duration = Duration::from_millis(5);

/// The least time between a round and one that another device has beckoned for. A relay can send an old beckon again.
pub const BECKONED_ROUND_GAP: Duration = Duration::from_secs(2);

/// Cases in one call. Each can have several of the longest messages.
pub const MAX_CASES: usize = 200;
