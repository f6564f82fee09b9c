//! Working out since when the relays' present stores hold every direct message. No refill gives a new store any.

use std::time::Duration;

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::control::Action;

use crate::core::Core;
use crate::limits::WIPES_APART;
use crate::log::conversations::edit;
use crate::log::custody;
use crate::log::fold::Fold;
use crate::net::{Need, RelayId};
use crate::record::Key;

/// Unix seconds, or 0 for never.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Dates {
    /// See [`crate::log::conversations::Conversations::wiped`].
    pub wiped: u64,
    /// See [`crate::log::conversations::Conversations::bridged`].
    pub bridged: u64,
}

codec_struct!(Dates { wiped, bridged });

#[derive(Debug, Default)]
pub struct Wipes {
    pub dates: Dates,
    /// When the listed relays' stores began, if they have replaced others. The youngest is first.
    renewed: Vec<(u64, RelayId)>,
    /// The relays' own word of that when we last looked.
    seen: Vec<Option<u64>>,
    /// Whether anyone had been admitted by then.
    has_company: bool,
    /// What `wiped` is to become, and when it next may.
    due: u64,
    next_change: Duration,
}

impl Wipes {
    pub fn drive(&mut self, core: &mut Core, fold: &Fold) {
        let dates = || core.net.all().iter().map(|relay| core.net.store_began(relay));
        // Only the first admission shows that a store was in use.
        let is_routine = |action: &Action| match action {
            Action::Admit { .. } => self.has_company,
            _ => matches!(action, Action::Ban { .. } | Action::Kick { .. }),
        };
        if fold.news.has(|action| !is_routine(action)) || !dates().eq(self.seen.iter().copied()) {
            self.seen = dates().collect();
            self.has_company = custody::had_company(&fold.authority, u64::MAX);
            let store = custody::stores(core, fold);
            let began = |relay| store(relay).began.min(core.io.unix_s());
            self.renewed = core.net.all().iter().map(|relay| (began(relay), relay)).collect();
            self.renewed.retain(|&(began, _)| began > 0);
            self.renewed.sort_unstable_by(|one, other| other.cmp(one));
            self.due = self.renewed.get(core.saved_acks() - 1).map_or(0, |&(began, _)| began);
        }
        if self.due > self.dates.wiped && core.io.due(self.next_change) {
            (self.dates.wiped, self.next_change) = (self.due, core.io.now + WIPES_APART);
            core.io.put(Key::Wipes, &self.dates);
        }
    }

    /// Whether this device has been online between the wipes, so that they have cost it no message.
    pub fn are_bridged(&self) -> bool {
        self.due.max(self.dates.wiped) <= self.dates.bridged
    }

    /// It has all that the relays have, and most of them have all that it has.
    pub fn note_restored(&mut self, core: &mut Core, fold: &mut Fold) {
        let new = self.renewed.iter().take_while(|&&(began, _)| began > self.dates.bridged);
        let sources = core.net.open() - new.clone().map(|&(_, relay)| relay).collect();
        if let Some(&(youngest, _)) = new.into_iter().next()
            && self.are_bridged()
            && core.net.suffice(sources, Need::Savers)
        {
            (self.dates.bridged, edit(fold).bridged) = (youngest, youngest);
            core.io.put(Key::Wipes, &self.dates);
        }
    }
}
