//! Asking one relay whether any of the watched channels has an unread post.
//!
//! It is asked about many channels together, at their newest addresses first. A relay with alerts gives the latest envelope of
//! each, which is usually a post. For the rest it is asked for their newest few envelopes. Each channel that shows a post is left
//! out of the next question, so a busy channel costs one envelope and not its traffic. Only if an answer is mostly reactions,
//! edits and the like does the look page back through them.
//!
//! A post that a refill or a move has copied reached its relay after its write key was closed, as a removed member's junk does.
//! So the first look at a relay takes those too, until it has met too much junk. Where copies are likely it goes on, and a
//! channel with more junk counts as unread.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::WriteKey;
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::keys::Span;
use folkmoot_protocol::message::{Body, Message};
use folkmoot_protocol::wire::{Received, Tag};

use super::Secrets;
use super::tally::{News, Seen, Tally, Watch};
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::epochs::Epochs;
use crate::keys::opening::{self, Opened};
use crate::keys::{missing_keys, write_keys};
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::{filters, rules};
use crate::net::{Found, Purpose, RelayId, Search, SearchId, WriteKeys};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    Running,
    /// The relay has answered for every channel.
    Whole,
    Failed,
}

/// How far back a channel is asked about. No question mixes two of these.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Depth {
    #[default]
    LastAnswer,
    /// The relay has not answered for it before, so this may be much further.
    ReadMark,
    /// To before the last move or the relay's last loss, so posts have come to the relay as copies.
    Copies,
}

/// Channels that have yet to be asked about under one address secret.
#[derive(Debug)]
struct Batch {
    depth: Depth,
    /// How many newer secrets their scope has.
    age: usize,
    scope: Scope,
    span: Span,
    /// The last Unix second at which the secret was in use, and the first that any of the channels is asked from.
    until: u64,
    earliest: u64,
    /// Each channel, with the second that it is asked from.
    group: Arc<[(ChannelId, u64)]>,
}

impl Batch {
    /// They are worked out only as it is asked about, since a channel that was never read has a batch for every secret.
    fn write_keys(&self, core: &Core, fold: &Fold, keys: &Keys) -> WriteKeys {
        let epochs = BTreeSet::from_iter(keys.keyring.epochs_in(&fold.authority, &self.span));
        let near = write_keys::within(core, fold, keys, self.scope, self.span.heights());
        let used = near.filter(|it| epochs.contains(&it.epoch) && it.was_used_since(self.earliest));
        used.map(|it| (it.key, it.closing)).collect()
    }
}

#[derive(Debug, Default)]
struct Question {
    depth: Depth,
    /// Whether it asks for what came late too.
    takes_late: bool,
    /// The addresses that may still show news.
    open: BTreeMap<Tag, ChannelId>,
    keys: WriteKeys,
    /// It is asking for the latest at each address, so the answer says nothing of what is not in it.
    is_for_latest: bool,
    /// The Unix second down to which it has paged, and in how many pages.
    until: Option<u64>,
    pages: u32,
    /// The address and the date of each envelope of the present answer.
    answer: Vec<(Tag, u64)>,
}

#[derive(Debug, Clone, Copy)]
enum Stage {
    BetweenQuestions,
    Searching(SearchId),
    /// Waiting for the keys of what was found, until this time at most.
    Opening(Found, Duration),
}

#[derive(Debug)]
pub struct Look {
    relay: RelayId,
    asks_for_latest: bool,
    tally: Tally,
    batches: VecDeque<Batch>,
    question: Question,
    stage: Stage,
    locked: Vec<(ChannelId, Received)>,
    /// How much more junk it puts up with, while it asks for what came late too.
    late_junk_bytes: Option<usize>,
}

impl Look {
    pub fn new(
        core: &Core,
        fold: &Fold,
        (relay, asks_for_latest): (RelayId, bool),
        watches: BTreeMap<ChannelId, Watch>,
        secrets: &Secrets,
    ) -> Self {
        let (batches, tally) =
            (batches(core, fold, relay, &watches, secrets).into(), Tally::new(watches));
        let (question, locked) = Default::default();
        Self {
            relay,
            asks_for_latest,
            tally,
            batches,
            question,
            stage: Stage::BetweenQuestions,
            locked,
            late_junk_bytes: None,
        }
    }

    pub fn take_copies(&mut self) {
        self.late_junk_bytes = Some(UNREAD_LATE_JUNK_BYTES);
    }

    pub fn is_quiet(&self, channel: ChannelId) -> bool {
        self.tally.since(channel).is_some()
    }

    /// See [`Tally::take_news`].
    pub fn take_news(&mut self) -> BTreeMap<ChannelId, News> {
        self.tally.take_news()
    }

