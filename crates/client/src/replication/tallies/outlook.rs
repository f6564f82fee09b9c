//! What a round needs to know of a scope's epochs. Working that out goes through all of them, so it is kept until they change.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::{EventId, Scope};

use super::claims::Sight;
use crate::core::Core;
use crate::keys::Keys;
use crate::log::fold::Fold;
use crate::replication::comparison::Survey;

#[derive(Debug)]
pub struct Outlook {
    pub sight: Sight,
    pub survey: Arc<Survey>,
    version: Version,
}

/// All that an [`Outlook`] depends on.
#[derive(Debug, PartialEq, Eq)]
struct Version {
    rotations: (Option<u32>, usize),
    waiting: Vec<EventId>,
    backdated: usize,
    /// How many epochs we have opened: placed ones, unplaced ones and lent ones.
    opened: [usize; 3],
    is_inside: bool,
    list: Option<EventId>,
}

#[derive(Debug, Default)]
pub struct Outlooks(BTreeMap<Scope, Arc<Outlook>>);

impl Outlooks {
    pub fn of(&mut self, core: &Core, fold: &Fold, keys: &Keys, scope: Scope) -> Arc<Outlook> {
        let waiting = fold.authority.waiting();
        let waiting = waiting.filter(|event| matches!(event.action(), Action::Rotate { .. }));
        let version = Version {
            rotations: fold.authority.rotations_version(scope),
            waiting: waiting.map(|event| event.id()).collect(),
            backdated: fold.arrivals.backdated.len(),
            opened: [
                keys.keyring.opened_count(),
                keys.unplaced.addresses(scope).count(),
                keys.borrowed.addresses(scope).count(),
            ],
            is_inside: fold.scopes.contains(&scope),
            list: core.net.list_edit(),
        };
        if let Some(known) = self.0.get(&scope).filter(|known| known.version == version) {
            return known.clone();
        }
        let (sight, survey) =
            (Sight::of(core, fold, keys, scope), Survey::of(core, fold, keys, scope));
        let outlook = Arc::new(Outlook { sight, survey: Arc::new(survey), version });
        self.0.insert(scope, outlook.clone());
        outlook
    }
}
