//! The `moot` command from the outside, with every client and relay a process with real sockets and disks.

mod bad_day;
mod commands;
mod files;
mod following;
mod gaps;
mod harness;
mod incomplete;
mod invites;
mod links;
mod names;
mod operating;
mod pending;
mod promises;
mod proxies;
mod queued;
mod reasons;
mod recovery;
mod relays;
mod rescue;
mod roles;
mod sending;
mod staff;
mod stock;
mod story;
mod threads;
mod ticking;
