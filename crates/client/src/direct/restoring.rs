//! Putting the member's conversations back on a relay that is new to the list, or may have lost them.
//!
//! A relay with feeds names its run, so it is looked into only after a restart or a change of the list. One without is asked once
//! on each connection whether it still has the member's list.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::direct::{Choice, Stance, Voucher};
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey};
use folkmoot_protocol::wire::{Envelope, Received, ShortId};
use tracing::warn;

use super::keeping::Kept;
use super::{choices, notes};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{COPY_PATIENCE, RESTORE_AGAIN, RESTORE_WINDOW};
use crate::log::fold::Fold;
use crate::net::{Copier, Incoming, Purpose, RelayId, Search, SearchId};
use crate::record::Key;
use crate::wake::{Change, Part};
use crate::{Connection, ConversationState, Event};

/// When a relay was last found whole, or made so.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Restored {
    list: Option<EventId>,
    incarnation: Option<[u8; 8]>,
    /// A Unix second.
    at: u64,
}

codec_struct!(Restored { list, incarnation, at });

impl Restored {
    fn now(core: &Core, relay: RelayId) -> Self {
        let incarnation = core.net.incarnation(relay).map(|run| run.0);
        Self { list: core.net.list_edit(), incarnation, at: core.io.unix_s() }
    }

    fn stands(&self, core: &Core, relay: RelayId) -> bool {
        let now = Self::now(core, relay);
        // A relay may have a choice only in the copy that expires, so the list is looked at several times in the span that the relay keeps.
        let age = now.at.saturating_sub(self.at);
        let is_ageing = core.net.expired_at(now.at.saturating_sub(age.saturating_mul(4)), now.at);
        (self.list, self.incarnation) == (now.list, now.incarnation) && !is_ageing.contains(relay)
    }
}

/// What one relay has yet to show.
#[derive(Debug)]
struct Lacking {
    envelopes: BTreeSet<ShortId>,
    choices: BTreeMap<MemberKey, Choice>,
    /// Another device may have given it a block without the unblocking before that.
    liftings: BTreeMap<MemberKey, Choice>,
}

#[derive(Debug)]
enum Gift {
    Envelope(ShortId),
    Note { peer: MemberKey, sent_ms: u64 },
    Choice(Choice),
}

#[derive(Debug)]
enum Stage {
    Resting(Duration),
    Probing(SearchId),
    Loading,
    Listing(Vec<SearchId>, Lacking),
    /// The last goes first.
    Giving(Vec<Gift>),
    Whole,
}

#[derive(Debug)]
struct Audit {
    connection: Connection,
    url: String,
    stage: Stage,
}

#[derive(Debug, Default)]
enum Shelf {
    #[default]
    OnDisk,
    Asked,
    /// The answer that is on its way may lack what has been kept since.
    Outdated,
    Loaded(BTreeMap<ShortId, Kept>),
}

impl Shelf {
    fn forget(&mut self) {
        *self = match self {
            Self::Asked | Self::Outdated => Self::Outdated,
            Self::OnDisk | Self::Loaded(_) => Self::OnDisk,
        };
    }
}

#[derive(Debug, Default)]
pub struct Restoring {
    restored: BTreeMap<String, Restored>,
    audits: BTreeMap<RelayId, Audit>,
    /// For each URL and under the present list, how often it has been listed and when it next may be. A liar always lacks everything.
    tries: BTreeMap<String, (u32, Duration)>,
    list: Option<EventId>,
    shelf: Shelf,
}

impl Restoring {
    pub fn restore(&mut self, url: &str, restored: Restored) {
        self.restored.insert(url.into(), restored);
    }

    /// Has every relay looked into again, for envelopes or choices that have come from elsewhere.
    pub fn begin_again(&mut self, core: &mut Core) {
        std::mem::take(&mut self.restored)
            .into_keys()
            .for_each(|url| core.io.delete(Key::Restored(url)));
        self.abandon(core, |_, _| true);
        self.tries.clear();
        self.shelf.forget();
    }

