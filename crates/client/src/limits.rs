//! Every limit and interval of the client, each with its reason.

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

// Connections.

/// The first and the longest wait before connecting again. The longest leaves time to adopt a rotation in 10 s.
pub const RECONNECT: (Duration, Duration) = (ms(100), secs(4));
/// The most that is added to it for the only relay out of reach, so that its return is no stampede.
pub const RECONNECT_AT_LEISURE: Duration = secs(20);
/// The relays that it takes for one of them to be spared: a majority, less that one and the liars, must leave someone.
pub const RELAYS_WITH_ONE_TO_SPARE: usize = 8;
/// A relay that owes an answer and says nothing at all for this long is taken for dead.
pub const SILENCE: Duration = secs(10);
/// A relay that talks but leaves a question unanswered for this long is asked again on a new connection.
pub const STALLING: Duration = secs(45);
/// The shortest and the usual time between probes of an idle connection. Relays close idle ones, often after a minute.
pub const KEEPALIVE: (Duration, Duration) = (secs(3), secs(50));
/// The same while chat is busy, since what came after the last answer is listed again if the connection is lost.
pub const BUSY_KEEPALIVE: Duration = secs(15);
/// Clocks this close to the relays' are left alone: their `Date` headers count whole seconds.
pub const CLOCK_TOLERANCE_MS: u64 = 2_000;
/// The two clocks drifting apart by this much at once means a sleep, or that someone set the time.
pub const CLOCK_JUMP_MS: i64 = 5_000;
/// Results to ask of a relay that states no limit. A page shorter than this is believed to be the last.
pub const UNSTATED_PAGE: usize = 100;
/// The most results to ask for, whole and as ids.
pub const PAGE: (usize, usize) = (500, 5_000);
/// Subscriptions to use on a relay that states no limit.
pub const UNSTATED_SUBSCRIPTIONS: usize = 16;
/// Values in one list of a filter.
pub const FILTER_VALUES: usize = 256;
/// Filters in one request.
pub const FILTERS: usize = 10;
/// Authors in one filter, so that it fits 64 KB.
pub const FILTER_AUTHORS: usize = 900;
/// The first and the longest pause after a relay refuses something.
pub const REFUSED_PAUSE: (Duration, Duration) = (ms(100), secs(5));

// Listening.

/// Relays that announce ids promptly beside the primary. With three liars, one of the four is honest.
pub const PROMPT_RELAYS: usize = 3;
/// In milliseconds: how long the primary may keep chat back, and how late the prompt and the other relays may announce
/// it: in a calm stream, in a busy one whose primary is in doubt, and in one whose primary is not. The prompt ones bound
/// what a lying primary can cost. Overload puts every primary in doubt, so doubt must not cost much more.
pub const CHAT_PACE: [(u64, u64, u64); 3] = [(0, 100, 1_000), (20, 150, 1_000), (20, 400, 1_000)];
/// The same for control events, which go to everyone. A ban must silence within a second. The first event after a quiet
/// spell waits only for its turn, so the primary may always linger, and a wave finds it ready. A message takes along what
/// lingers, so no reader sees one by an author whose ban is waiting.
pub const CONTROL_PACE: [(u64, u64, u64); 2] =
    [(300, 400, SLOWEST_HAVE_MS), (500, SLOWEST_HAVE_MS, SLOWEST_HAVE_MS)];
/// The paces of busy chat and of busy control events while there is a standing queue between us and the primary.
pub const CONGESTED_PACE: [(u64, u64, u64); 2] =
    [(100, 400, 1_000), (700, SLOWEST_HAVE_MS, SLOWEST_HAVE_MS)];
