//! Which addresses to listen at, as channels are followed and rotations move them.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::control::Action;
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::wire::Tag;

use crate::Event;
use crate::core::Core;
use crate::epochs::Epochs;
use crate::limits::*;
use crate::net::{Lane, Links, Search, SearchId};
use crate::record::Key;

#[derive(Debug)]
enum Follow {
    /// Not listened to yet. Holds the Unix second from which messages are owed, if any are.
    New(Option<u64>),
    /// Asked for at this time. Messages are owed from a moment before, as no two clocks agree on when that was.
    Waiting(Duration),
    Starting,
    Running,
}

/// A search for what was sent to some addresses since a Unix second.
#[derive(Debug)]
struct Backlog {
    search: SearchId,
    tags: Vec<Tag>,
    since: u64,
}

/// The address secrets of one scope.
#[derive(Debug)]
struct Addresses {
    current: Secret,
    /// Those that senders may still be using, and until when.
    old: Vec<(Secret, Duration)>,
    /// The same for those that there is no room to listen at. Each is searched once its time is up.
    crowded_out: Vec<(Secret, Duration)>,
    /// Rotations that have come since we began to listen, and whose addresses we do not know yet.
    unheard: Vec<EventId>,
}

/// Fetching the mentions from while the client was not running.
#[derive(Debug)]
enum Mentions {
    /// Holds when to search.
    Unread(Duration),
    Searching(SearchId),
    /// Holds when to note again that we are up to date.
    Live(Duration),
}

impl Default for Mentions {
    fn default() -> Self {
        Self::Unread(Duration::ZERO)
    }
}

#[derive(Debug, Default)]
pub struct Following {
    channels: BTreeMap<ChannelId, Follow>,
    /// Those that have just been left.
    left: Vec<ChannelId>,
    scopes: BTreeMap<Scope, Addresses>,
    /// The Unix second from which messages are owed.
    since: Option<u64>,
    began: Option<Duration>,
    changed: bool,
    starting: bool,
    /// What was sent to a channel before we followed it, or to new addresses before we learned of them.
    backlogs: Vec<Backlog>,
    /// The Unix second up to which an earlier run received the member's mentions.
    pub mentions_heard: u64,
    mentions: Mentions,
    /// The relays that have listed them in full.
    mentions_listed: Links,
}

impl Following {
    pub fn follow(&mut self, channel: ChannelId, since_ms: Option<u64>) {
        let since = since_ms.map(|ms| (ms / 1000).saturating_sub(RESUME_SLACK_S));
        self.channels.insert(channel, Follow::New(since));
        self.since = self.since.into_iter().chain(since).min();
        (self.changed, self.starting) = (true, true);
    }

    pub fn unfollow(&mut self, channel: ChannelId) {
        if self.channels.remove(&channel).is_some() {
            self.left.push(channel);
            self.changed = true;
        }
    }

    /// Not the present: a connection may have been dead for a while before anything shows it.
    pub fn until_ms(&self, core: &Core) -> Option<u64> {
        let complete = !self.starting
            && self.backlogs.is_empty()
            && self.scopes.values().all(|addresses| addresses.crowded_out.is_empty());
        if !complete || core.net.hearing(Lane::Chat).count() < core.quorum {
            return None;
        }
        let ago = |count| core.net.heard_ago(Lane::Chat, count, core.io.now);
        let ago = ago(enough_relays(core))?.min(ago(core.quorum)? + ABSENT_RELAYS);
        core.io.unix_ms().checked_sub(ago.as_millis() as u64)
    }

    /// The secret behind the addresses that `scope` now uses, as far as we know.
    pub fn address(&self, scope: Scope) -> Option<&Secret> {
        self.scopes.get(&scope).map(|addresses| &addresses.current)
    }

