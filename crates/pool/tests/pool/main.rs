//! Pools and relays on a virtual clock. The harness itself checks that no relay ever has two unanswered requests of one
//! priority, so every test does.

mod backlogs;
mod liars;
mod overload;
mod polling;
mod publishing;
mod queries;
mod random;
mod resuming;
mod stock;
mod stock_relay;
mod world;
