//! Single attacks on real clients, each of which once worked. `journal/hostile-review-of-the-protocol.md` has their story.

mod eclipse;
mod moot;
mod outsiders;
mod staff;
mod talkers;