    pub fn drive(&mut self, core: &mut Core, epochs: &mut Epochs) {
        let scopes_changed = !self.scopes.keys().eq(&core.scopes);
        if core.news.keys
            || core.news.has(|action| matches!(action, Action::Rotate { .. }))
            || scopes_changed
        {
            self.changed |=
                self.scopes.extract_if(.., |scope, _| !core.scopes.contains(scope)).count() > 0;
            core.scopes
                .clone()
                .into_iter()
                .for_each(|scope| self.learn_addresses(core, epochs, scope));
        }
        self.retire_old_addresses(core);
        if std::mem::take(&mut self.changed) {
            let mut tags = Vec::new();
            for (&scope, addresses) in &self.scopes {
                let secrets =
                    addresses.old.iter().map(|(secret, _)| secret).chain([&addresses.current]);
                secrets.for_each(|secret| tags.extend(self.tags(core, scope, secret)));
            }
            core.net.listen(Lane::Chat, tags, Vec::new(), &core.io);
        }
        // Or a relay that is slow to fill a gap would send all that has been said there since.
        for channel in self.left.drain(..).filter(|left| !self.channels.contains_key(left)) {
            let secrets = core.keyring.addresses(&core.authority, channel.scope());
            let tags: Vec<_> =
                secrets.iter().map(|(_, secret)| Tag::channel(secret, channel)).collect();
            core.net.resume_no_more_at(&tags);
            self.backlogs
                .iter_mut()
                .for_each(|backlog| backlog.tags.retain(|tag| !tags.contains(tag)));
        }
        self.backlogs.retain(|backlog| !backlog.has_ended(core));
        if core.settled {
            self.catch_up_on_mentions(core);
        }
        if self.starting {
            self.start(core);
        }
    }

    fn retire_old_addresses(&mut self, core: &mut Core) {
        let mut unread = Vec::new();
        for (&scope, Addresses { old, crowded_out, .. }) in &mut self.scopes {
            let listened = old.len();
            old.retain(|(_, until)| !core.io.due(*until));
            crowded_out.extend(old.drain(..old.len().saturating_sub(OLD_ADDRESSES_LISTENED)));
            self.changed |= old.len() < listened;
            let expired = crowded_out.extract_if(.., |(_, until)| core.io.due(*until));
            unread.extend(expired.map(|(secret, until)| (scope, secret, until)));
        }
        if let Some(first) = unread.iter().map(|&(.., until)| until).min() {
            let tags = unread.iter().flat_map(|(scope, secret, _)| self.tags(core, *scope, secret));
            let (tags, left_ago) = (tags.collect(), core.io.now - first + OLD_ADDRESSES);
            let since = core.io.unix_s().saturating_sub(left_ago.as_secs() + RESUME_SLACK_S);
            self.backlogs.push(Backlog::fetch(core, tags, since));
        }
    }

    fn catch_up_on_mentions(&mut self, core: &mut Core) {
        match self.mentions {
            Mentions::Unread(due)
                if self.scopes.contains_key(&Scope::Community) && core.io.due(due) =>
            {
                let secrets = core
                    .scopes
                    .iter()
                    .flat_map(|&scope| core.keyring.addresses(&core.authority, scope));
                let tags = secrets.map(|(_, secret)| Tag::mentions(&secret, core.key())).collect();
                let since = self.mentions_heard.saturating_sub(STALE_S);
                let search = Search::new(Lane::Chat, tags).since(since).newest(MENTIONS.0);
                let search = search.on(Links::ALL.without(self.mentions_listed));
                self.mentions = Mentions::Searching(core.net.search(search, &core.io));
            }
            Mentions::Searching(search) => {
                let Some(found) = core.net.finished(search) else { return };
                if let Some(until) = found.next {
                    core.io.emit(Event::Gap { until });
                }
                self.mentions_listed = self.mentions_listed.with(found.answered);
                let cut_short = self.mentions_listed.count() < core.net.count()
                    && core.net.was_cut_short(&found, &core.io);
                if cut_short || self.mentions_listed.count() < enough_relays(core) {
                    self.mentions = Mentions::Unread(core.io.now + SILENCE);
                    core.io.wake_at(core.io.now + SILENCE);
                } else {
                    self.mentions = Mentions::Live(core.io.now);
                }
            }
            Mentions::Live(due)
                if due <= core.io.now && core.net.hearing(Lane::Chat).count() >= core.quorum =>
            {
                core.io.put(Key::Mentions, &core.io.unix_s());
                self.mentions = Mentions::Live(core.io.now + MENTIONS.1);
            }
            _ => {}
        }
    }

