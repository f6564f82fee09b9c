//! Tests of the authority fold and of packs, through their public interface.
//!
//! The histories in `tests/data` are replayed by `crates/lab/tests/replay.rs`.

mod cases;
mod cast;
mod checkpoints;
mod decoders;
mod floods;
mod generator;
mod lookups;
mod memory_disk;
mod openings;
mod packs;
mod random;
mod reference;
mod roles;
mod saved;
