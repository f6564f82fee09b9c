//! Epoch keys: how a rotation gives a fresh secret to exactly the roster, and how members open it.
//!
//! Members sit in a trie, by the hash of their key. Each node of it is a *cohort*: an immutable key pair whose
//! secret is wrapped to its children. The secret of the top cohort is the epoch's. A rotation makes new cohorts
//! where the old ones will not do, and publishes them in *pieces*, which its [`Header`] names by hash.
//!
//! A steward loads the current cohorts into a [`Forest`] and rotates from it. A member keeps a [`Keyring`].

mod census;
mod deal;
mod delivery;
mod epoch;
mod forest;
mod groundwork;
mod header;
mod keyring;
mod older_texts;
mod path;
mod piece;
mod plan;
mod precompute;
mod prefix;
mod renewal;
mod roster;
mod rotate;
mod store;
mod survey;
mod texts;
mod wrap;

pub use census::Comparison;
pub use delivery::{DeliveryError, deliver, lend, may_deliver, open_delivery, open_loan};
pub use epoch::{EpochSecret, TextKey};
pub use forest::Forest;
pub use groundwork::Groundwork;
pub use header::{Header, Link, Renewal, SignedHeader, Tail};
pub use keyring::{Keyring, Opening, Record, Refusal, open_unplaced};
pub use piece::{Child, Children, Cohort, Contents, Piece, PieceName};
pub use plan::{Estimate, Repairs};
pub use precompute::PrecomputedCohorts;
pub use prefix::{Prefix, TreePosition, routes};
pub use roster::{Roster, ScopeRoster, Standing};
pub use rotate::{Inheritance, NewEpoch, RotateError, genesis};
pub use store::{PieceCache, Pieces};
pub use survey::Span;
pub use texts::{REFERENCE_BYTES, TextError};
pub use wrap::{Dealer, Wrap, WrapKey};
