//! What to fetch from the relays that the community has left, while they still run. The driver does the fetching.
//!
//! A device that gets all of a conversation or of the member's choices there need not wait for any other to carry them.

use std::collections::BTreeSet;

use folkmoot_protocol::direct::Choice;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::wire::{Place, Received, Tag};

use super::{Direct, keeping};
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::opening::{self, Opened};
use crate::limits::CARRYING_AWAITED_S;
use crate::log::conversations::Past;
use crate::log::departures::{Departures, may_hide};
use crate::log::fold::Fold;
use crate::record::Key;
use crate::wake::{Change, Part};
use crate::{ConversationState, RelayList};

/// What this device wants of the relays that the community has left.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Salvage {
    pub relays: Vec<String>,
    /// A relay with nothing here has dropped the community, so its other answers prove nothing.
    pub log: Tag,
    pub addresses: Vec<Tag>,
    /// Some of those have never been tried since the last change.
    pub is_new: bool,
    until: u64,
}

impl Direct {
    pub fn salvage(&self, core: &Core, fold: &Fold) -> Option<Salvage> {
        let (authority, departures) = (&fold.authority, self.departures.as_ref()?);
        let (until, now) = (departures.until(), core.io.unix_s());
        let tries_again = now < until.saturating_add(CARRYING_AWAITED_S);
        if until == 0 || !fold.is_member() {
            return None;
        }
        // Former relays may still be saving messages.
        (now > until || RelayList::of(authority)?.former.is_empty()).then_some(())?;
        let open = fold.conversations.iter().filter(|it| it.state() == ConversationState::Open);
        let own = (core.key(), Choice::address(&core.me), self.own_past);
        let all = open.map(|entry| (entry.pair.peer(), entry.address, entry.past));
        let (mut relays, mut addresses, mut is_new) = (BTreeSet::new(), Vec::new(), false);
        for (peer, address, past) in
            fold.conversations.lacks_choices.then_some(own).into_iter().chain(all)
        {
            let after = settled_until(core, fold, departures, peer, past);
            if after < until && (tries_again || past.sought_until < until) {
                relays.extend(departures.lists_since(after).flatten().cloned());
                addresses.push(address);
                is_new |= past.sought_until < until;
            }
        }
        let (relays, log) = (relays.into_iter().collect(), core.at(Place::Control));
        (!addresses.is_empty()).then_some(Salvage { relays, log, addresses, is_new, until })
    }

    pub fn take_salvaged(
        &mut self,
        (core, fold, keys): (&mut Core, &mut Fold, &Keys),
        &Salvage { until, .. }: &Salvage,
        address: Tag,
        (envelopes, read): (&[Received], &[String]),
    ) {
        let entry = fold.conversations.at(&address);
        let channel = entry.map(|entry| entry.channel);
        let (peer, past) =
            entry.map_or((core.key(), self.own_past), |it| (it.pair.peer(), it.past));
        if channel.is_none() && address != Choice::address(&core.me) {
            return;
        }
        let departures = Departures::of(&fold.authority);
        let mut lists = departures.lists_since(settled_until(core, fold, &departures, peer, past));
        let mut is_whole = !lists.any(|list| may_hide(list, read));
        for event in envelopes {
            let Some(channel) = channel else {
                self.choices.receive(core, fold, &mut self.table, event);
                continue;
            };
            match (opening::open(core, fold, keys, event), event.authenticate()) {
                (Some(Opened::Message(_)), Ok(envelope)) => {
                    keeping::keep(core, channel, &envelope);
                    self.table.note_begun(core, fold, channel, event.created_at);
                    self.unread.insert(channel);
                }
                (Some(Opened::Locked { .. }), _) => is_whole = false,
                _ => {}
            }
        }
        if !envelopes.is_empty() {
            self.restoring.begin_again(core);
        }
        let salvaged_until = if is_whole { until } else { past.salvaged_until };
        let note =
            |past: &mut Past| (past.salvaged_until, past.sought_until) = (salvaged_until, until);
        match channel {
            Some(channel) => self.table.update_past(core, fold, channel, note),
            None => {
                note(&mut self.own_past);
                core.io.put(Key::DirectPast(peer), &self.own_past);
            }
        }
        core.io.raise(Change::Progress(Part::Direct));
    }
}

/// The Unix second up to which nothing that was left behind is wanted.
fn settled_until(core: &Core, fold: &Fold, all: &Departures, peer: MemberKey, past: Past) -> u64 {
    let spared = |member| all.spared(&fold.authority, 0, member);
    past.vouched_until.max(past.salvaged_until).max(spared(core.key())).max(spared(peer))
}