    pub fn load(&mut self, core: &mut Core, fold: &Fold, records: &[(Vec<u8>, Vec<u8>)]) {
        let read = |(key, value): &(Vec<u8>, Vec<u8>)| {
            let Ok(Key::Kept(id)) = Key::from_bytes(key) else { return None };
            let kept = Kept::from_bytes(value).ok()?;
            fold.conversations.contains(kept.channel).then_some((id, kept))
        };
        self.shelf = match self.shelf {
            Shelf::Asked => Shelf::Loaded(records.iter().filter_map(read).collect()),
            Shelf::Outdated => Shelf::OnDisk,
            Shelf::OnDisk | Shelf::Loaded(_) => return,
        };
        core.io.raise(Change::Progress(Part::Direct));
    }

    /// A few relays that are slow to answer keep no command waiting.
    pub fn is_busy(&self, core: &Core) -> bool {
        let stages = self.audits.values().map(|audit| &audit.stage);
        let active = stages.filter(|stage| !matches!(stage, Stage::Whole | Stage::Resting(_)));
        active.clone().any(|stage| matches!(stage, Stage::Giving(_)))
            || active.count() > core.net.most_liars()
    }

    /// Whether most of the relays on the newest list have all that this device keeps.
    pub fn is_on_a_majority(&self, core: &Core, fold: &Fold) -> bool {
        let audits = core.net.all().iter().filter_map(|relay| self.audits.get(&relay));
        audits.filter(|audit| matches!(audit.stage, Stage::Whole)).count() >= core.net.majority()
            && self.list == fold.relay_list_edit()
    }

    pub fn is_on_all_in_reach(&self, core: &Core) -> bool {
        let is_whole = |audit: &Audit| matches!(audit.stage, Stage::Whole);
        core.net.open().iter().all(|relay| self.audits.get(&relay).is_some_and(is_whole))
    }

    fn lacking(&mut self, relay: RelayId) -> Option<&mut Lacking> {
        match &mut self.audits.get_mut(&relay)?.stage {
            Stage::Listing(_, lacking) => Some(lacking),
            _ => None,
        }
    }

    /// A forged answer only keeps that relay from being given what it lacks.
    pub fn receive(&mut self, core: &Core, Incoming { event, receipt, .. }: &Incoming) {
        let Some(lacking) = self.lacking(receipt.relay) else { return };
        lacking.envelopes.remove(&event.id.short());
        let will_expire = event.write_key().is_some()
            && core.net.expired_at(0, core.io.unix_s()).contains(receipt.relay);
        if let Ok(shown) = Choice::open(&event.content, &core.me)
            && !will_expire
        {
            let lifts = (shown.stance != Stance::Blocked).then_some(&mut lacking.liftings);
            for all in lifts.into_iter().chain([&mut lacking.choices]) {
                if all.get(&shown.peer).is_some_and(|ours| !ours.overrules(&shown)) {
                    all.remove(&shown.peer);
                }
            }
        }
    }

