//! Single attacks on real clients, each of which once worked. `journal/hostile-review-*.md` has their story.

mod backlog;
mod banned_raiders;
mod batches;
mod churn;
mod citations;
mod deletions;
mod eclipse;
mod evictions;
mod fuzz;
mod gaps;
mod held_messages;
mod holding;
mod invites;
mod late_reading;
mod links;
mod mentions;
mod missing_keys;
mod moot;
mod moved_addresses;
mod orphans;
mod outages;
mod outsiders;
mod overtaking;
mod passing;
mod patience;
mod precomputed_cohorts;
mod queued_work;
mod rate_limits;
mod relay_delay;
mod relays;
mod resealed;
mod restarts;
mod restrictions;
mod returning;
mod sending;
mod small_quorum;
mod staff;
mod staff_keys;
mod stolen_keys;
mod talkers;
mod throttle;
mod ticking;
mod traffic;
mod unread;

// NOT PORTED YET
