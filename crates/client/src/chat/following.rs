//! Which addresses to listen at, as channels are followed and rotations move them.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::control::Action;
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::wire::Tag;

use crate::Event;
use crate::core::Core;
use crate::limits::*;
use crate::net::{Lane, Links, Search, SearchId};
use crate::record::Key;

#[derive(Debug)]
enum Follow {
    /// Not listened to yet. Holds the Unix second from which messages are owed, if any are.
    New(Option<u64>),
    Starting(Option<SearchId>),
    Running,
}

/// The address secrets of one scope.
#[derive(Debug)]
struct Addresses {
    current: Secret,
    /// Those that senders may still be using, and until when.
    old: Vec<(Secret, Duration)>,
    /// The last Unix second at which we knew that `current` was current.
    confirmed: u64,
}

/// Fetching the mentions from while the client was not running.
#[derive(Debug, Default)]
enum Mentions {
    #[default]
    Unread,
    Searching(SearchId),
    /// Holds when to note again that we are up to date.
    Live(Duration),
}

#[derive(Debug, Default)]
pub struct Following {
    channels: BTreeMap<ChannelId, Follow>,
    scopes: BTreeMap<Scope, Addresses>,
    changed: bool,
    starting: bool,
    /// Searches for what was sent to new addresses before we learned of them.
    backlogs: Vec<SearchId>,
    /// The Unix second up to which an earlier run received the member's mentions.
    pub mentions_heard: u64,
    mentions: Mentions,
}

impl Following {
    pub fn follow(&mut self, channel: ChannelId, since_ms: Option<u64>) {
        self.channels.insert(channel, Follow::New(since_ms.map(|ms| ms / 1000)));
        (self.changed, self.starting) = (true, true);
    }

    pub fn unfollow(&mut self, channel: ChannelId) {
        self.changed |= self.channels.remove(&channel).is_some();
    }

    /// The secret behind the addresses that `scope` now uses, as far as we know.
    pub fn address(&self, scope: Scope) -> Option<&Secret> {
        self.scopes.get(&scope).map(|addresses| &addresses.current)
    }

    pub fn drive(&mut self, core: &mut Core) {
        let scopes_changed = !self.scopes.keys().eq(&core.scopes);
        if core.news.keys
            || core.news.has(|action| matches!(action, Action::Rotate { .. }))
            || scopes_changed
        {
            self.changed |=
                self.scopes.extract_if(.., |scope, _| !core.scopes.contains(scope)).count() > 0;
            core.scopes.clone().into_iter().for_each(|scope| self.learn_address(core, scope));
        }
        let up_to_date =
            core.settled && core.has_read_since(core.io.now.saturating_sub(KEEPALIVE.1 + SILENCE));
        for (&scope, addresses) in &mut self.scopes {
            self.changed |=
                addresses.old.extract_if(.., |(_, until)| core.io.due(*until)).count() > 0;
            if up_to_date
                && core
                    .authority
                    .epoch(scope)
                    .is_some_and(|epoch| core.keyring.secret(epoch).is_some())
            {
                addresses.confirmed = core.io.unix_s();
            }
        }
        if std::mem::take(&mut self.changed) {
            let mut tags = Vec::new();
            for (&scope, addresses) in &self.scopes {
                let secrets =
                    addresses.old.iter().map(|(secret, _)| secret).chain([&addresses.current]);
                secrets.for_each(|secret| tags.extend(self.tags(core, scope, secret)));
            }
            core.net.listen(Lane::Chat, tags, Vec::new(), &core.io);
        }
        self.backlogs.retain(|&search| !has_ended(core, search));
        if up_to_date {
            self.catch_up_on_mentions(core);
        }
        if self.starting {
            self.start(core);
        }
    }

