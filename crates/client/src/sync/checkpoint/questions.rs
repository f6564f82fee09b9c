//! What a newcomer asks the relays while she looks for a checkpoint. Each question is asked once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::wire::NostrId;

use crate::core::Core;
use crate::limits::CHECKPOINT_AGAIN;
use crate::net::{Incoming, Need, Search, SearchId};

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Question {
    Warrants(MemberKey),
    Genesis,
    Successions,
    Manifests(Vec<MemberKey>),
    /// Those of the offer with this digest, as some vouchers have published them.
    Parts([u8; 32], Vec<MemberKey>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Answer {
    Awaited,
    /// Enough to ask the next question by. The slower relays may know better.
    OfAQuorum,
    Final,
}

#[derive(Debug)]
struct Asked {
    /// Until it has ended.
    search: Option<SearchId>,
    /// The envelopes that it has brought, the newest last, each with its publisher.
    page: BTreeSet<(u64, NostrId, MemberKey)>,
}

#[derive(Debug, Default)]
pub struct Questions {
    asked: BTreeMap<Question, Asked>,
    /// Searches that have ended without the quorum that they needed, and when the next may begin.
    pub failures: usize,
    again_at: Duration,
}

impl Questions {
    pub fn ask(
        &mut self,
        core: &mut Core,
        question: Question,
        search: impl FnOnce(&Core) -> Search,
    ) -> Answer {
        let Some(asked) = self.asked.get_mut(&question) else {
            let needed = if self.failures == 0 { 1 } else { core.net.quorum() };
            if core.net.open().len() >= needed && core.io.due(self.again_at) {
                let search = Some(core.net.search(search(core), &core.io));
                self.asked.insert(question, Asked { search, page: BTreeSet::new() });
            }
            return Answer::Awaited;
        };
        let Some(search) = asked.search else { return Answer::Final };
        let has_quorum =
            core.net.so_far(search).is_some_and(|it| it.meets(Need::Quorum, &core.net));
        if core.net.finished(search).is_none() {
            if has_quorum { Answer::OfAQuorum } else { Answer::Awaited }
        } else if has_quorum || matches!(question, Question::Genesis | Question::Parts(..)) {
            asked.search = None;
            Answer::Final
        } else {
            self.asked.remove(&question);
            (self.failures, self.again_at) = (self.failures + 1, core.io.now + CHECKPOINT_AGAIN);
            core.io.due(self.again_at);
            Answer::Awaited
        }
    }

    /// Gives the question that an envelope answers.
    pub fn note(&mut self, core: &Core, incoming: &Incoming) -> Option<&Question> {
        let (search, envelope) = (core.net.search_of(incoming)?, &incoming.event);
        let (question, asked) = self.asked.iter_mut().find(|(_, it)| it.search == Some(search))?;
        if matches!(question, Question::Manifests(by) if by.contains(&envelope.pubkey))
            && envelope.authenticate().is_ok()
        {
            asked.page.insert((envelope.created_at, envelope.id, envelope.pubkey));
        }
        Some(question)
    }

    /// The publishers of the newest `count` manifests, if there were so many. They may have buried those of the others.
    pub fn on_top(&self, question: &Question, count: usize) -> Option<BTreeSet<MemberKey>> {
        let page = &self.asked.get(question).filter(|asked| asked.page.len() >= count)?.page;
        Some(page.iter().rev().take(count).map(|&(.., publisher)| publisher).collect())
    }

    pub fn is_any_open(&self, core: &Core) -> bool {
        self.asked.values().filter_map(|asked| asked.search).any(|it| core.net.is_running(it))
    }

    pub fn cancel(&mut self, core: &mut Core) {
        let asked = std::mem::take(&mut self.asked).into_values();
        asked.filter_map(|asked| asked.search).for_each(|search| core.net.cancel(search));
    }
}
