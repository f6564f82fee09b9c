//! Hash tables whose collisions a relay or a member cannot predict.
//!
//! foldhash and `std` seed themselves from addresses and the operating system. In WebAssembly those are the same for
//! everyone, so here the seed comes from the browser. Natively this is foldhash itself. The workspace depends on this
//! crate under the name `foldhash`, so that no crate can reach the unseeded one.

pub use foldhash::*;

#[cfg(target_family = "wasm")]
mod seeded;
#[cfg(target_family = "wasm")]
pub use seeded::{HashMap, HashSet, fast, quality};