    fn catch_up_on_mentions(&mut self, core: &mut Core) {
        match self.mentions {
            Mentions::Unread if self.scopes.contains_key(&Scope::Community) => {
                let secrets = core
                    .scopes
                    .iter()
                    .flat_map(|&scope| core.keyring.addresses(&core.authority, scope));
                let tags = secrets.map(|(_, secret)| Tag::mentions(&secret, core.key())).collect();
                let since = self.mentions_heard.saturating_sub(STALE_S);
                let search = Search::new(Lane::Chat, tags).since(since).newest(MENTIONS.0);
                self.mentions = Mentions::Searching(core.net.search(search, &core.io));
            }
            Mentions::Searching(search) if core.net.finished(search).is_some() => {
                self.mentions = Mentions::Live(core.io.now)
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

    fn learn_address(&mut self, core: &mut Core, scope: Scope) {
        let epoch = core.authority.epoch(scope);
        let Some(secret) = epoch.and_then(|epoch| core.keyring.address(&core.authority, epoch))
        else {
            return;
        };
        let new =
            Addresses { current: secret.clone(), old: Vec::new(), confirmed: core.io.unix_s() };
        let addresses = self.scopes.entry(scope).or_insert_with(|| {
            self.changed = true;
            new
        });
        if addresses.current == secret {
            return;
        }
        let previous = std::mem::replace(&mut addresses.current, secret);
        addresses.old.retain(|(old, _)| *old != addresses.current);
        addresses.old.push((previous.clone(), core.io.now + OLD_ADDRESSES));
        addresses.old.drain(..addresses.old.len().saturating_sub(4));
        self.changed = true;

        // We may have slept through several moves. What we knew was as old as the relays' last word.
        let since =
            addresses.confirmed.saturating_sub(RESUME_SLACK_S + (KEEPALIVE.1 + SILENCE).as_secs());
        let all = core.keyring.addresses(&core.authority, scope);
        let from = all.iter().position(|(_, secret)| *secret == previous).unwrap_or(0);
        let current = addresses.current.clone();
        let later = all[from..]
            .iter()
            .map(|(_, secret)| secret)
            .filter(|&secret| *secret != previous && *secret != current);
        let tags =
            later.chain([&current]).flat_map(|secret| self.tags(core, scope, secret)).collect();
        self.backlogs.push(backlog(core, tags, since));
    }

    fn start(&mut self, core: &mut Core) {
        let hearing =
            core.net.hearing(Lane::Chat).count() >= core.quorum && self.backlogs.is_empty();
        self.starting = false;
        for (&channel, follow) in &mut self.channels {
            let readable = core.settled
                && core
                    .authority
                    .epoch(channel.scope())
                    .is_some_and(|epoch| core.keyring.secret(epoch).is_some());
            match *follow {
                Follow::New(since) if readable => {
                    let search = since.map(|since| {
                        let secrets = core.keyring.addresses(&core.authority, channel.scope());
                        let tags = secrets
                            .iter()
                            .map(|(_, secret)| Tag::channel(secret, channel))
                            .collect();
                        backlog(core, tags, since)
                    });
                    *follow = Follow::Starting(search);
                    core.net.stirred = true;
                }
                Follow::Starting(Some(search)) if has_ended(core, search) => {
                    *follow = Follow::Starting(None);
                    core.net.stirred = true;
                }
                Follow::Starting(None) if hearing => {
                    *follow = Follow::Running;
                    core.io.emit(Event::Following(channel));
                }
                _ => {}
            }
            self.starting |= !matches!(follow, Follow::Running);
        }
    }
}

/// Fetches what was sent to `tags` since a Unix second.
fn backlog(core: &mut Core, tags: Vec<Tag>, since: u64) -> SearchId {
    core.net.search(Search::new(Lane::Chat, tags).since(since).newest(RESUME_EVENTS), &core.io)
}

fn has_ended(core: &mut Core, search: SearchId) -> bool {
    let Some(found) = core.net.finished(search) else { return false };
    if let Some(until) = found.next {
        core.io.emit(Event::Gap { until });
    }
    // Relays that were out of reach are asked when they return.
    if let Some(since) = found.since {
        let unanswered = Links::ALL.without(found.answered);
        core.net.rewind(Lane::Chat, core.io.unix_s().saturating_sub(since), unanswered, &core.io);
    }
    true
}
