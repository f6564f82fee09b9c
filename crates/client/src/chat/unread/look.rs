//! Asking one relay whether any of the watched channels has an unread post.
//!
//! It is asked about many channels together, at their newest addresses first. A relay with alerts gives the latest envelope of
//! each, which is usually a post. For the rest it is asked for their newest few envelopes. Each channel that shows a post is left
//! out of the next question, so a busy channel costs one envelope and not its traffic. Only if an answer is mostly reactions,
//! edits and the like does the look page back through them.
//!
//! A post that a refill or a move has copied reached its relay after its write key was closed, as a removed member's junk does.
//! So the first look at a channel takes those too, until it has met too much junk. Where copies are likely it goes on, and a
//! channel with more junk counts as unread.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_feeds::WriteKey;
use folkmoot_protocol::ids::ChannelId;
use folkmoot_protocol::message::{Body, Message};
use folkmoot_protocol::wire::{Received, Tag};

use super::Secrets;
use super::batches::{Batch, Batches, Depth, Subject};
use super::tally::{News, Seen, Tally, Watch};
use crate::core::Core;
use crate::keys::epochs::Epochs;
use crate::keys::opening::{self, Opened};
use crate::keys::{Keys, missing_keys};
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::{filters, rules};
use crate::net::{Found, Purpose, RelayId, Search, SearchId, WriteKeys};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    Running,
    /// An answer has been judged. Its news may make further questions needless, so take that before driving on.
    Answered,
    /// The relay has answered for every channel.
    Whole,
    Failed,
}

#[derive(Debug, Default)]
struct Question {
    depth: Depth,
    /// Whether it asks for what came late too.
    takes_late: bool,
    /// The addresses that may still show news.
    open: BTreeMap<Tag, ChannelId>,
    keys: WriteKeys,
    /// See [`Subject::probed`].
    probed: Vec<Batch>,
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
    Judged(Found),
}

#[derive(Debug)]
pub struct Look {
    relay: RelayId,
    asks_for_latest: bool,
    tally: Tally,
    batches: Batches,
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
            (Batches::new(core, fold, relay, &watches, secrets), Tally::new(watches));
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

    /// See [`Tally::keep_to`].
    pub fn keep_to(&mut self, is_wanted: impl Fn(&ChannelId) -> bool) {
        self.tally.keep_to(is_wanted);
    }

    /// See [`Tally::take_news`].
    pub fn take_news(&mut self) -> BTreeMap<ChannelId, News> {
        self.tally.take_news()
    }

    pub fn receive(&mut self, core: &Core, fold: &Fold, keys: &Keys, event: Received) {
        let Question { open, answer, probed, .. } = &mut self.question;
        let mut asked = event.addresses.iter().filter_map(|address| open.get_key_value(address));
        let Some((&address, &channel)) = asked.next() else { return };
        answer.push((address, event.created_at));
        if probed.is_empty() && self.tally.count(channel, event.id.short(), event.created_at) {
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
                    self.stage = Stage::Judged(found);
                    return Progress::Answered;
                }
                Stage::Judged(found) => {
                    let Some(next) = self.go_on(core, found) else { return Progress::Failed };
                    next
                }
            };
        }
    }

    fn next_question(&mut self, core: &Core, fold: &Fold, keys: &Keys) -> Question {
        let Subject { depth, open, keys, probed } =
            self.batches.take(core, fold, keys, &self.tally);
        // One busy channel can fill an answer, unless it was quiet a moment ago.
        let may_be_crowded = depth != Depth::LastAnswer || open.len() >= UNREAD_LATEST_FROM;
        let is_for_latest = self.asks_for_latest && may_be_crowded && probed.is_empty();
        Question { depth, open, keys, probed, is_for_latest, ..Question::default() }
    }

    fn ask(&mut self, core: &mut Core, is_page: bool) -> Stage {
        let Question { depth, takes_late, open, keys, probed, is_for_latest, until, pages, .. } =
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
            _ if !probed.is_empty() => search.sample(1),
            _ if *is_for_latest => search.latest(),
            true => search.page((UNREAD_SAMPLE * *pages) as usize),
            false => {
                search.sample((2 * open.len() as u32).clamp(UNREAD_LEAST_SAMPLE, UNREAD_SAMPLE))
            }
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
        let Question { open, probed, is_for_latest, until, pages, answer, .. } = &mut self.question;
        let answer = std::mem::take(answer);
        open.retain(|_, &mut channel| self.tally.since(channel).is_some());
        let has_more = (found.continuing | found.former_continuing).contains(self.relay);
        if !probed.is_empty() {
            if has_more || !answer.is_empty() || found.holders.contains(self.relay) {
                self.batches.put_back(std::mem::take(probed));
            }
            return Some(Stage::BetweenQuestions);
        } else if std::mem::take(is_for_latest) {
            return Some(self.ask(core, false));
        } else if !has_more {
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
