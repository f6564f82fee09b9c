//! Single attacks on real clients, each of which once worked. `journal/hostile-review-*.md` has their story.

mod deletions;
mod evictions;
mod invites;
mod mentions;
mod moot;
mod outsiders;
mod passing;
mod queued_work;
mod restrictions;
mod staff;
mod stolen_keys;
mod talkers;
mod ticking;

// NOT PORTED YET
// mod backlog;
// mod batches;
// mod eclipse;
// mod fuzz;
// mod gaps;
// mod groundwork;
// mod held_messages;
// mod links;
// mod moved_addresses;
// mod outages;
// mod overtaking;
// mod patience;
// mod relays;
// mod returning;
// mod sending;
// mod small_quorum;
// mod strain;
// mod unread;