/// They are kept for one to two times this after the last sign of it.
pub const CONGESTED_FOR: Duration = secs(10);
/// That sign is so many answers in a row, over at least this time, that each took this much longer than usual.
pub const STANDING_QUEUE: (u32, Duration, Duration) = (3, secs(2), ms(50));
/// So is this much strain, which needs no wait to confirm it. A rotation's burst brings less.
pub const HEAVY_STRAIN: Duration = ms(800);
/// Staff who heard of each other's events late would fork the log more.
pub const STAFF_PACE: (u64, u64, u64) = (0, 400, SLOWEST_HAVE_MS);
/// No announcement is asked to be later than this.
pub const SLOWEST_HAVE_MS: u64 = 3_000;
/// Events a second that make a stream of chat, or of control events, busy.
pub const BUSY_PER_S: (f64, f64) = (30.0, 4.0);
/// The least time over which that is counted.
pub const PACE_WINDOW: Duration = secs(3);
/// How long the primary has to deliver what another relay has announced, on top of half a round trip. It doubles with
/// each primary that is late after as many as could be liars, up to the second, since the trouble is then overload and
/// fetching only adds to it.
pub const PRIMARY_GRACE: (Duration, Duration) = (ms(30), secs(1));
/// It halves again in this time.
pub const GRACE_SHRINKS: Duration = secs(3);
/// The primary is replaced once it is this many events behind...
pub const PRIMARY_MISSES: u32 = 150;
/// ...where each one that it withholds counts this much, and each one that it delivers earns one back.
pub const MISS_WEIGHT: u32 = 50;
/// One miss is counted in this time, and one delivery in that, so that a hiccup in a busy stream is not a habit.
pub const JUDGED_EVERY: (Duration, Duration) = (ms(100), ms(20));
/// What being replaced costs a relay's standing. One that shows what it had missed within `LATE`, or before its
/// next answer, gets all but one back.
pub const DEMERIT: u32 = 8;
pub const LATE: Duration = secs(2);
/// How long announcements wait for a client that is behind in reading its primary.
pub const UNREAD_GRACE: Duration = secs(4);
/// Answers that take two round trips and this much are no sign of strain, up to the second: a client that starts in the
/// middle of one has never seen a true round trip.
pub const USUAL_SLOWNESS: (Duration, Duration) = (ms(200), ms(1_500));
/// How long a slow answer is remembered.
pub const SLOWNESS_LASTS: Duration = secs(3);
/// The most that strain adds to a wait, and to one for control events, which leaves time to adopt a rotation in 10 s. The
/// first is inside `RESUME_SLACK_S`, so that a restart reads again whatever was being waited for.
pub const STRAIN_WAIT: (Duration, Duration) = (secs(10), secs(3));
/// A primary that is behind must bring something new this often to be waited for.
pub const STRAIN_SILENCE: Duration = secs(2);
/// A relay's standing recovers by half in this time, so that one bad minute is not held against it for ever.
pub const FORGIVENESS: Duration = secs(600);
/// Useless announcements that a relay may make before it is believed only when another agrees.
pub const CREDIT: u32 = 32;
/// It earns one back in this time.
pub const CREDIT_EVERY: Duration = secs(2);
/// The primary answers only for events this new. An older one is a copy on its way to one relay that lacked it, and a
/// refill would otherwise have every primary in turn blamed for it.
pub const NEWS_S: u64 = 5;
/// How soon a relay that was not believed is asked what it has had since. With a probe, that is inside the promised 10 s.
/// One that goes on replaying is asked ever more seldom, up to the second, or every member would keep it busy for nothing.
pub const IGNORED: (Duration, Duration) = (secs(4), secs(60));
/// An event this much older than now is no news. Senders seal afresh long before.
pub const STALE_S: u64 = 120;
/// How far back to look after a lost connection: an envelope's lifetime, and the error of two corrected clocks.
pub const RESUME_SLACK_S: u64 = 15;
/// The same on a relay that does not tell the time, where the members' clocks may be as wrong as they like.
pub const UNCORRECTED_SLACK_S: u64 = 300;
/// How much further back a restart reads for the sake of relays that were out of reach. They may be gone for good.
pub const ABSENT_RELAYS: Duration = secs(3_600);
/// Messages fetched after a lost connection. Beyond this the gap is reported, and left to history.
pub const RESUME_EVENTS: usize = 100_000;
/// Control events asked of each relay on connecting, and by each probe. Older ones are found through their parents.
pub const NEWEST_CONTROL: (usize, usize) = (32, 2);
/// Ranks whose newest control events are asked for apart. Any more share the last of these questions.
pub const BENCHES: usize = 8;
/// Announcements set aside while the primary has its chance: what seven relays say in the longest wait.
pub const GRACED_IDS: usize = 150_000;
/// Announced events waiting to be fetched, from one relay.
pub const WANTS_PER_RELAY: usize = 30_000;
/// Ids remembered in each of so many generations, for chat and for the rest. A forgotten one costs a download, so those of
/// chat outnumber `RESUME_EVENTS` and what comes in the minutes that a slow relay takes to list them. That is 3.5 MB.
pub const SEEN: [(usize, usize); 2] = [(57_000, 6), (3_500, 2)];
/// Older generations that are kept while a relay has yet to list what came in their time.
pub const SEEN_AROUND_GAPS: usize = 3;
/// The newest of those, which are looked for most: a second or two of busy chat.
pub const SEEN_JUST_NOW: usize = 2_048;
/// Large events in one fetch, so that a catch-up spreads over the relays.
pub const BULK_FETCH: usize = 6;
/// The least wait for a fetch before asking another relay, for small events and for large.
pub const FETCH_PATIENCE: (Duration, Duration) = (ms(100), ms(1_000));
/// For how long a relay that keeps serving is left a fetch: of the log, of keys or of anything live, and of the rest. Three
/// liars in turn must leave time to adopt a rotation in 10 s.
pub const FETCH_DEADLINE: (Duration, Duration) = (ms(800), secs(5));
/// Messages of a backlog that are fetched at once: a quarter of a second of a phone's line.
pub const BACKLOG_IN_FLIGHT: usize = 1_000;
/// A client that is this late in noticing a relay's silence reads on for as long again, before it asks elsewhere.
pub const LAST_LOOK: Duration = ms(30);
/// One that is this late for its own timer has not been running, and cannot tell which relays were slow meanwhile.
pub const ABSENCE: Duration = ms(250);
/// How long a search waits for the other relays once a majority has answered: if they are silent, and at most.
pub const STRAGGLERS: (Duration, Duration) = (ms(1_000), secs(30));
/// How long it waits for them after the first has answered, majority or not.
pub const LONGEST_SEARCH: Duration = secs(60);

