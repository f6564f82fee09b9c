//! Every limit of the protocol, each with its reason.

/// The size of a Nostr event as sent, which common relays enforce.
pub const MAX_NOSTR_EVENT_BYTES: usize = 65_536;

/// What one envelope may carry, so that it fits a Nostr event after padding, encryption and base64.
pub const MAX_PAYLOAD_BYTES: usize = 46_000;

/// An encoded control event. Smaller than a payload, so that any event also fits a pack.
pub const MAX_CONTROL_EVENT_BYTES: usize = 45_000;

/// Parents of one control event. Bounds the work of placing it; a merge event joins more.
pub const MAX_PARENTS: usize = 32;

/// Accounts in one admission, kick, ban or unban: as many as fit with names of ordinary length.
pub const MAX_BATCH: usize = 400;

/// Fields in one edition.
pub const MAX_EDITS: usize = 400;

/// The text of one message. Far more than people type, and small enough to fan out to thousands.
pub const MAX_MESSAGE_BYTES: usize = 32_000;

/// A member's name: 32 letters of nearly any script.
pub const MAX_NAME_BYTES: usize = 96;

/// The names of one admission together, for which a control event has room beside a full batch.
pub const MAX_ADMITTED_NAMES_BYTES: usize = 48 * MAX_BATCH;

/// A reaction. The longest emoji sequences take 35 bytes.
pub const MAX_REACTION_BYTES: usize = 48;

/// Different emoji that count from one member on one post. Each is sent to the screen whenever the post changes.
pub const MAX_REACTIONS_PER_MEMBER: usize = 20;

/// Member roles that a client shows, as many as Discord has. Each with a channel costs its holders five addresses.
pub const MAX_MEMBER_ROLES: usize = 250;

/// Roles whose holders may post in one announcement-only channel. Each is looked up for each message there.
pub const MAX_POSTERS: usize = 16;

/// Members and roles that one message notifies. Each is a tag, and relays limit tags.
pub const MAX_MENTIONS: usize = 16;

/// Messages that one names as seen. More than one, since its author's newest may be one that a reader lacks.
pub const MAX_SEEN: usize = 3;

/// A message's extras together. They fit a payload beside the longest text and its files.
pub const MAX_EXTRAS_BYTES: usize = 2_000;

/// Pins that a channel shows: those of the newest posts. A reader may have to fetch a page for each.
pub const MAX_PINS: usize = 50;

/// Files of one post. Their records fit a payload beside the longest text.
pub const MAX_ATTACHMENTS: usize = 10;

/// One file: 100 MB by either reckoning, which is as much as common proxies and Blossom servers take.
pub const MAX_FILE_BYTES: usize = 100 << 20;

/// A thumbnail. Readers fetch it unasked, so it bounds what a post can make them download.
pub const MAX_THUMBNAIL_BYTES: usize = 256 << 10;

/// A file's name, as in common file systems.
pub const MAX_FILE_NAME_BYTES: usize = 255;

/// A file's media type. The longest in common use, of office documents, take 73 bytes.
pub const MAX_MEDIA_TYPE_BYTES: usize = 100;

/// A tally ends at the first second by which it has so many ids. A page of history downloads it whole.
pub const TALLY_IDS: usize = 512;

/// The ids of one tally, however crowded a second is: as many as fit a payload.
pub const MAX_TALLY_IDS: usize = 2_500;

/// Tallies are filed by the first of these that their last second is within of their first: four minutes, four hours, twelve days.
pub const TALLY_LENGTHS_S: [u64; 4] = [1 << 8, 1 << 14, 1 << 20, u64::MAX];

/// Relays of one community. Clients connect to all of them.
pub const MAX_RELAYS: usize = 16;

/// Servers of one community's files. A reader may have to try them all.
pub const MAX_FILE_SERVERS: usize = 16;

/// The URL of a server of files, or of the app, which goes into every invite and its QR code.
pub const MAX_URL_BYTES: usize = 200;

/// The reason of a report, an appeal, a decision's remark or a note. It fits a payload beside the longest message.
pub const MAX_REPORT_TEXT_BYTES: usize = 1_500;

