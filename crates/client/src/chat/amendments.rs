//! Asking whether stored posts have been edited or deleted, in channels that need not be followed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_protocol::wire::{NostrId, Tag};

use super::Reader;
use crate::core::Core;
use crate::limits::{AMENDMENTS_PATIENCE, AMENDMENTS_READ};
use crate::net::{Purpose, Search, SearchId};
use crate::{Event, Outcome, Task};

#[derive(Debug)]
enum Stage {
    /// Until the log has been read, some addresses may not be known.
    Waiting(BTreeMap<MessageId, ChannelId>),
    Searching(SearchId),
    /// What has come may be under keys that are still being fetched.
    Opening,
}

#[derive(Debug)]
struct Question {
    task: Task,
    deadline: Duration,
    stage: Stage,
}

#[derive(Debug, Default)]
pub struct Amendments {
    questions: Vec<Question>,
    /// The envelopes that have come for them.
    received: BTreeSet<NostrId>,
}

impl Question {
    /// Returns whether it has been answered, as far as it can be.
    fn advance(&mut self, core: &mut Core, is_opening: bool) -> bool {
        match &self.stage {
            Stage::Waiting(posts) if core.informed => {
                let search = Search::new(Purpose::Amendments, addresses(core, posts));
                self.stage =
                    Stage::Searching(core.net.search(search.sample(AMENDMENTS_READ), &core.io));
            }
            Stage::Waiting(_) if core.net.in_reach().is_empty() => return true,
            Stage::Searching(search) if core.net.finished(*search).is_some() => {
                self.stage = Stage::Opening
            }
            _ => {}
        }
        matches!(self.stage, Stage::Opening) && !is_opening || core.io.due(self.deadline)
    }
}

impl Amendments {
    pub fn ask(&mut self, core: &Core, task: Task, posts: BTreeMap<MessageId, ChannelId>) {
        let deadline = core.io.now + AMENDMENTS_PATIENCE;
        self.questions.push(Question { task, deadline, stage: Stage::Waiting(posts) });
    }

    pub fn note(&mut self, envelope: NostrId) {
        self.received.insert(envelope);
    }

    pub fn drive(&mut self, core: &mut Core, reader: &Reader) {
        let is_opening = reader.has_locked(&self.received);
        let answered = self.questions.extract_if(.., |each| each.advance(core, is_opening));
        for Question { task, stage, .. } in Vec::from_iter(answered) {
            if let Stage::Searching(search) = stage {
                core.net.cancel(search);
            }
            core.io.emit(Event::Finished { task, result: Ok(Outcome::Amendments) });
        }
        if self.questions.is_empty() {
            self.received.clear();
        }
    }
}

fn addresses(core: &Core, posts: &BTreeMap<MessageId, ChannelId>) -> Vec<Tag> {
    let (mut secrets, mut addresses) = (BTreeMap::new(), Vec::new());
    for (&post, channel) in posts {
        let scope = channel.scope();
        let secrets =
            secrets.entry(scope).or_insert_with(|| core.keyring.addresses(&core.authority, scope));
        addresses.extend(secrets.iter().map(|(_, secret)| Tag::amendments(secret, post)));
    }
    addresses
}