// Sending.

/// Acknowledgements that make a message saved.
pub const SAVED_ACKS: usize = 3;
/// A relay counts toward the quorum if it has shown everything up to this long ago. The promise is 10 s.
pub const FRESH: Duration = secs(8);
/// After starting or reconnecting, how long the other relays in reach have to answer once a quorum has.
pub const SLOWER_RELAYS_WAIT: Duration = secs(2);
/// A client that may send probes a relay that it has not heard from in this long.
pub const REFRESH: Duration = secs(5);
/// One that has not answered for this long is about to stop counting, so no other is spared on its account.
pub const STEADY: Duration = secs(7);
/// How long after typing or sending a client keeps itself ready to send.
pub const ATTENTIVE: Duration = secs(60);
/// An envelope of chat goes out within this time or is sealed afresh, so that its date says when it arrived.
pub const CHAT_LIFETIME: Duration = secs(5);
/// After a message has taken this long to be saved, the next go one at a time, and one more for each that is quicker.
pub const SLOW_SAVE: Duration = secs(2);
/// How long a saved message is kept, to be sealed again if its epoch turns out void.
pub const RECALL: Duration = secs(60);
/// How long a saved control event or key is still offered to the relays that lack it.
pub const CONTROL_LIFETIME: Duration = secs(60);
/// How long a control event may go unsaved before it gets a new envelope.
pub const CONTROL_RETRY: Duration = secs(20);
/// Times that a saved message is sealed again for relays that are talking to us but do not take it. Attempts that fail
/// because relays went out of reach are not counted.
pub const RESEALS_AFTER_SAVED: u32 = 3;
/// Events and bytes awaiting one relay's acknowledgement.
pub const WINDOW: (usize, usize) = (256, 1 << 20);
/// With this many bytes awaiting it, a relay is sent no copies. Whatever comes next queues behind them, and with three liars to
/// refill that is 0.15 s of a home connection. One relay 50 ms away can still have all of that connection.
pub const LEISURE_BYTES: usize = 128 << 10;
/// Unsaved messages.
pub const OUTBOX: usize = 100_000;
/// Messages on their way at once, at most. More would outlive their envelopes in a queue.
pub const OUTBOX_IN_FLIGHT: usize = 256;

