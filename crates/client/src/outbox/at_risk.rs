//! Saved messages that so few relays have taken that all of them may be liars.
//!
//! They stay on the disk until more relays have them, or the member dismisses them. One is offered again now and then, and
//! the rest follow as soon as any message gets through.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::ids::MessageId;
use folkmoot_protocol::message::Content;

use super::intent::{Intent, Stage, Stored};
use super::later_refusal;
use crate::Progress;
use crate::core::Core;
use crate::limits::{AT_RISK_AGAIN, OUTBOX_IN_FLIGHT, RESEALS_AFTER_SAVED};
use crate::log::fold::Fold;
use crate::record::Key;

#[derive(Debug, Default)]
pub struct AtRisk {
    /// In the order of writing. One stays here while a copy of it is on its way.
    messages: BTreeMap<(u64, MessageId), Intent>,
    /// The last message to go out reached an honest relay.
    gets_through: bool,
    offers_in_vain: u32,
    next_offer: Duration,
}

impl AtRisk {
    pub fn restore(&mut self, intent: Intent) {
        self.messages.insert((intent.content.written_ms, intent.id), intent);
    }

    pub fn keep(&mut self, core: &mut Core, fold: &Fold, intent: &Intent) {
        self.gets_through = false;
        if !self.messages.contains_key(&(intent.content.written_ms, intent.id)) {
            let stored = Stored::new(core, fold, intent, Stage::AtRisk);
            core.io.put(Key::Outbox(intent.id), &stored);
            self.restore(stored.into_intent());
        }
    }

    /// For any message that an honest relay must have.
    pub fn note_safe(&mut self, intent: &Intent) {
        self.messages.remove(&(intent.content.written_ms, intent.id));
        (self.gets_through, self.offers_in_vain, self.next_offer) = (true, 0, Duration::ZERO);
    }

    pub fn dismiss(&mut self, core: &mut Core) {
        let all = std::mem::take(&mut self.messages);
        all.into_keys().for_each(|(_, id)| core.io.delete(Key::Outbox(id)));
    }

    /// Those to seal once more. Call it only while the outbox has nothing else.
    pub fn take_due(&mut self, core: &mut Core, fold: &Fold) -> Vec<Intent> {
        if self.messages.is_empty()
            || core.net.read().len() <= core.net.most_liars()
            || !core.io.due(self.next_offer)
        {
            return Vec::new();
        }
        self.next_offer = core.io.now + core.io.backoff(AT_RISK_AGAIN, self.offers_in_vain);
        self.offers_in_vain += 1;
        core.io.wake_at(self.next_offer);
        let may_go = |intent: &&Intent| {
            !intent.predates_a_removal(core, fold)
                && later_refusal(core, fold, &intent.content).is_none()
        };
        let once_more = |intent: &Intent| Intent {
            told: Some(Progress::Saved { acks: core.saved_acks(), relays: core.net.count() }),
            reseals: RESEALS_AFTER_SAVED,
            is_at_risk: true,
            ..intent.clone()
        };
        let count = if self.gets_through { OUTBOX_IN_FLIGHT } else { 1 };

        self.messages.values().filter(may_go).take(count).map(once_more).collect()
    }

    pub fn count(&self) -> usize {
        self.messages.len()
    }

    pub fn list(&self) -> impl Iterator<Item = &Content> {
        self.messages.values().map(|intent| &intent.content)
    }
}
