//! Tests of key distribution, on really signed and folded histories.

mod attacker;
mod fuzz;
mod hostile;
mod opening;
mod secrecy;
mod surveys;
mod texts;
mod vectors;
mod world;