// The control log.

/// How long a missing parent has to arrive by itself.
pub const GAP_GRACE: Duration = ms(60);
/// How many times that doubles while gaps keep needing searches, and how long a quiet spell sets it back. At its
/// longest a ban still silences within a second.
pub const GAP_BACKOFF: (u32, Duration) = (3, secs(10));
/// Further levels of a gap that a client which was caught up asks one relay for, before it asks them all.
pub const GLANCES: u32 = 3;
/// Buckets of loose events that it then asks for first. Each costs every relay a look-up.
pub const NEAR_BUCKETS: u64 = 3;
/// This long after the log was last whole and fresh, a gap holds sends until a search for it has ended, since a rotation
/// may be hiding in it.
pub const GAP_HOLDS: Duration = secs(1);
/// The first and the longest wait before searching again for what no relay had.
pub const SEARCH_AGAIN: (Duration, Duration) = (ms(250), secs(30));
/// Passes through a gap that may find only a little before it counts as hopeless.
pub const PATIENT_PASSES: u32 = 12;
/// Buckets of packs and of loose events asked for at once.
pub const CLIMB_BUCKETS: (u64, u64) = (512, 32);
/// Memory for packs that wait for the ones before them: all that one search can bring.
pub const STASH_BYTES: usize = 32 << 20;
/// Envelopes from outside the staff after which a client asks for staff authors only.
pub const JUNK: u32 = 8;
/// The time between searches for a control event that only a message has named.
pub const RUMOUR: Duration = secs(2);

// Keys and reading.

/// Bytes of key material at hand, and how long it is kept once no more comes.
pub const PIECES: (usize, Duration) = (6 << 20, secs(30));
/// The newest bytes of it are kept for good, since cohorts may be dealt long before their rotation: those of some 2,500
/// comings and goings among 40,000 members. Any that are gone by then cost a round trip.
pub const PIECES_KEPT: usize = 96 << 10;
/// A relay that lacks more pieces than this is passed over for the next, so many times, before all are asked to list them.
pub const PIECE_DETOURS: (usize, usize) = (8, PROMPT_RELAYS);
/// Earlier epochs opened at once, so that their pieces fit.
pub const EPOCHS_AT_ONCE: usize = 64;
/// Losing epochs that a member opens at a time to learn their addresses, and void ones that it opens at all.
pub const RIVALS: usize = 8;
/// Delivered secrets kept until their rotations arrive.
pub const EARLY_SECRETS: usize = 8_192;
/// Requests for a key before a client stops, unless it comes to want that key again. It may not be meant to have it.
pub const KEY_ASKS: u32 = 6;
/// How long a newcomer waits for the key that should follow its admission, before asking.
pub const DELIVERY_GRACE: Duration = ms(1_500);
/// The first and the longest wait before repeating a request to the stewards.
pub const ASK_AGAIN: (Duration, Duration) = (secs(3), secs(300));
/// How long an unsendable epoch lasts before a client shows the stewards its newest events.
pub const STUCK: Duration = secs(5);
/// How many it shows.
pub const SHOWN_WHEN_STUCK: usize = 8;
/// Bytes of envelopes waiting for a key, and messages waiting for their author's admission or pardon.
pub const HELD: (usize, usize) = (8 << 20, 4_096);
/// Of those messages, the length above which one is long, and the most bytes that it may find ahead of it.
pub const HELD_TEXT: (usize, usize) = (1_000, 4 << 20);
/// The first and the longest wait before asking the relays for a rotation that only an envelope has named.
pub const UNKNOWN_KEY: (Duration, Duration) = (ms(80), secs(60));
/// For this long after learning of a leave, a reader believes the dates of the leaver's messages.
pub const LEAVE_IS_NEWS: Duration = secs(15);
/// Pages of history fetched at once. The rest wait their turn.
pub const HISTORIES_AT_ONCE: usize = 8;
/// Searches for a page of history that no relay answers, or that are interrupted at our end, before it is reported as it is.
pub const HISTORY_TRIES: u32 = 4;
/// How long history waits for the keys of its epochs, and for word of any that we have missed.
pub const HISTORY_KEY_WAIT: Duration = secs(5);
/// How long it waits for a gap in the log that is still being closed.
pub const HISTORY_LOG_WAIT: Duration = secs(30);
/// Mentions fetched on starting, and how often we note that we have heard them all.
pub const MENTIONS: (usize, Duration) = (500, secs(300));
/// How long the last addresses are still followed after a rotation moves to new ones.
pub const OLD_ADDRESSES: Duration = secs(30);
/// How many of them are listened at together, so that quick rotations cannot swell a subscription. The rest are searched.
pub const OLD_ADDRESSES_LISTENED: usize = 8;
/// The time between looks for activity in channels that are not followed.
pub const UNREAD_EVERY: Duration = secs(10);
/// Events in each answer of such a look.
pub const UNREAD_SAMPLE: usize = 32;
/// Posts remembered for slow mode.
pub const SLOW_MODE_POSTS: usize = 20_000;