    pub fn receive(&mut self, core: &Core, fold: &Fold, keys: &Keys, event: Received) {
        let Question { open, answer, .. } = &mut self.question;
        let mut asked = event.addresses.iter().filter_map(|address| open.get_key_value(address));
        let Some((&address, &channel)) = asked.next() else { return };
        answer.push((address, event.created_at));
        if self.tally.count(channel, event.id.short(), event.created_at) {
            let size = event.size();
            let is_junk = match opening::open(core, fold, keys, &event) {
                Some(Opened::Message(message)) => {
                    self.note(core, fold, keys, channel, &message);
                    !fold.authority.is_member(channel.scope(), message.content.author)
                }
                Some(Opened::Locked { own, .. })
                    if event.write_key() == keys.keyring.write_key(own) =>
                {
                    self.locked.push((channel, event));
                    false
                }
                Some(Opened::Locked { .. }) | None => true,
            };
            match self.late_junk_bytes.filter(|_| is_junk && self.question.takes_late) {
                Some(0) if self.question.depth == Depth::Copies => {
                    self.tally.note(channel, Seen::Unopened)
                }
                Some(left) => self.late_junk_bytes = Some(left.saturating_sub(size)),
                None => self.tally.charge(channel, size),
            }
        }
    }

    fn note(
        &mut self,
        core: &Core,
        fold: &Fold,
        keys: &Keys,
        channel: ChannelId,
        message: &Message,
    ) {
        let (id, sent_ms, author) = (message.id, message.sent_ms, message.content.author);
        let seen = match message.content.body {
            _ if message.content.channel != channel => return,
            ref body if body.is_post() && is_news(core, fold, keys, message) => {
                Seen::Post { author, id, sent_ms }
            }
            Body::Delete { of } => Seen::Deletion { author, of },
            _ => return,
        };
        self.tally.note(channel, seen);
    }

    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        epochs: &Epochs,
    ) -> Progress {
        loop {
            self.stage = match self.stage {
                Stage::BetweenQuestions if self.batches.is_empty() => return Progress::Whole,
                Stage::BetweenQuestions => {
                    self.question = self.next_question(core, fold, keys);
                    self.ask(core, false)
                }
                Stage::Searching(search) => match core.net.finished(search) {
                    Some(found) => Stage::Opening(found, core.io.now + HISTORY_KEY_WAIT),
                    None => return Progress::Running,
                },
                Stage::Opening(found, deadline) => {
                    if !self.unlock(core, fold, keys, epochs, deadline) {
                        return Progress::Running;
                    }
                    self.tally.end_answer();
                    let Some(next) = self.go_on(core, found) else { return Progress::Failed };
                    next
                }
            };
        }
    }

    fn next_question(&mut self, core: &Core, fold: &Fold, keys: &Keys) -> Question {
        let depth = self.batches.front().map(|batch| batch.depth);
        let mut question = Question { depth: depth.unwrap_or_default(), ..Question::default() };
        while question.open.len() < FILTER_ADDRESSES
            && question.keys.len() < REPLACED_WRITE_KEYS
            && self.batches.front().map(|batch| batch.depth) == depth
            && let Some(batch) = self.batches.pop_front()
        {
            let owed = batch.group.iter().filter(|&&(_, since)| since <= batch.until);
            let channels = Vec::from_iter(owed.map(|it| it.0).filter(|&id| self.is_quiet(id)));
            if channels.is_empty() {
                continue;
            }
            let mut write_keys = batch.write_keys(core, fold, keys);
            if !write_keys.is_empty() {
                // A key that a newer epoch has too is closed only with that one.
                write_keys.append(&mut question.keys);
                question.keys = write_keys;
                let at = |id| (Tag::channel(&batch.span.secret, id), id);
                question.open.extend(channels.into_iter().map(at));
            }
        }
        question.is_for_latest = self.asks_for_latest && question.open.len() >= UNREAD_LATEST_FROM;
        question
    }

    fn ask(&mut self, core: &mut Core, is_page: bool) -> Stage {
        let Question { depth, takes_late, open, keys, is_for_latest, until, pages, .. } =
            &mut self.question;
        let since = open.values().filter_map(|&channel| self.tally.since(channel)).min();
        let Some(since) = since else { return Stage::BetweenQuestions };
        let search = Search::new(Purpose::Unread, open.keys().copied().collect());
        *takes_late = self.late_junk_bytes.is_some_and(|left| left > 0 || *depth == Depth::Copies);
        let keys = keys
            .iter()
            .map(|(&key, &closing)| (key, if *takes_late { WriteKey::Open } else { closing }));
        let search = search.under(keys.collect()).since(since).until(*until).on(self.relay.into());
        *pages += u32::from(is_page);
        let search = match is_page {
            _ if *is_for_latest => search.latest(),
            true => search.page((UNREAD_SAMPLE * *pages) as usize),
            false => search.sample(UNREAD_SAMPLE),
        };
        Stage::Searching(core.net.search(search, &core.io))
    }

    /// Says whether every envelope has been judged. One whose key does not come in time may be a post.
    fn unlock(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        epochs: &Epochs,
        deadline: Duration,
    ) -> bool {
        for (channel, event) in std::mem::take(&mut self.locked) {
            let mut lacking = match opening::open(core, fold, keys, &event) {
                Some(Opened::Locked { community, own }) => vec![community, own],
                Some(Opened::Message(message)) => {
                    self.note(core, fold, keys, channel, &message);
                    continue;
                }
                None => continue,
            };
            lacking.retain(|&epoch| keys.keyring.secret(epoch).is_none());
            if !lacking.iter().all(|&epoch| missing_keys::is_owed(core, fold, keys, epoch)) {
                continue;
            }
            lacking.iter().for_each(|&epoch| _ = epochs.want(core, keys, epoch));
            if lacking.iter().all(|&epoch| epochs.is_coming(core, fold, epoch))
                && !core.io.due(deadline)
            {
                self.locked.push((channel, event));
            } else {
                self.tally.note(channel, Seen::Unopened);
            }
        }
        self.locked.is_empty()
    }

    /// `None` if the relay has not answered, or never comes to an end.
    fn go_on(&mut self, core: &mut Core, found: Found) -> Option<Stage> {
        found.is_from(self.relay).then_some(())?;
        let Question { open, is_for_latest, until, pages, answer, .. } = &mut self.question;
        let answer = std::mem::take(answer);
        open.retain(|_, &mut channel| self.tally.since(channel).is_some());
        if std::mem::take(is_for_latest) {
            return Some(self.ask(core, false));
        } else if !(found.continuing | found.former_continuing).contains(self.relay) {
            return Some(Stage::BetweenQuestions);
        }
        for (address, date) in &answer {
            // The newest come first, so the rest at that address are too old as well.
            if open.get(address).is_some_and(|&channel| Some(*date) < self.tally.since(channel)) {
                open.remove(address);
            }
        }
        let in_the_way = answer.iter().filter(|(address, _)| open.contains_key(address)).count();
        *until = found.next.or(*until);
        (*pages < UNREAD_PAGES).then(|| self.ask(core, 2 * in_the_way >= answer.len()))
    }
}

