//! Control events: what staff sign to change who is in, who holds which rank, and which key is current.

mod action;
mod edition;
mod event;
mod extension;
mod rank;

pub use action::{Action, Admission, Format, KeyHeader, SealedText};
pub use edition::{Edit, Field, Value};
pub use event::{ControlError, ControlEvent, Draft, Unverified};
pub use extension::{Extension, Subject};
pub use rank::{Permissions, Rank};
