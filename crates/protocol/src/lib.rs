//! Folkmoot's protocol: control events, the authority fold, keys and envelopes.
//!
//! Nothing here does I/O. Time and randomness are parameters. `docs/reference/protocol.md` is the specification.

#![cfg_attr(not(test), warn(clippy::arithmetic_side_effects))]

pub mod attestation;
pub mod authority;
pub mod checkpoint;
pub mod codec;
pub mod control;
pub mod crypto;
pub mod direct;
pub mod extras;
pub mod file;
pub mod ids;
pub mod invite;

pub mod bells;
pub mod keys;
pub mod limits;
pub mod message;
pub mod pack;
pub mod paged;
pub mod publish;
pub mod recovery;
pub mod report;
pub mod request;
pub mod roles;
#[allow(clippy::arithmetic_side_effects, reason = "it adds points and scalars of the curve")]
pub mod signatures;
pub mod tally;
pub mod text;
pub mod wire;