/// Seniors to whom a report on one of the staff is sealed. Each takes an envelope.
pub const MAX_REPORT_READERS: usize = 32;

/// Reports that one decision names.
pub const MAX_DECIDED: usize = 1_500;

/// Epochs that one request may ask for.
pub const MAX_EPOCHS_ASKED: usize = 256;

/// Memory for control events that wait for a parent: enough for a 40,000-member history that arrives backwards.
pub const MAX_PARKED_BYTES: usize = 16 << 20;

/// Memory for one signer's void events that no staff cite: enough for a ban wave that raced its signer's demotion.
/// All who never held a term count as one signer.
pub const MAX_VOID_BYTES_PER_SIGNER: usize = 4 << 20;

/// The same for all signers together, since a hostile admin can make any number of former staff.
pub const MAX_VOID_BYTES: usize = 16 << 20;

/// Bits of a position that one level of cohorts uses up: a fan-out of 8. See `journal/key-distribution.md`.
pub const COHORT_BITS: u8 = 3;

/// Members of one cohort. More means fewer cohorts to make in a rebuild, and more wraps for each ban.
pub const MAX_COHORT_MEMBERS: usize = 16;

/// The bits of a position that count. Overfilling a cohort at this depth means grinding hundreds of 60-bit matches.
pub const MAX_COHORT_DEPTH: u8 = 60;

/// The depths, in bits, of the routes that a member listens on. Enough for a few million members.
pub const ROUTE_DEPTHS: [u8; 4] = [0, 6, 9, 12];

/// A piece that everyone receives is split above this size. A lone ban stays under it, and so is a single piece.
pub const MAX_BROADCAST_BYTES: usize = 6_000;

/// Up to this many members, sending all of them everything costs less than splitting it.
pub const SMALL_ROSTER: usize = 1_000;

/// A deal of this many wraps takes 25 ms of one core, and is worth spreading over the others.
pub const PARALLEL_WRAPS: usize = 500;

/// Cohorts and members that a steward loads, for each member of the roster. An honest forest needs under 1.6.
pub const FOREST_LOAD_PER_MEMBER: usize = 4;

/// What a steward loads beyond that, so that a small roster keeps its forest through a mass removal.
pub const FOREST_LOAD_BASE: usize = 4_096;

/// Cohort secrets that a member keeps for each depth, so that a rival rotation's base is still among them.
pub const KEPT_COHORTS_PER_DEPTH: usize = 3;

/// Links to earlier text keys in one header. What does not fit is mended by the next rotation.
pub const MAX_LINKS: usize = 8;

/// Staff to whom a renewal gives the request key, seniors first: as many as fit one piece.
pub const MAX_REQUEST_KEY_HOLDERS: usize = 1_200;

/// Epoch secrets in one delivery: as many as fit a payload, with room for the client's own framing.
pub const MAX_DELIVERED: usize = 700;

/// Members whose deliveries share an envelope. Each downloads all of it, and some relays limit an event's tags.
pub const MAX_RECIPIENTS: usize = 30;

/// The hash that stands for an account in a checkpoint. Among 65,000 of them, a key that matches one takes 2^64 tries.
pub const ACCOUNT_TAG_BYTES: usize = 10;

/// Parts of one checkpoint: enough for a million accounts.
pub const MAX_CHECKPOINT_PARTS: usize = 256;

/// The offset of a checkpoint's base. No log is that long, and later offsets cannot overflow.
pub const MAX_CHECKPOINT_OFFSET: u64 = 1 << 48;

/// Keys in a warrant, the owner's included. A newcomer asks for the manifests of all with one filter.
pub const MAX_VOUCHERS: usize = 64;

/// Rotations that a voucher tries as a base. Each try goes through all later events.
pub const BASE_CANDIDATES: usize = 256;

/// Edits that a checkpoint holds of one timeout or list of removed posts: as many as a reader goes through.
pub const CHECKPOINT_EDITS_ABOUT_A_MEMBER: usize = 16;
/// How many warrants an owner's devices can have signed without seeing each other's.
pub const RIVAL_WARRANTS: usize = 16;
