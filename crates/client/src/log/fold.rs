//! The folded log and what follows from it, which this folder owns and every part may read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::checkpoint::Offer;
use folkmoot_protocol::control::{Action, ControlEvent, Field};
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, Scope};

use super::backdated::Arrivals;
use super::conversations::Conversations;
use super::earlier_lists::EarlierLists;
use super::list_change::ListChange;
use super::work::{Alone, Work};
use super::{LogState, OWNER, Owner};
use crate::lent::Lent;

#[derive(Debug)]
pub struct Fold {
    pub authority: Lent<Arc<Authority>, Owner>,
    /// Set for as long as `authority` [is provisional](Authority::is_provisional).
    pub vouched: Lent<Option<Arc<Vouched>>, Owner>,
    /// Some rotations that the relays have shown, and that it [takes to precede its base](Authority::seems_covered).
    pub covered_rotations: Lent<BTreeSet<EventId>, Owner>,
    /// The same for grants by sitting staff, with their holders.
    pub covered_grants: Lent<BTreeMap<EventId, MemberKey>, Owner>,
    /// This device has asked to join. Nobody who has been in before is admitted on a request that was made from a checkpoint.
    pub has_asked_to_join: Lent<bool, Owner>,
    /// Our events that no relay is known to have. See [`gate`](super::gate).
    pub unpublished: Lent<BTreeSet<EventId>, Owner>,
    /// When the events arrived that claim to be much older.
    pub arrivals: Lent<Arc<Arrivals>, Owner>,
    pub conversations: Lent<Arc<Conversations>, Owner>,
    pub filters: Lent<Arc<super::filters::Cache>, Owner>,
    /// [`CatchUp`](crate::sync::catch_up::CatchUp) says when it changes.
    pub log_state: Lent<LogState, Owner>,
    /// The scopes that we are a member of, less the roles that have no channel.
    pub scopes: Lent<Vec<Scope>, Owner>,
    pub earlier_lists: Lent<EarlierLists, Owner>,
    /// Set while the owner has yet to confirm her newest list.
    pub list_change: Lent<Option<ListChange>, Owner>,
    /// What has been taken in since the parts last looked.
    pub news: News,
    pub work: Box<dyn Work>,
}

/// The checkpoint that a fold began from.
#[derive(Debug)]
pub struct Vouched {
    pub voucher: MemberKey,
    pub offer: Offer,
    /// See [`Contents::text_keys`](folkmoot_protocol::checkpoint::Contents::text_keys).
    pub text_keys: Box<[u8]>,
}

impl Fold {
    /// All that a client starts with is news.
    pub fn new(authority: Arc<Authority>) -> Self {
        Self {
            authority: Lent::new(authority, OWNER),
            vouched: Lent::default(),
            covered_rotations: Lent::default(),
            covered_grants: Lent::default(),
            has_asked_to_join: Lent::default(),
            unpublished: Lent::default(),
            arrivals: Lent::default(),
            conversations: Lent::default(),
            filters: Lent::default(),
            log_state: Lent::default(),
            scopes: Lent::default(),
            earlier_lists: Lent::default(),
            list_change: Lent::default(),
            news: News::everything(),
            work: Box::new(Alone),
        }
    }

    pub fn is_member(&self) -> bool {
        self.scopes.contains(&Scope::Community)
    }

    /// Whether it has come as far as a rotation that a link names.
    pub fn has_reached(&self, rotation: EventId) -> bool {
        self.authority.is_placed(rotation) || self.covered_rotations.contains(&rotation)
    }

    /// Whose roster and epochs a channel or a direct conversation goes by.
    pub fn scope_of(&self, channel: ChannelId) -> Scope {
        self.conversations.scope_of(channel)
    }

    /// See [`LogState::Settled`].
    pub fn is_settled(&self) -> bool {
        *self.log_state == LogState::Settled
    }

    /// See [`LogState::Informed`].
    pub fn is_informed(&self) -> bool {
        *self.log_state >= LogState::Informed
    }

    /// The edit that set the owner's newest list of relays.
    pub fn relay_list_edit(&self) -> Option<EventId> {
        self.authority.edition(Field::Relays).map(|(_, edit)| edit)
    }
}

#[derive(Debug, Default)]
pub struct News {
    pub placed: Vec<Arc<ControlEvent>>,
    /// Verdicts on earlier events may have changed, so nothing worked out from the fold can be relied on.
    pub revised: bool,
}

impl News {
    /// Has every part work out afresh what it keeps from the fold.
    pub fn everything() -> Self {
        Self { placed: Vec::new(), revised: true }
    }

    pub fn in_fold(&self) -> bool {
        self.revised || !self.placed.is_empty()
    }

    /// Whether the fold may have changed in a way that `test` picks out.
    pub fn has(&self, test: impl Fn(&Action) -> bool) -> bool {
        self.revised || self.placed.iter().any(|event| test(event.action()))
    }
}
