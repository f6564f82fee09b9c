//! Whether an earlier run sent a message of which the disk has no sealing.
//!
//! Frames do not wait for the disk, which may have been full. A new copy of such a message must not reach those who came since.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::ids::{ChannelId, MessageId, Scope};

use super::intent::Intent;
use super::own_posts::{first_in_use, search};
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::epochs::Epochs;
use crate::limits::{RESUME_SLACK_S, SLOW_SAVE};
use crate::log::fold::Fold;
use crate::net::SearchId;
use crate::wake::{Change, Part};

#[derive(Debug)]
enum Look {
    /// From this Unix second on.
    Wanted {
        from: u64,
        began: Duration,
    },
    Running(SearchId),
    Found(BTreeSet<MessageId>),
}

/// One look serves a channel, since its oldest message asks first.
#[derive(Debug, Default)]
pub struct Unrecorded(BTreeMap<ChannelId, Look>);

impl Unrecorded {
    /// `None` until the relays have said.
    pub fn was_sent(&mut self, core: &mut Core, intent: &Intent) -> Option<bool> {
        let look = self.0.entry(intent.content.channel).or_insert_with(|| {
            core.io.raise(Change::Progress(Part::Outbox));
            let from = (intent.content.written_ms / 1000).saturating_sub(RESUME_SLACK_S);
            Look::Wanted { from, began: core.io.now }
        });
        let Look::Found(found) = look else { return None };
        Some(found.contains(&intent.id))
    }

    pub fn is_asking(&self) -> bool {
        self.0.values().any(|look| !matches!(look, Look::Found(_)))
    }

    /// `sought` says of each such message whether it has come. It is unset while some chat has yet to be opened.
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: (&Keys, &Epochs),
        sought: Option<&BTreeMap<MessageId, bool>>,
    ) {
        // A change of relays cuts a search off. The message then asks again.
        self.0.retain(|_, look| !matches!(*look, Look::Running(it) if core.net.was_dropped(it)));
        for (&channel, look) in &mut self.0 {
            match (&*look, sought) {
                (&Look::Wanted { from, began }, _) => {
                    let oldest = |scope| first_in_use(fold, scope, from);
                    let under = [Scope::Community, channel.scope()].map(oldest);
                    if let Some(search) =
                        search(core, fold, keys, channel, under, (from, None), began)
                    {
                        *look = Look::Running(search);
                    } else if core.io.due(began + SLOW_SAVE) {
                        // We never had those keys, so nothing of ours is under them.
                        *look = Look::Found(BTreeSet::new());
                    }
                }
                // Three relays may be all that have it, so a quorum's answer is too little.
                (&Look::Running(search), Some(sought)) if core.net.finished(search).is_some() => {
                    let found = sought.iter().filter_map(|(&id, &has_come)| has_come.then_some(id));
                    *look = Look::Found(found.collect());
                }
                _ => {}
            }
        }
    }
}