// Stewards.

/// A steward says that it is online this often, and is believed for three times as long.
pub const PRESENCE: Duration = secs(4);
/// Stewards behind this many others keep quiet.
pub const ANNOUNCED_STEWARDS: usize = 4;
/// How long each steward leaves the work to the one before it.
pub const TURN: Duration = ms(1_200);
/// How long others hold off for a steward that says it is rotating: at least, and at most, for a full rebuild.
pub const ROTATING_CLAIM: (Duration, Duration) = (secs(2), secs(12));
/// What each wrap adds to that: making it, and sending it to eight relays over a home connection.
pub const CLAIM_PER_WRAP: Duration = Duration::from_micros(350);
/// How long a new steward listens before it acts, and how long it stays before it announces itself.
pub const NEW_STEWARD: (Duration, Duration) = (ms(300), secs(2));
/// How long the ending of a term is kept back so that it can go out with its rotation.
pub const ENDING_WAITS: Duration = ms(1_500);
/// How long saved key material has to reach the other relays, and so the members, before its rotation follows.
pub const PIECES_HEAD_START: Duration = ms(150);
/// The least time between rotations that members' requests bring about.
pub const REPAIR_ROTATION: Duration = secs(3);
/// How often that time doubles while complaints go on, which brings it to about a batch of removals.
pub const REPAIR_DOUBLINGS: u32 = 4;
/// How often a member's word that it is stuck may bring a batch of removals forward. Nobody can check that word.
pub const STUCK_HEEDED: Duration = secs(300);
/// Members reporting rubbish in one epoch at which it is replaced, and at which nothing of its maker's is kept.
pub const COMPLAINTS: (usize, usize) = (16, 128);
/// Epoch keys handed over with one batch of admissions. In a rush, newcomers ask for earlier ones as they need them.
pub const HANDOVER: usize = 400;
/// How much of a member's allowance a request for keys uses up, and each epoch in it.
pub const KEY_REQUEST: (Duration, Duration) = (secs(1), ms(20));
/// How much of it may be used at once: enough to ask for a full list of epochs as often as a client does.
pub const KEY_REQUEST_BURST: Duration = secs(60);
/// Removals that follow one another share a rotation in this time. It leaves 7 s of the 45 in which they should be locked
/// out, for sending the keys over a home connection, and five minutes of bans still take nine epochs.
pub const ROTATION_BATCH: Duration = secs(38);
/// What a rotation takes beyond the first comes off the next batch, up to the second: five minutes then take ten at most.
pub const SLOW_ROTATION: (Duration, Duration) = (secs(1), secs(2));
/// But however slow it was, the next is signed at least this long after it. Bans are promised to share 30 s.
pub const LEAST_BATCH: Duration = secs(31);
/// How long the first removal waits for those issued with it.
pub const ROTATION_GATHER: Duration = ms(150);
/// How long voluntary leaves, and cohorts that were dealt ahead, wait for a rotation to ride along with.
pub const LEAVE_ROTATION: Duration = secs(600);
/// The time between batches of admissions, and of leaves. Every batch goes to every member.
pub const DESK_BATCH: (Duration, Duration) = (ms(1_500), secs(8));
/// How far back a steward reads the desk, in seconds and requests. Those who wait longer ask again.
pub const DESK_BACKLOG: (u64, usize) = (7 * 24 * 3600, 2_000);
/// Requests that a steward keeps.
pub const DESK_REQUESTS: usize = 20_000;
/// How long a rotation waits for the last epoch's cohorts before building without them.
pub const FOREST_PATIENCE: Duration = secs(4);
/// Members who have come or gone, for whom cohorts are dealt ahead of any rotation. A lone ban may have to wait for about
/// as many: 2,400 wraps, or 0.8 s of a home connection.
pub const ARREARS: usize = 100;
/// Bytes of them that go out at a time: a twentieth of a second of that connection, to eight relays.
pub const GROUNDWORK_BYTES: usize = 10_000;
/// The least rest between two such deals. It is as long as the last one took, if that is longer.
pub const GROUNDWORK_REST: Duration = secs(1);
/// Epochs after which channels move to new addresses. History reads one address for each such span.
pub const EPOCHS_PER_ADDRESS: usize = 64;
/// Envelopes from removed accounts in one epoch that make the next rotation move to new addresses.
pub const FLOOD: u64 = 10_000;
/// How long after citing an event its signer is left to publish it, before we look whether the relays have it.
pub const CITED: Duration = secs(1);
/// Unpacked control events that are worth a pack, in number and in bytes.
pub const PACK_AT: (usize, usize) = (128, 40_000);
/// How long heads stay apart before a steward cites them together, so that nobody can miss one.
pub const MERGE_AFTER: Duration = secs(5);
/// The usual and the longest time between checks that a relay holds the log.
pub const AUDIT: (Duration, Duration) = (secs(15), secs(600));
/// How long a copy may wait for its relay before the refill is given up: usually, and while a refill that the
/// member asked for cannot succeed without that relay, which may take under an event a second.
pub const COPY_LIFETIME: (Duration, Duration) = (secs(60), secs(3_600));
/// Copied events awaiting the acknowledgement of a relay that is being refilled.
pub const REFILL_WINDOW: usize = 1_000;

// Staff.

/// A name, topic or reason. Every member downloads every one ever written.
pub const TEXT_BYTES: usize = 2_000;
/// The edits in one event, leaving room for its parents.
pub const EDITION_BYTES: usize = 40_000;
/// Senior staff that a link names beside the owner.
pub const STAFF_IN_LINKS: usize = 3;

// Refilling.

/// The first and the longest wait before asking a relay again to show the current rotation.
pub const PROVE_AGAIN: (Duration, Duration) = (ms(50), secs(8));
/// How long a new rotation has to reach a relay from its signer, before anyone else passes it on.
pub const ROTATION_ARRIVES: Duration = secs(2);
/// How soon staff ask which relays hold a new rotation. The wait doubles while some do not.
pub const STAFF_ROTATION_CHECK: Duration = ms(100);
/// The longest wait before a relay that has not shown the current rotation is asked and offered it again.
pub const LONGEST_ROTATION_CHECK: Duration = secs(600);
/// Stretches the members' random delays before that check, so that about twenty ask each second in any community.
pub const ROTATION_CHECK_SPREAD: u32 = 10;
/// The newest events copied to a relay that has the start of the log and not its end.
pub const REFILL_BEHIND: usize = 2_000;
