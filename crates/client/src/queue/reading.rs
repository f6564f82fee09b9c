//! Reading the relays for the subjects of work that has waited.
//!
//! All of it needs the log and the member's withdrawals. A block also needs her choices, and an edit, or a post that may have been
//! out, the amendments of its channel, and a reaction her own messages there.
//! A stored message that would now have new readers is itself looked for, since it may have gone
//! out just before a crash, or since a snapshot that the disk was rolled back to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::direct::Choice;
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::wire::{NostrId, Received, Tag};

use super::{Item, Queue, Watch};
use crate::chat::Reader;
use crate::core::Core;
use crate::keys::epochs::Epochs;
use crate::keys::opening::find_epoch;
use crate::keys::{Keys, missing_keys};
use crate::limits::{HISTORY_KEY_WAIT, QUEUE_READING, RESUME_SLACK_S, SEARCH_AGAIN};
use crate::log::fold::Fold;
use crate::membership::decisions::Position;
use crate::net::{Need, Purpose, Search, SearchId};
use crate::outbox::Outbox;
use crate::outbox::own_posts::{awaits_secrets, in_batches, in_use, search};
use crate::outbox::resending::keyed_by;
use crate::sync::Readiness;
use crate::wake::{Change, Part};
use crate::withdrawals::Withdrawals;
use crate::{Work, WorkId};

/// The parts whose state says how far a reading has got.
#[derive(Debug, Clone, Copy)]
pub struct Sources<'a> {
    pub fold: &'a Fold,
    pub keys: &'a Keys,
    pub epochs: &'a Epochs,
    pub reader: &'a Reader,
    pub outbox: &'a Outbox,
    pub readiness: &'a Readiness,
    /// No chat that has arrived is still on its way to the reader.
    pub is_all_heard: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Choices,
    Amendments(ChannelId),
    /// All that the member has sent there.
    Own(ChannelId),
}

#[derive(Debug)]
struct Look {
    /// The Unix second to go back to.
    since: u64,
    items: Vec<WorkId>,
    /// For [`Topic::Own`], the epochs that are still to be searched. The last batch is the present one.
    batches: Vec<[Vec<EventId>; 2]>,
    /// Those of them that the member can have sent these items under. No batch is searched without their keys.
    needed: BTreeSet<EventId>,
    search: Option<SearchId>,
    again_at: Duration,
}

#[derive(Debug)]
enum Stage {
    /// Until the log is in, some addresses may not be known.
    Log,
    Keys {
        until: Duration,
    },
    Searching {
        looks: BTreeMap<Topic, Look>,
        until: Duration,
    },
    /// What has come may be under keys that are still being fetched.
    Opening {
        until: Duration,
        unchecked: BTreeSet<WorkId>,
    },
}

#[derive(Debug)]
pub struct Reading {
    items: Vec<WorkId>,
    stage: Stage,
    /// The amendments that have come for it.
    received: BTreeSet<NostrId>,
}

/// An item for which the relays have been read.
#[derive(Debug, Clone, Copy)]
pub struct Read {
    pub id: WorkId,
    /// If not, they answered, and yet too few showed all that they have about its subject.
    pub is_checked: bool,
}

impl Queue {
    /// Whatever is queued may have been overtaken meanwhile.
    pub fn note_absence(&mut self, core: &mut Core) {
        if let Some(Reading { stage: Stage::Searching { looks, .. }, .. }) = self.reading.take() {
            looks.into_values().flat_map(|look| look.search).for_each(|it| core.net.cancel(it));
        }
        self.unread.extend(self.entries.keys().filter(|id| !self.held.contains(id)));
        if !self.unread.is_empty() {
            core.io.raise(Change::Progress(Part::Queue));
        }
    }

    /// Whether the relays are in reach, and work waits for their answers.
    pub fn is_reading(&self) -> bool {
        !self.is_away && !self.unread.is_empty()
    }

    pub fn note_amendment_envelope(&mut self, envelope: &Received) {
        self.reading.iter_mut().for_each(|reading| _ = reading.received.insert(envelope.id));
    }

