//! Looking for a rotation that was made and deleted while we were away. A follower that was there has been sent it.
//!
//! We read the [traces](super::traces) of the followed channels. For mentions we read those of our private channels, and of our
//! [group](super::mention_groups).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::ids::{ChannelId, EventId, Scope};

use crate::Event;
use crate::chat::Following;
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::mention_groups;
use crate::keys::traces::TraceSearch;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::roles;
use crate::net::{RelayId, RelaySet};
use crate::wake::{Change, Part};

/// How the search for the sake of mentions stands, on the present connection.
#[derive(Debug, Default)]
enum Mentions {
    #[default]
    Unread,
    Reading(Box<Reading>),
    Read,
}

#[derive(Debug)]
struct Reading {
    search: TraceSearch,
    began: Duration,
    /// The Unix second from which it reads.
    since: u64,
}

impl Reading {
    /// Once it is over, gives the relays that it has yet to read because they are out of reach.
    fn poll(&mut self, core: &mut Core, fold: &Fold, keys: &mut Keys) -> Option<RelaySet> {
        let absent = core.net.all() - core.net.open();
        if self.search.is_awaited(core, fold, keys, absent, self.began, self.began) {
            return None;
        }
        let silent = self.search.end(core);
        // One that is connected is not asked again, or a liar could keep the marks waiting.
        if !(silent - absent).is_empty() && (silent | absent).len() >= core.saved_acks() {
            core.io.emit(Event::skipped(None, self.since, core.io.unix_s()));
        }
        Some(silent & absent)
    }
}

#[derive(Debug, Default)]
pub struct Absences {
    /// The Unix second since which we have been connected.
    listening_since: Option<u64>,
    /// For each followed channel, the Unix second up to which we have listened or have read its traces.
    covered: BTreeMap<ChannelId, u64>,
    /// The relays that were out of reach when we did, each with the Unix second from which its traces are unread.
    unasked: BTreeMap<RelayId, u64>,
    /// The list of relays that those numbers belong to.
    relays_from: Option<EventId>,
    reading: Option<Reading>,
    mentions: Mentions,
}

impl Absences {
    /// Whether the followed channels may have been used at an address that their traces would show.
    pub fn is_reading(&self) -> bool {
        self.reading.is_some()
    }

    pub fn covers_mentions(&self) -> bool {
        matches!(self.mentions, Mentions::Read)
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &mut Keys, following: &Following) {
        let is_new_list =
            std::mem::replace(&mut self.relays_from, core.net.list_edit()) != core.net.list_edit();
        if is_new_list || !fold.is_settled() {
            self.interrupt(core);
        }
        if is_new_list && let Some(&since) = self.unasked.values().min() {
            self.unasked = core.net.all().iter().map(|relay| (relay, since)).collect();
        }
        if fold.is_settled() {
            let listening_since = *self.listening_since.get_or_insert(core.io.unix_s());
            self.read_for_mentions(core, fold, keys, following);
            self.read_traces(core, fold, keys, following, listening_since);
        }
    }

    /// The searches begin again on the next connection.
    fn interrupt(&mut self, core: &mut Core) {
        self.listening_since = None;
        if let Some(Reading { search, since, .. }) = self.reading.take() {
            search.end(core).iter().for_each(|relay| self.put_off(relay, since));
        }
        if let Mentions::Reading(reading) = std::mem::take(&mut self.mentions) {
            reading.search.end(core);
        }
    }

    /// It waits until the mentions' mark is about to move, so that it does not compete with a start.
    fn read_for_mentions(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &mut Keys,
        following: &Following,
    ) {
        if matches!(self.mentions, Mentions::Unread) && following.has_heard_mentions(core, fold) {
            let private =
                fold.scopes.iter().flat_map(|&scope| roles::channels_of(&fold.authority, scope));
            let groups = following.addressees(core).flat_map(mention_groups::for_reading);
            let channels = Vec::from_iter(private.chain(BTreeSet::from_iter(groups)));
            // A new device has no mark, and is owed all the member's mentions.
            let admissions = fold.authority.admissions(Scope::Community, core.key());
            let admitted = admissions.iter().map(|admission| admission.at()).min().unwrap_or(0);
            let since = following.mentions_mark().unwrap_or(admitted);
            let since = since.saturating_sub(UNCORRECTED_SLACK_S);
            self.mentions = match TraceSearch::begin(
                core,
                fold,
                keys,
                channels,
                since,
                None,
                core.net.open(),
            ) {
                Some(search) => {
                    Mentions::Reading(Box::new(Reading { search, began: core.io.now, since }))
                }
                None => Mentions::Read,
            };
        }
        if let Mentions::Reading(reading) = &mut self.mentions
            && reading.poll(core, fold, keys).is_some()
        {
            self.mentions = Mentions::Read;
            core.io.raise(Change::Progress(Part::Marks));
        }
    }

    fn read_traces(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &mut Keys,
        following: &Following,
        listening_since: u64,
    ) {
        if let Some(reading) = &mut self.reading {
            let Some(absent) = reading.poll(core, fold, keys) else { return };
            let since = reading.since;
            absent.iter().for_each(|relay| self.put_off(relay, since));
            self.covered.values_mut().for_each(|covered| *covered = core.io.unix_s());
            self.reading = None;
            core.io.raise(Change::Progress(Part::Marks));
        }
        let Some(heard) = following.heard.until() else { return };
        let is_covered =
            |(channel, _)| self.covered.get(&channel).is_some_and(|&until| until >= heard);
        if following.running().all(is_covered) {
            return self.ask_returned_relays(core, fold, keys);
        }
        let earlier = std::mem::take(&mut self.covered);
        let mut missed = BTreeMap::new();
        for (channel, began) in following.running() {
            if !earlier.contains_key(&channel) {
                following.heard.lagging(core, fold, channel).into_iter().for_each(
                    |(relay, from)| {
                        self.put_off(relay, from);
                    },
                );
            }
            let covered = earlier.get(&channel).copied().unwrap_or(began);
            if covered < listening_since || covered.saturating_add(TRACED_SILENCE.as_secs()) < heard
            {
                missed.insert(channel, covered);
            }
            self.covered.insert(channel, covered.max(heard));
        }
        let Some(&since) = missed.values().min() else { return };
        (core.net.all() - core.net.open()).iter().for_each(|relay| self.put_off(relay, since));
        let search = TraceSearch::begin(
            core,
            fold,
            keys,
            missed.keys().copied(),
            since,
            None,
            core.net.open(),
        );
        if let Some(search) = search {
            self.reading = Some(Reading { search, began: core.io.now, since });
            self.covered.extend(missed);
        }
    }

    fn put_off(&mut self, relay: RelayId, since: u64) {
        let from = self.unasked.entry(relay).or_insert(since);
        *from = since.min(*from);
    }

    /// They may be the only honest ones with some trace.
    fn ask_returned_relays(&mut self, core: &mut Core, fold: &Fold, keys: &mut Keys) {
        let returned = self.unasked.extract_if(.., |&relay, _| core.net.open().contains(relay));
        let returned = BTreeMap::from_iter(returned);
        let Some(&since) = returned.values().min().filter(|_| !self.covered.is_empty()) else {
            return;
        };
        let relays: RelaySet = returned.into_keys().collect();
        let search =
            TraceSearch::begin(core, fold, keys, self.covered.keys().copied(), since, None, relays);
        self.reading = search.map(|search| Reading { search, began: core.io.now, since });
    }
}