    /// `may_begin` says that the disk has all that we know of.
    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, may_begin: bool) {
        for listed in core.net.take_listed(|purpose| purpose == Purpose::KeptDirect) {
            if let Some(lacking) = self.lacking(listed.relay) {
                listed.ids.iter().for_each(|id| _ = lacking.envelopes.remove(&ShortId(id.0)));
            }
        }
        if std::mem::replace(&mut self.list, core.net.list_edit()) != self.list {
            self.tries.clear();
            self.abandon(core, |_, _| true);
        }
        self.abandon(core, |connection, audit| connection != Some(audit.connection));
        let may_begin = may_begin && fold.is_settled() && self.list == fold.relay_list_edit();
        for relay in core.net.open().iter() {
            let audit = self.audits.remove(&relay);
            let is_ready = may_begin && core.net.has_answered(relay);
            let audit = audit.or_else(|| is_ready.then(|| self.begin(core, relay))?);
            let Some(mut audit) = audit else { continue };
            while let Some(next) = self.advance(core, fold, keys, relay, &mut audit) {
                audit.stage = next;
            }
            self.audits.insert(relay, audit);
        }
        let needs_shelf = |audit: &Audit| {
            matches!(audit.stage, Stage::Loading | Stage::Listing(..) | Stage::Giving(_))
        };
        if !self.audits.values().any(needs_shelf) {
            self.shelf.forget();
        }
    }

    fn abandon(&mut self, core: &mut Core, picks: impl Fn(Option<Connection>, &Audit) -> bool) {
        self.audits.retain(|&relay, audit| {
            let is_over = picks(core.net.connection(relay), audit);
            match &audit.stage {
                _ if !is_over => {}
                Stage::Probing(search) => core.net.cancel(*search),
                Stage::Listing(all, _) => all.iter().for_each(|&search| core.net.cancel(search)),
                Stage::Giving(_) => core.net.withdraw_copies(Copier::Direct, relay),
                Stage::Resting(_) | Stage::Loading | Stage::Whole => {}
            }
            !is_over
        });
    }

    fn begin(&self, core: &mut Core, relay: RelayId) -> Option<Audit> {
        let (connection, url) =
            (core.net.connection(relay)?, core.net.urls_of(relay.into()).pop()?);
        let stage = match self.restored.get(&url).filter(|last| last.stands(core, relay)) {
            Some(&Restored { incarnation: None, at, .. }) => {
                let search = Search::new(Purpose::Presence, vec![Choice::address(&core.me)]);
                let search = search.until(Some(at)).sample(1).on(relay.into());
                Stage::Probing(core.net.search(search, &core.io))
            }
            Some(_) => Stage::Whole,
            None => self.again(&url),
        };
        Some(Audit { connection, url, stage })
    }

    fn again(&self, url: &str) -> Stage {
        Stage::Resting(self.tries.get(url).map_or(Duration::ZERO, |&(_, next)| next))
    }

    /// Gives the next stage, if this one is over.
    fn advance(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        relay: RelayId,
        audit: &mut Audit,
    ) -> Option<Stage> {
        let again = self.again(&audit.url);
        Some(match &mut audit.stage {
            Stage::Whole if self.restored.get(&audit.url)?.stands(core, relay) => return None,
            Stage::Whole => again,
            Stage::Resting(until) => core.io.due(*until).then_some(Stage::Loading)?,
            Stage::Probing(search) => match core.net.finished(*search)?.holders.contains(relay) {
                true => Stage::Whole,
                false => again,
            },
            Stage::Loading => self.list(core, fold, relay, &audit.url)?,
            Stage::Listing(searches, lacking) => {
                while let Some(&search) = searches.last() {
                    if !core.net.finished(search)?.is_from(relay) {
                        searches.iter().for_each(|&search| core.net.cancel(search));
                        return Some(again);
                    }
                    searches.pop();
                }
                Stage::Giving(self.gifts(fold, lacking))
            }
            Stage::Giving(gifts) => {
                while core.net.copies(Copier::Direct, relay) < RESTORE_WINDOW
                    && let Some(gift) = gifts.pop()
                {
                    if let Some(envelope) = self.wrap(core, fold, keys, gift) {
                        core.net.post_copy(Copier::Direct, envelope, relay, &core.io);
                    }
                }
                if let Some(since) = core.net.copies_stalled_since(Copier::Direct, relay) {
                    core.io.due(since + COPY_PATIENCE).then_some(())?;
                    core.net.withdraw_copies(Copier::Direct, relay);
                    return Some(again);
                }
                if core.net.take_has_rejected(Copier::Direct, relay) {
                    return Some(again);
                }
                let restored = Restored::now(core, relay);
                core.io.put(Key::Restored(audit.url.clone()), &restored);
                self.restored.insert(audit.url.clone(), restored);
                Stage::Whole
            }
        })
    }

    fn list(&mut self, core: &mut Core, fold: &Fold, relay: RelayId, url: &str) -> Option<Stage> {
        if matches!(self.shelf, Shelf::OnDisk) {
            self.shelf = Shelf::Asked;
            core.io.emit(Event::WantsKept);
        }
        let Shelf::Loaded(kept) = &self.shelf else { return None };
        let (tries, next) = self.tries.entry(url.into()).or_default();
        (*next, *tries) = (core.io.now + core.io.backoff(RESTORE_AGAIN, *tries), *tries + 1);
        let channels = BTreeSet::from_iter(kept.values().map(|kept| kept.channel));
        let entries = channels.iter().filter_map(|&id| fold.conversations.get(id));
        let addresses = entries.flat_map(|entry| [entry.address, Voucher::address(&entry.pair)]);
        let searches = [
            Search::new(Purpose::KeptDirect, addresses.collect()),
            Search::new(Purpose::KeptChoices, vec![Choice::address(&core.me)]),
        ];
        let searches = searches.map(|search| core.net.search(search.on(relay.into()), &core.io));
        let choices = choices::all(fold).chain(fold.conversations.carried);
        let choices = choices.map(|choice| (choice.peer, choice)).collect();
        let liftings = fold.conversations.iter().filter_map(|entry| entry.lifting());
        let liftings = liftings.map(|lifting| (lifting.peer, lifting)).collect();
        Some(Stage::Listing(
            searches.into(),
            Lacking { envelopes: kept.keys().copied().collect(), choices, liftings },
        ))
    }

    fn kept(&self, id: &ShortId) -> Option<&Kept> {
        if let Shelf::Loaded(kept) = &self.shelf { kept.get(id) } else { None }
    }

    /// The list goes last, since a relay that has it passes for whole.
    fn gifts(&self, fold: &Fold, lacking: &Lacking) -> Vec<Gift> {
        let mut oldest = BTreeMap::<ChannelId, u64>::new();
        for &Kept { channel, date, .. } in lacking.envelopes.iter().filter_map(|id| self.kept(id)) {
            oldest.entry(channel).and_modify(|other| *other = date.min(*other)).or_insert(date);
        }
        // If the last word is ours, the other may have read this relay already, or may not know of the conversation at all.
        let notes = oldest.into_iter().filter_map(|(channel, date)| {
            let entry = fold.conversations.get(channel)?;
            let is_unanswered = entry.activity.written_ms > entry.activity.heard_ms
                && entry.state() == ConversationState::Open;
            let sent_ms = date.saturating_mul(1000).max(entry.activity.heard_ms);
            is_unanswered.then(|| Gift::Note { peer: entry.pair.peer(), sent_ms })
        });
        let choices = lacking.choices.values().flat_map(|&choice| {
            let entry = fold.conversations.with(choice.peer);
            let earlier = entry.into_iter().flat_map(|it| it.before_block.iter().copied());
            [choice].into_iter().chain(earlier).map(Gift::Choice)
        });
        let liftings =
            lacking.liftings.values().filter(|it| !lacking.choices.contains_key(&it.peer));
        let choices = choices.chain(liftings.copied().map(Gift::Choice));
        choices.chain(notes).chain(lacking.envelopes.iter().copied().map(Gift::Envelope)).collect()
    }

    fn wrap(&self, core: &mut Core, fold: &Fold, keys: &Keys, gift: Gift) -> Option<Envelope> {
        match gift {
            Gift::Envelope(id) => {
                let envelope =
                    Received::parse(&self.kept(&id)?.json).and_then(|it| it.authenticate());
                envelope.inspect_err(|error| warn!(%error, "a kept envelope is damaged")).ok()
            }
            Gift::Note { peer, sent_ms } => notes::seal(core, fold, keys, peer, sent_ms),
            Gift::Choice(choice) => choices::seal(core, [None], choice).into_iter().next(),
        }
    }
}
