//! Mentions of everyone, and of roles that only moderators may mention.
//!
//! Any member could flood an address at which all listen. So nobody listens. The author puts a *call* in the log instead, which takes
//! permission to moderate and says where the message is. Those whom it concerns fetch that one envelope.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, MessageId};
use folkmoot_protocol::roles::{Call, Crowd};
use folkmoot_protocol::wire::Tag;

use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::roles;
use crate::net::{Need, Purpose, Search, SearchId};
use crate::record::Key;
use crate::{Setting, View};

/// Those among `mentioned` whom only a call reaches, and whom we may call.
pub fn called(core: &Core, fold: &Fold, mentioned: &[MemberKey]) -> Vec<MemberKey> {
    let is_called = |&crowd: &Crowd| {
        !roles::is_mentionable(&fold.authority, crowd)
            && roles::may_mention(&fold.authority, core.key(), crowd)
    };
    Crowd::among(mentioned).filter(is_called).map(Crowd::key).collect()
}

fn search(call: &Call) -> Search {
    let search = Search::new(Purpose::Chat, vec![Tag(call.address)]).by(vec![call.envelope_key]);
    search.since(call.second).until(Some(call.second)).sample(CALL_ENVELOPES)
}

#[derive(Debug)]
struct Wanted {
    call: Call,
    stage: Stage,
    tries: u32,
}

#[derive(Debug, Clone, Copy)]
enum Stage {
    Due(Duration),
    Fetching(SearchId),
    /// It is on the disk only once the reader has passed it on.
    Fetched,
}

/// Calls go by the edit that made them, and by their message.
type Name = (EventId, MessageId);

#[derive(Debug, Default)]
pub struct Calls {
    wanted: BTreeMap<Name, Wanted>,
    /// Those that have been fetched, the latest last.
    pub heard: Vec<Name>,
    /// The last such messages that have come by any way, as they do in a followed channel.
    received: VecDeque<MessageId>,
    /// The log or the keys have changed since `wanted` was worked out.
    is_stale: bool,
    /// Some call is under a key that we lack.
    is_any_sealed: bool,
}

impl Calls {
    pub fn note_received(&mut self, message: MessageId) {
        self.received.truncate(CALLS_AT_ONCE);
        self.received.push_front(message);
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        let has_call = |action: &Action| matches!(action, Action::Edit { edits } if edits.iter().any(|edit| matches!(edit.field, Field::Call(..))));
        self.is_stale |= fold.news.has(has_call) || self.is_any_sealed && keys.have_grown;
        if !fold.is_settled() {
            return;
        }
        if std::mem::take(&mut self.is_stale) {
            self.read_log(core, fold, keys);
        }
        let mut fetching = 0;
        for wanted in self.wanted.values_mut() {
            if matches!(wanted.stage, Stage::Fetching(search) if core.net.was_dropped(search)) {
                wanted.stage = Stage::Due(core.io.now);
            } else if let Stage::Fetching(search) = wanted.stage
                && let Some(found) = core.net.finished(search)
            {
                wanted.stage = match found.meets(Need::Savers, &core.net) {
                    true => Stage::Fetched,
                    false => Stage::Due(core.io.now + core.io.backoff(CALL_AGAIN, wanted.tries)),
                };
                wanted.tries += 1;
            }
            fetching += usize::from(matches!(wanted.stage, Stage::Fetching(_)));
        }
        // A new call must not wait for old ones.
        let mut newest_first = Vec::from_iter(&mut self.wanted);
        newest_first.sort_by_key(|(_, wanted)| std::cmp::Reverse(wanted.call.second));
        for ((_, message), wanted) in newest_first {
            if fetching < CALLS_AT_ONCE
                && matches!(wanted.stage, Stage::Due(due) if core.io.due(due))
            {
                wanted.stage = match self.received.contains(message) {
                    true => Stage::Fetched,
                    false => Stage::Fetching(core.net.search(search(&wanted.call), &core.io)),
                };
                fetching += usize::from(matches!(wanted.stage, Stage::Fetching(_)));
            }
        }
    }

    fn read_log(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        let (view, now) = (View::of(core, fold, &keys.keyring), core.io.unix_s());
        let (authority, me) = (view.authority(), core.key());
        let [first, last] =
            [0, u8::MAX].map(|byte| Field::Call(ChannelId([byte; _]), MessageId([byte; _])));
        let mut ours = Vec::new();
        self.is_any_sealed = false;
        for (field, value, edit) in authority.editions_in(first..=last) {
            let (Field::Call(channel, message), Some(event)) = (field, authority.event(edit))
            else {
                continue;
            };
            if event.at().saturating_add(CALLS_KEPT_S) < now
                || !authority.is_member(channel.scope(), me)
            {
                continue;
            }
            let opened = view.open(field, value);
            self.is_any_sealed |= opened.is_none();
            let is_for_us = |call: &Call| {
                Crowd::among(&call.crowds)
                    .any(|crowd| roles::reaches(authority, event.signer(), crowd, call.second, me))
            };
            let Some(Setting::Text(text)) = opened else { continue };
            let call = Call::parse(&text).filter(is_for_us);
            ours.extend(call.map(|call| ((edit, message), event.at(), call)));
        }
        ours.sort_by_cached_key(|&(name, ..)| std::cmp::Reverse((authority.offset(name.0), name)));
        ours.truncate(CALLS_FETCHED);
        let heard = BTreeSet::from_iter(&self.heard);
        ours.retain(|(name, ..)| !heard.contains(name));
        let names = BTreeSet::from_iter(ours.iter().map(|&(name, ..)| name));
        for (_, dropped) in self.wanted.extract_if(.., |name, _| !names.contains(name)) {
            if let Stage::Fetching(search) = dropped.stage {
                core.net.cancel(search);
            }
        }
        for (name, at, call) in ours {
            self.wanted.entry(name).or_insert_with(|| {
                let age = Duration::from_secs(now.saturating_sub(at));
                let due = core.io.now + core.crowd_delay(fold, CALL_SPREAD).saturating_sub(age);
                Wanted { call, stage: Stage::Due(due), tries: 0 }
            });
        }
    }

    pub fn has_fetched(&self) -> bool {
        self.wanted.values().any(|wanted| matches!(wanted.stage, Stage::Fetched))
    }

    /// Notes the calls whose messages are from before `passed_on`, the Unix second up to which the reader holds nothing back.
    pub fn record(&mut self, core: &mut Core, passed_on: u64) {
        let before = self.heard.len();
        let done = self.wanted.extract_if(.., |_, wanted| {
            matches!(wanted.stage, Stage::Fetched) && wanted.call.second < passed_on
        });
        self.heard.extend(done.map(|(name, _)| name));
        if self.heard.len() > before {
            self.heard.drain(..self.heard.len().saturating_sub(2 * CALLS_FETCHED));
            core.io.put(Key::Calls, &self.heard);
        }
    }
}