    /// Returns the items that have now been read, in order. Each must be judged before it goes.
    pub fn read(
        &mut self,
        core: &mut Core,
        withdrawals: &mut Withdrawals,
        sources: Sources<'_>,
    ) -> Vec<Read> {
        let is_away = core.net.open().len() < core.net.quorum();
        if !std::mem::replace(&mut self.is_away, is_away) && is_away {
            self.note_absence(core);
        }
        if is_away || self.unread.is_empty() && self.reading.is_none() {
            return Vec::new();
        }
        self.renew_watches(core, sources.fold);
        // Nobody has decided anything for someone who was never in, so a first join needs only the log.
        let is_first_join = |queue: &Self, item: &Item| {
            item.work == Work::Join
                && queue.is_watched(core, item.id)
                && !queue.decided.contains_key(&Scope::Community)
                && Position::of(core, sources.fold, Scope::Community) == Position::default()
        };
        let mut read = self.take_unread(|queue, item| match item.wish() {
            None => queue.is_watched(core, item.id),
            Some(_) => sources.fold.is_settled() && is_first_join(queue, item),
        });
        if self.reading.is_none() && self.has_unread(|item| !is_first_join(self, item)) {
            withdrawals.doubt(core);
            let (items, received) = (Vec::from_iter(self.unread.iter().copied()), BTreeSet::new());
            self.reading = Some(Reading { items, stage: Stage::Log, received });
        }
        if let Some(mut reading) = self.reading.take() {
            core.net.attend(&core.io);
            // The relays' answers grow stale without any event.
            core.io.look_again();
            reading.items.retain(|id| self.unread.contains(id));
            // A command is judged when it is signed, which may have to be while its target holds messages up.
            let is_listed = !withdrawals.is_in_doubt();
            let commands = reading.items.iter().filter(|&id| {
                is_listed && self.entries[id].item.command().is_some() && self.unread.remove(id)
            });
            read.extend(commands.map(|&id| Read { id, is_checked: true }));
            reading.items.retain(|id| self.unread.contains(id));
            match self.advance(core, &mut reading, sources).filter(|_| is_listed) {
                Some(unchecked) => read.extend(reading.items.into_iter().map(|id| {
                    self.unread.remove(&id);
                    Read { id, is_checked: !unchecked.contains(&id) }
                })),
                None if reading.items.is_empty() && matches!(reading.stage, Stage::Log) => {}
                None => self.reading = Some(reading),
            }
        }
        read.sort_by_key(|it| self.entries[&it.id].item.place);
        read
    }

    fn take_unread(&mut self, picks: impl Fn(&Self, &Item) -> bool) -> Vec<Read> {
        let picked = self.unread.iter().filter(|id| picks(self, &self.entries[id].item));
        let picked = Vec::from_iter(picked.map(|&id| Read { id, is_checked: true }));
        picked.iter().for_each(|it| _ = self.unread.remove(&it.id));
        picked
    }

    /// Whoever has asked to join waits for as long as a long log is coming in.
    fn renew_watches(&mut self, core: &Core, fold: &Fold) {
        if fold.news.in_fold() && !fold.is_settled() {
            for (_, id) in &self.active {
                if let Some(entry) = self.entries.get_mut(id).filter(|it| it.item.wish().is_some())
                {
                    entry.watch =
                        entry.watch.filter(|it| it.lasts(core)).map(|_| Watch::begin(core));
                }
            }
        }
    }

    /// Once it has ended, gives the items whose subjects could not be read.
    fn advance(
        &self,
        core: &mut Core,
        reading: &mut Reading,
        sources: Sources<'_>,
    ) -> Option<BTreeSet<WorkId>> {
        let Sources { fold, epochs, reader, readiness, .. } = sources;
        let items = || reading.items.iter().map(|id| &self.entries[id].item);
        let scopes = || {
            let channels = items().filter_map(|item| match item.work {
                Work::Message { channel, .. } => Some(channel),
                _ => None,
            });
            BTreeSet::from_iter(channels.flat_map(|it| [Scope::Community, fold.scope_of(it)]))
        };
        if matches!(reading.stage, Stage::Log) && readiness.may_sign() {
            reading.stage = Stage::Keys { until: core.io.now + HISTORY_KEY_WAIT };
        }
        if let Stage::Keys { until } = reading.stage {
            let looks = looks(core, sources, items());
            let mut current = scopes().into_iter().filter_map(|it| fold.authority.epoch(it));
            if looks.is_empty()
                || !current.any(|epoch| epochs.is_coming(core, fold, epoch))
                || core.io.due(until)
            {
                reading.stage = Stage::Searching { looks, until: core.io.now + QUEUE_READING };
            }
        }
        if let Stage::Searching { looks, until } = &mut reading.stage {
            let left =
                |looks: &BTreeMap<_, Look>| looks.values().flat_map(|it| &it.batches).count();
            let before = left(looks);
            looks.retain(|&topic, look| !look.is_done(core, sources, topic));
            if left(looks) < before {
                *until = core.io.now + QUEUE_READING;
            }
            if looks.is_empty() || core.io.due(*until) {
                looks.values().flat_map(|look| look.search).for_each(|it| core.net.cancel(it));
                let unchecked = looks.values().flat_map(|look| &look.items).copied().collect();
                reading.stage = Stage::Opening { until: core.io.now + HISTORY_KEY_WAIT, unchecked };
            }
        }
        let Stage::Opening { until, unchecked } = &reading.stage else { return None };
        let is_locked = reader.awaited_keys(&reading.received).any(|key| {
            let named =
                |scope| if scope == Scope::Community { Some(key.community) } else { key.channel };
            let mut lacked = scopes().into_iter().filter_map(|it| find_epoch(fold, it, named(it)?));
            lacked.any(|epoch| missing_keys::is_awaited(core, fold, epochs, epoch))
        });
        (readiness.may_sign() && (!is_locked || core.io.due(*until))).then(|| unchecked.clone())
    }
}

