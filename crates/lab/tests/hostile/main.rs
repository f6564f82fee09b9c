//! Single attacks on real clients, each of which once worked. `journal/hostile-review-*.md` has their story.

mod batches;
mod deletions;
mod eclipse;
mod evictions;
mod gaps;
mod invites;
mod links;
mod mentions;
mod moot;
mod outsiders;
mod passing;
mod queued_work;
mod restarts;
mod restrictions;
mod sending;
mod small_quorum;
mod staff;
mod stolen_keys;
mod talkers;
mod ticking;
mod unread;

// NOT PORTED YET
// mod backlog;
// mod fuzz;
// mod groundwork;
// mod held_messages;
// mod moved_addresses;
// mod outages;
// mod overtaking;
// mod patience;
// mod relays;
// mod returning;
// mod strain;
