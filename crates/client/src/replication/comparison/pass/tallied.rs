//! What tallies add to a pass. Whatever a tally that it copies names is copied too, by its id, whether or not we can open it.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_feeds::ShortId;
use folkmoot_protocol::ids::{ChannelId, MemberKey};
use folkmoot_protocol::tally::Tally;
use folkmoot_protocol::wire::{Received, Tag};

use super::{Context, Pass, Stage};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::custody;
use crate::log::fold::Fold;
use crate::net::{Copier, RelayId, RelaySet, Search, SearchId};
use crate::replication::comparison::{Job, LateFind, Reach};
use crate::replication::refill_chat;

#[derive(Debug, Default)]
pub struct Tallied {
    /// What the copied tallies name, and the targets that may lack it. A tally is dated after its ids, so the pages come to it first.
    owed: BTreeMap<ShortId, (ChannelId, RelaySet)>,
    /// What the present page has shown that all the targets have.
    settled: Vec<ShortId>,
    /// Those that are being fetched, and those that have come.
    asked: BTreeMap<ShortId, RelaySet>,
    fetched: Vec<Received>,
}

impl Tallied {
    /// Someone who has been removed, and was never staff, could have us copy any amount of junk.
    /// What is dated before `since` is no business of this comparison.
    pub fn note(
        &mut self,
        fold: &Fold,
        (signer, tally): (MemberKey, Tally),
        since: u64,
        targets: RelaySet,
    ) {
        let authority = &fold.authority;
        if authority.is_member(tally.channel.scope(), signer) || !authority.terms(signer).is_empty()
        {
            let room = COMPARISON_PAGE_IDS.saturating_sub(self.owed.len());
            for &(_, id) in tally.ids.iter().filter(|&&(date, _)| date >= since).take(room) {
                let (_, lacking) = self.owed.entry(id.into()).or_insert((tally.channel, targets));
                *lacking = *lacking | targets;
            }
        }
    }

    pub fn settle(&mut self, id: ShortId) {
        self.settled.push(id);
    }

    pub fn end_page(&mut self) {
        self.settled.drain(..).for_each(|id| _ = self.owed.remove(&id));
    }

    pub fn receive(&mut self, event: Received) {
        if self.asked.contains_key(&event.id.short().into()) {
            self.fetched.push(event);
        }
    }
}

impl Pass {
    /// Fetches the next of what is owed, or else finishes.
    pub(super) fn fetch_tallied(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        job: &Job,
    ) -> Stage {
        let givers = self.share.sources & core.net.with_feeds();
        if givers.is_empty() || self.tallied.owed.is_empty() || job.terms.reach != Reach::Whole {
            return self.resume_unattested(core, fold);
        }
        let next = Vec::from_iter(
            std::iter::from_fn(|| self.tallied.owed.pop_first()).take(COMPARISON_PAGE),
        );
        let channels = BTreeSet::from_iter(next.iter().map(|(_, (channel, _))| *channel));
        let spans = job.terms.subject.spans(fold, keys);
        let spans = spans.iter().filter(|span| span.last_s >= job.terms.since);
        let addresses =
            spans.flat_map(|span| channels.iter().map(|&it| Tag::channel(&span.secret, it)));
        self.tallied.asked = next.into_iter().map(|(id, (_, lacking))| (id, lacking)).collect();
        let ids = self.tallied.asked.keys().map(|&id| (id, givers)).collect();
        let search = Search::new(self.purpose(), addresses.collect()).since(job.terms.since);
        Stage::FetchingTallied(self.start(core, search.of_listed(ids)))
    }

    /// No source is blamed for what it does not serve, since a tally can name anything.
    pub(super) fn copy_tallied(
        &mut self,
        context: &mut Context<'_>,
        search: SearchId,
    ) -> Option<Stage> {
        let Context { core, fold, keys, job, .. } = context;
        let has_room = |target| core.net.copies(Copier::Comparison, target) < REFILL_WINDOW;
        self.share.targets.iter().all(has_room).then(|| self.finished(core, search))??;
        for event in std::mem::take(&mut self.tallied.fetched) {
            if let Some(lacking) = self.tallied.asked.remove(&event.id.short().into())
                && let Ok(envelope) = event.authenticate()
            {
                refill_chat::post(core, &envelope, lacking & self.share.targets);
            }
        }
        Some(self.fetch_tallied(core, fold, keys, job))
    }

    /// For an envelope of `channel` that is to be copied.
    pub(super) fn late_find(
        &self,
        (core, fold, keys): (&Core, &Fold, &Keys),
        channel: ChannelId,
        holders: RelaySet,
        event: &Received,
    ) -> Option<LateFind> {
        let date = event.created_at;
        let should_have_it = |&relay: &RelayId| {
            core.net.listed_at(relay).is_some_and(|listed_s| listed_s <= date)
                && custody::answers_from(core, fold, relay) <= date
        };
        let lacking = (self.relays() & core.net.all()) - holders - core.net.emptied();
        let is_late = date.saturating_add(RESUME_SLACK_S) < core.io.unix_s()
            && lacking.len() >= core.net.majority()
            && lacking.iter().filter(should_have_it).count() >= core.net.majority()
            && refill_chat::is_message(core, fold, keys, event);
        let (envelope, holders) =
            (is_late.then(|| event.authenticate().ok())??, holders & core.net.all());
        Some(LateFind { channel, envelope, holders })
    }
}