fn looks<'a>(
    core: &Core,
    Sources { fold, outbox, reader, .. }: Sources<'_>,
    items: impl Iterator<Item = &'a Item>,
) -> BTreeMap<Topic, Look> {
    let (amendable, mut looks) = (outbox.amendable(core), BTreeMap::new());
    let mut want = |item: &Item, topic, since| {
        let (items, batches, needed) = Default::default();
        let new = Look { since, items, batches, needed, search: None, again_at: core.io.now };
        let look = looks.entry(topic).or_insert(new);
        look.since = look.since.min(since);
        look.items.push(item.id);
        if let Topic::Own(channel) = topic {
            let since_given = keyed_by(channel.scope()).flat_map(|it| in_use(fold, it, since));
            look.needed
                .extend(since_given.filter(|&it| !item.basis.log.includes(&fold.authority, it)));
            look.needed.extend(item.first_epochs(fold, channel));
        }
    };
    for item in items {
        // No later than it was given. Its device's clock may have been fast, but the log's dates were given online.
        let logged = item.basis.log.newest_date(&fold.authority).unwrap_or(u64::MAX);
        let given = item.given_s.min(logged).min(core.io.unix_s());
        if let Work::Message { id, channel } = item.work
            && reader.sought.contains(&id)
            && item.has_new_readers(fold, channel)
        {
            want(item, Topic::Own(channel), given.saturating_sub(RESUME_SLACK_S));
        }
        let (topic, since) = match item.work {
            Work::Block { .. } => (Topic::Choices, 0),
            Work::Message { id, channel } if let Some(&written_ms) = amendable.get(&id) => {
                let since = (written_ms / 1000).min(logged).min(core.io.unix_s());
                let (topic, since) = match item.toggle {
                    // A channel's reactions have no address of their own, so this does not go back to an old post.
                    Some(_) if !fold.conversations.contains(channel) => {
                        (Topic::Own(channel), since.max(given))
                    }
                    _ => (Topic::Amendments(channel), since),
                };
                (topic, since.saturating_sub(RESUME_SLACK_S))
            }
            _ => continue,
        };
        want(item, topic, since);
    }
    for (topic, look) in &mut looks {
        if let &Topic::Own(channel) = topic {
            look.batches = in_batches(fold, channel, look.since);
        }
    }
    looks
}

impl Look {
    fn is_done(&mut self, core: &mut Core, sources: Sources<'_>, topic: Topic) -> bool {
        let Sources { fold, keys, is_all_heard, .. } = sources;
        self.search.take_if(|&mut search| core.net.was_dropped(search));
        if let Some(found) =
            self.search.filter(|_| is_all_heard).and_then(|search| core.net.finished(search))
        {
            (self.search, self.again_at) = (None, core.io.now);
            if !found.meets(Need::Witnessed, &core.net) {
                self.again_at += SEARCH_AGAIN.first;
            } else if self.batches.pop().is_none() {
                return true;
            }
        }
        if self.search.is_none() && core.io.due(self.again_at) {
            let (purpose, addresses) = match topic {
                Topic::Choices => (Purpose::Direct, vec![Choice::address(&core.me)]),
                Topic::Amendments(channel) => (Purpose::Amendments, addresses(fold, keys, channel)),
                Topic::Own(channel) => return !self.search_next_batch(core, sources, channel),
            };
            if addresses.is_empty() {
                return true;
            }
            let search = Search::new(purpose, addresses).since(self.since);
            self.search = Some(core.net.search(search.enough(core.net.quorum()), &core.io));
        }
        false
    }

    /// Says whether any is left. Three relays may be all that have a message, so this waits for more than a quorum.
    fn search_next_batch(
        &mut self,
        core: &mut Core,
        Sources { fold, keys, epochs, .. }: Sources<'_>,
        channel: ChannelId,
    ) -> bool {
        while let Some(under) = self.batches.last() {
            let is_lacking = |epoch: &EventId| {
                self.needed.contains(epoch)
                    && keys.keyring.secret(*epoch).is_none()
                    && missing_keys::is_owed(core, fold, keys, *epoch)
            };
            let lacks_one = under.iter().flatten().any(is_lacking);
            if awaits_secrets(core, fold, (keys, epochs), under)
                && !core.io.due(self.again_at + HISTORY_KEY_WAIT)
                || lacks_one
            {
                return true;
            }
            self.search = search(core, fold, keys, channel, under, self.since);
            if self.search.is_some() {
                return true;
            }
            // Nothing of ours is under keys that we never had.
            self.batches.pop();
        }
        false
    }
}

fn addresses(fold: &Fold, keys: &Keys, channel: ChannelId) -> Vec<Tag> {
    if let Some(conversation) = fold.conversations.get(channel) {
        return vec![conversation.address];
    }
    let secrets = keys.keyring.addresses(&fold.authority, channel.scope());
    secrets.iter().map(|(_, secret)| Tag::amendments(secret, channel)).collect()
}
