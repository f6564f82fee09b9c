//! Pools and relays on a virtual clock. The harness itself checks that a relay gets a second request of one priority only
//! if it has owed the first for seconds, and never more than four such. So every test does.

mod asked;
mod backlogs;
mod dropped;
mod habits;
mod leisure;
mod liars;
mod overload;
mod pacing;
mod polling;
mod publishing;
mod queries;
mod random;
mod refills;
mod repeats;
mod resuming;
mod shortage;
mod stock;
mod stock_relay;
mod world;
