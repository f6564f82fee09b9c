//! Single attacks on real clients, each of which once worked. `journal/hostile-review-*.md` has their story.

mod batches;
mod churn;
mod deletions;
mod eclipse;
mod evictions;
mod fuzz;
mod gaps;
mod groundwork;
mod held_messages;
mod invites;
mod links;
mod mentions;
mod moot;
mod moved_addresses;
mod outsiders;
mod overtaking;
mod passing;
mod queued_work;
mod rate_limits;
mod restarts;
mod restrictions;
mod returning;
mod sending;
mod small_quorum;
mod staff;
mod stolen_keys;
mod talkers;
mod throttle;
mod ticking;
mod unread;

// NOT PORTED YET
// mod backlog;
// mod outages;
// mod patience;
// mod relays;
// mod strain;
