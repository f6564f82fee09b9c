//! Tests of key distribution, on really signed and folded histories.

mod attacker;
mod checkpoints;
mod fuzz;
mod hostile;
#[path = "../fold/memory_disk.rs"]
mod memory_disk;
mod opening;
mod saved;
mod secrecy;
mod surveys;
mod texts;
mod world;