/// Whether a post would count as unread once it was stored.
fn is_news(core: &Core, fold: &Fold, keys: &Keys, message: &Message) -> bool {
    let (authority, author) = (&*fold.authority, message.content.author);
    let removals = authority.removals(message.content.channel.scope(), author);
    let is_silenced = removals.iter().filter(|removal| removal.stands).any(|removal| {
        let left_at = rules::is_leave(removal.event.action()).then(|| removal.event.at());
        left_at.is_none_or(|at| at.saturating_add(RESUME_SLACK_S) < message.sent_ms / 1000)
    });
    let (filters, at) = (fold.filters.get(authority, &keys.keyring), message.sent_ms / 1000);
    let is_filtered = filters.mark(authority, &message.content, (at, at)).is_some()
        && filters::binds(
            (authority, &fold.conversations),
            core.key(),
            author,
            message.content.channel,
        );
    author != core.key() && !is_silenced && !is_filtered && rules::hides(fold, message).is_none()
}

/// In the order in which they are asked about.
fn batches(
    core: &Core,
    fold: &Fold,
    relay: RelayId,
    watches: &BTreeMap<ChannelId, Watch>,
    secrets: &Secrets,
) -> Vec<Batch> {
    let mut lists = fold.authority.edits(Field::Relays, None);
    let last_move = lists.next().filter(|_| lists.next().is_some());
    let moved = last_move.and_then(|(_, edit)| Some(fold.authority.event(edit)?.at()));
    let copied_until = moved.max(core.net.lost_before(relay));
    let mut groups = BTreeMap::<(Scope, Depth), Vec<_>>::new();
    for (&channel, watch) in watches {
        let depth = match watch.quiet_before {
            _ if Some(watch.since()) <= copied_until => Depth::Copies,
            Some(_) => Depth::LastAnswer,
            None => Depth::ReadMark,
        };
        let group = groups.entry((channel.scope(), depth));
        group.or_default().push((channel, watch.since()));
    }
    let mut batches = Vec::new();
    for ((scope, depth), group) in groups {
        let earliest = group.iter().map(|&(_, since)| since).min().unwrap_or_default();
        let group: Arc<[_]> = group.into();
        let used = secrets[&scope].iter().rev().enumerate().filter(|(_, it)| it.until >= earliest);
        batches.extend(used.map(|(age, used)| {
            let (span, until, group) = (used.span.clone(), used.until, group.clone());
            Batch { depth, age, scope, span, until, earliest, group }
        }));
    }
    batches.sort_by_key(|batch| (batch.depth, batch.age));
    batches
}