    fn tags(&self, core: &Core, scope: Scope, secret: &Secret) -> Vec<Tag> {
        let channels = self.channels.keys().filter(|channel| channel.scope() == scope);
        channels
            .map(|&channel| Tag::channel(secret, channel))
            .chain([Tag::mentions(secret, core.key())])
            .collect()
    }

    /// Any rotation may have been current for some sender, if only for a moment, so each one's address is heard out.
    fn learn_addresses(&mut self, core: &mut Core, epochs: &mut Epochs, scope: Scope) {
        let authority = core.authority.clone();
        if let Some(addresses) = self.scopes.get_mut(&scope) {
            let rotates = |action: &Action| matches!(action, Action::Rotate { scope: rotated, .. } if *rotated == scope);
            addresses.unheard.extend(
                core.news
                    .placed
                    .iter()
                    .filter(|event| rotates(event.action()))
                    .map(|event| event.id()),
            );
        }
        let Some(current) =
            authority.epoch(scope).and_then(|epoch| core.keyring.address(&authority, epoch))
        else {
            return;
        };
        self.began.get_or_insert(core.io.now);
        let started = self.owed_since(core);
        let addresses = self.scopes.entry(scope).or_insert_with(|| {
            self.changed = true;
            let rotations = authority.rotations(scope).map(|rotation| rotation.event.id());
            let unheard = rotations.filter(|&id| core.keyring.text_key(id).is_none()).collect();
            let until = core.io.now + OLD_ADDRESSES;
            let old =
                lately_left(core, scope, &current).into_iter().map(|left| (left, until)).collect();
            Addresses { current: current.clone(), old, crowded_out: Vec::new(), unheard }
        });
        let listened = |addresses: &Addresses, secret: &Secret| {
            addresses.current == *secret || addresses.old.iter().any(|(old, _)| old == secret)
        };
        let mut missed: Vec<Secret> = Some(current.clone())
            .filter(|current| !listened(addresses, current))
            .into_iter()
            .collect();
        let mut since = core.io.unix_s();
        for id in std::mem::take(&mut addresses.unheard) {
            let Some(secret) = core.keyring.address(&authority, id) else {
                addresses.unheard.push(id);
                continue;
            };
            if !listened(addresses, &secret) {
                since = since.min(authority.event(id).map_or(0, |rotation| rotation.at()));
                missed.retain(|other| *other != secret);
                missed.push(secret);
            }
        }
        if !addresses.unheard.is_empty() {
            epochs.try_for_rivals(core, scope);
        }
        if missed.is_empty() && addresses.current == current {
            return;
        }
        let previous = std::mem::replace(&mut addresses.current, current.clone());
        let until = core.io.now + OLD_ADDRESSES;
        addresses
            .old
            .extend(missed.iter().cloned().chain([previous]).map(|secret| (secret, until)));
        addresses.old.retain(|(old, _)| *old != current);
        self.changed = true;
        let tags = missed.iter().flat_map(|secret| self.tags(core, scope, secret)).collect();
        // The rotator's date may be wrong, and what came before we started is not owed.
        let since =
            since.saturating_sub(UNCORRECTED_SLACK_S).max(started.saturating_sub(RESUME_SLACK_S));
        self.backlogs.push(Backlog::fetch(core, tags, since));
    }

    /// The Unix second from which messages are owed, by the clock as it is now corrected.
    fn owed_since(&self, core: &Core) -> u64 {
        let listening = core.io.now - self.began.unwrap_or(core.io.now);
        let began = core.io.unix_s().saturating_sub(listening.as_secs() + 1);
        began.min(self.since.unwrap_or(u64::MAX))
    }

