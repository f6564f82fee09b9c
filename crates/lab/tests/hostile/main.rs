//! Single attacks on real clients, each of which once worked. `journal/hostile-review-*.md` has their story.

mod backlog;
mod batches;
mod eclipse;
mod evictions;
mod fuzz;
mod gaps;
mod groundwork;
mod held_messages;
mod mentions;
mod moot;
mod moved_addresses;
mod outages;
mod outsiders;
mod overtaking;
mod patience;
mod queued_work;
mod relays;
mod restrictions;
mod returning;
mod sending;
mod staff;
mod stolen_keys;
mod strain;
mod talkers;
mod ticking;
mod unread;