    fn start(&mut self, core: &mut Core) {
        let hearing =
            core.net.hearing(Lane::Chat).count() >= core.quorum && self.backlogs.is_empty();
        if hearing {
            // The relays have set our clock by now, and a later sleep would not count as time spent listening.
            self.since = Some(self.owed_since(core));
        }
        self.starting = false;
        // A short absence is one search for all its channels. In a long one, a busy channel would crowd out the rest.
        let mut recent: BTreeMap<u64, Vec<Tag>> = BTreeMap::new();
        for (&channel, follow) in &mut self.channels {
            let readable = core.settled
                && core
                    .authority
                    .epoch(channel.scope())
                    .is_some_and(|epoch| core.keyring.secret(epoch).is_some());
            match *follow {
                Follow::New(None) => {
                    *follow = Follow::Waiting(core.io.now);
                    core.net.stirred |= readable;
                }
                Follow::Waiting(asked) if readable => {
                    let waited = (core.io.now - asked).as_secs() + 1;
                    *follow = Follow::New(Some(core.io.unix_s().saturating_sub(waited)));
                    core.net.stirred = true;
                }
                Follow::New(since) if readable => {
                    if let Some(since) = since {
                        let secrets = core.keyring.addresses(&core.authority, channel.scope());
                        let tags = secrets.iter().map(|(_, secret)| Tag::channel(secret, channel));
                        if since.saturating_add(STALE_S) >= core.io.unix_s() {
                            recent.entry(since).or_default().extend(tags);
                        } else {
                            self.backlogs.push(Backlog::fetch(core, tags.collect(), since));
                        }
                    }
                    *follow = Follow::Starting;
                    core.net.stirred = true;
                }
                Follow::Starting if hearing => {
                    *follow = Follow::Running;
                    core.io.emit(Event::Following(channel));
                }
                _ => {}
            }
            self.starting |= !matches!(follow, Follow::Running);
        }
        self.backlogs
            .extend(recent.into_iter().map(|(since, tags)| Backlog::fetch(core, tags, since)));
    }
}

/// A quorum need not include any of the few relays that saved a message. This many must.
fn enough_relays(core: &Core) -> usize {
    (core.net.count() + 1).saturating_sub(core.saved_acks()).max(core.quorum)
}

/// The addresses in use just before we started, where a sender who has not heard of the move still sends.
fn lately_left(core: &Core, scope: Scope, current: &Secret) -> Vec<Secret> {
    let all = core.keyring.addresses(&core.authority, scope);
    // No relay may have set our clock yet.
    let lately = core.io.unix_s().saturating_sub(UNCORRECTED_SLACK_S);
    let moved = |&(first, _): &(EventId, Secret)| {
        core.authority.event(first).is_some_and(|rotation| rotation.at() >= lately)
    };
    let from = all.iter().position(moved).map_or(all.len(), |first| first.saturating_sub(1));
    let left = all.into_iter().skip(from).map(|(_, secret)| secret);
    left.filter(|secret| secret != current).collect()
}

impl Backlog {
    fn fetch(core: &mut Core, tags: Vec<Tag>, since: u64) -> Self {
        let search = Search::new(Lane::Chat, tags.clone()).since(since).newest(RESUME_EVENTS);
        Self { search: core.net.search(search, &core.io), tags, since }
    }

    fn has_ended(&self, core: &mut Core) -> bool {
        let Some(found) = core.net.finished(self.search) else { return false };
        if let Some(until) = found.next {
            core.io.emit(Event::Gap { until });
        }
        // Relays that were out of reach are asked when they return.
        let (age, unanswered) =
            (core.io.unix_s().saturating_sub(self.since), Links::ALL.without(found.answered));
        core.net.rewind(Lane::Chat, age, unanswered, &core.io);
        core.net.resume_also_at(&self.tags);
        true
    }
}
