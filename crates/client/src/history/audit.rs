//! Getting the verdict on one read of one channel: fetching the tallies of its dates, and looking for the ids that they name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use folkmoot_feeds::WriteKey;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::{ChannelId, MemberKey, Scope};
use folkmoot_protocol::tally::{Source, Tally, TallyKey};
use folkmoot_protocol::wire::{ShortId, Tag};

use crate::core::Core;
use crate::keys::tally_keys::TallyKeys;
use crate::keys::{Keys, missing_keys, write_keys};
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::{custody, rules};
use crate::net::{Incoming, Patience, Purpose, RelaySet, Search, SearchId};
use crate::verdict::{self, Checked, Evidence, State, Verdict};
use crate::wake::{Change, Part};
use crate::{Cause, Gap, Gaps, LaterStore};

/// How a tallied id counts as found.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Proof {
    /// The read is of all the channel's envelopes, so it must bring each.
    Envelope,
    /// It is of some, or from some relays, so a relay need only name each. That is worth asking only if there is a doubt.
    Name,
}

#[derive(Debug)]
enum Stage {
    /// The read has yet to end.
    Beside,
    /// Some relays have yet to show whether they have kept their data.
    Judging,
    Tallies,
    Ids(SearchId),
}

#[derive(Debug, Clone, Copy)]
struct Asked {
    since: u64,
    until: Option<u64>,
    relays: RelaySet,
}

#[derive(Debug)]
pub struct Audit {
    channel: ChannelId,
    proof: Proof,
    stage: Stage,
    keys: Option<TallyKeys>,
    /// The search that goes back through the tallies, and those for the ones that end after the read does.
    newest: Option<SearchId>,
    later: Vec<SearchId>,
    asked: Option<Asked>,
    /// They name the write keys, which keeps strangers out and costs more than a few tallies.
    is_narrow: bool,
    tallies: BTreeMap<ShortId, (MemberKey, Tally)>,
    junk_bytes: usize,
    found: BTreeSet<ShortId>,
    /// When the read ended.
    began: Duration,
    patience: Patience,
    /// It has gone on without some search.
    is_cut_short: bool,
}

/// What a read has covered.
#[derive(Debug, Clone)]
pub struct Covered<'a> {
    pub seconds: RangeInclusive<u64>,
    /// The channel's addresses.
    pub tags: &'a [Tag],
    /// The relays, listed or former, that have answered it in full.
    pub answered: RelaySet,
}

impl Audit {
    pub fn new(channel: ChannelId, proof: Proof) -> Self {
        Self {
            channel,
            proof,
            stage: Stage::Beside,
            keys: None,
            newest: None,
            later: Vec::new(),
            asked: None,
            is_narrow: false,
            tallies: BTreeMap::new(),
            junk_bytes: 0,
            found: BTreeSet::new(),
            began: Duration::ZERO,
            patience: Patience::default(),
            is_cut_short: false,
        }
    }

    /// Asks for the newest tallies of a read that goes back from `until`, so that they come while it does.
    pub fn begin(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        until: Option<u64>,
        expects_junk: bool,
    ) {
        self.is_narrow = expects_junk;
        if self.proof == Proof::Envelope {
            self.ask(core, fold, keys, Asked { since: 0, until, relays: RelaySet::ALL });
        }
    }

    /// Keeps a stranger's junk out once some has come, and gives up on anyone else's.
    pub fn watch(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        let Some(asked) = self.asked else { return };
        if !self.is_narrow && self.junk_bytes > JUNK_NOTICED {
            (self.is_narrow, self.junk_bytes) = (true, 0);
            self.ask(core, fold, keys, asked);
        } else if self.junk_bytes > TALLY_JUNK {
            self.stop_asking(core);
        }
    }

    fn ask(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, asked: Asked) {
        self.stop_asking(core);
        if fold.conversations.contains(self.channel) {
            return;
        }
        let (channel, now) = (self.channel, core.io.unix_s());
        (self.keys, self.asked) = (Some(TallyKeys::of(fold, keys, channel.scope())), Some(asked));
        self.newest = Some(self.page(core, fold, keys, asked, TALLIES_FIRST));
        let Some(until) = asked.until.filter(|&until| until < now) else { return };
        let mut by_end = BTreeMap::<_, Vec<_>>::new();
        for (tag, end) in self.keys().flat_map(|key| key.addresses_until(channel, until)) {
            by_end.entry(Some(end).filter(|&end| end < now)).or_default().push(tag);
        }
        for (end, tags) in by_end {
            let later = Asked { since: until.saturating_add(1), until: end, ..asked };
            let search = self.search(core, fold, keys, tags, later).sample(TALLIES_PAGE as u32);
            self.later.push(core.net.search(search, &core.io));
        }
    }

    fn keys(&self) -> impl Iterator<Item = &TallyKey> {
        self.keys.iter().flat_map(TallyKeys::all)
    }

    fn page(
        &self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        asked: Asked,
        count: usize,
    ) -> SearchId {
        let tags = self.keys().map(|key| key.address(self.channel)).collect();
        core.net.search(self.search(core, fold, keys, tags, asked).page(count), &core.io)
    }

    fn search(
        &self,
        core: &Core,
        fold: &Fold,
        keys: &Keys,
        tags: Vec<Tag>,
        asked: Asked,
    ) -> Search {
        let all = || write_keys::with_unplaced(core, fold, keys, self.channel.scope());
        let named = self.is_narrow.then(all).into_iter().flatten();
        let search = Search::new(Purpose::Tallies, tags).on(asked.relays);
        search
            .under(named.map(|key| (key, WriteKey::Open)).collect())
            .since(asked.since)
            .until(asked.until)
    }

    fn stop_asking(&mut self, core: &mut Core) {
        self.later.drain(..).chain(self.newest.take()).for_each(|search| core.net.cancel(search));
        self.asked = None;
    }

    fn searches(&self) -> impl Iterator<Item = SearchId> {
        self.later.iter().copied().chain(self.newest)
    }

    pub fn cancel(&mut self, core: &mut Core) {
        self.stop_asking(core);
        self.take_names(core);
        if let Stage::Ids(search) = std::mem::replace(&mut self.stage, Stage::Beside) {
            core.net.cancel(search);
        }
    }

    /// For any envelope of the read, and any that one of these searches may have brought.
    pub fn receive(&mut self, core: &mut Core, fold: &Fold, incoming: &Incoming) {
        let (event, id) = (&incoming.event, incoming.event.id.short());
        if incoming.purpose != Purpose::Tallies {
            self.found.insert(id);
        } else if self.searches().any(|search| core.net.is_from(search, incoming)) {
            let opened = self.keys.as_ref().and_then(|keys| keys.open(fold, event));
            let opened = opened.filter(|(_, tally)| tally.channel == self.channel);
            // Someone who has been purged can still sign any number.
            if opened.as_ref().is_none_or(|(signer, _)| rules::is_purged(&fold.authority, *signer))
            {
                self.junk_bytes += event.size();
                core.io.raise(Change::Progress(Part::History));
            }
            self.tallies.extend(opened.map(|opened| (id, opened)));
        }
    }

    fn take_names(&mut self, core: &mut Core) {
        let Stage::Ids(search) = self.stage else { return };
        let ids = core.net.take_listed_by(search).into_iter().flat_map(|listed| listed.ids);
        self.found.extend(ids.map(|id| ShortId(id.0)));
    }

    /// Call it once the read has ended, and until it gives the verdict.
    pub fn poll(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        covered: &Covered<'_>,
    ) -> Option<Verdict> {
        let Covered { seconds, answered, .. } = covered;
        let mut evidence = evidence(core, fold, keys, self.channel, *answered);
        let relays = *answered & core.net.reachable();
        if matches!(self.stage, Stage::Beside) {
            (self.stage, self.began) = (Stage::Judging, core.io.now);
        }
        if matches!(self.stage, Stage::Judging) {
            if hangs_on_stores(core, &evidence, seconds) && !core.io.due(self.began + STORES_WAIT) {
                return None;
            }
            if self.keys.is_none() && !verdict::judge(&evidence, seconds).is_whole() {
                let until = Some(*seconds.end());
                self.ask(core, fold, keys, Asked { since: *seconds.start(), until, relays });
            }
            self.searches().for_each(|search| core.net.keep_to(search, relays));
            self.stage = Stage::Tallies;
        }
        // Liars can keep any search alive, so it is the less worth waiting for the less it can change.
        let is_whole = verdict::judge(&evidence, seconds).is_whole();
        let (wait, longest) = match is_whole {
            true => (STRAGGLER_WAIT + TALLY_ROUND_TRIPS * core.net.round_trip(), TALLIES_WAIT),
            false => (TALLIES_WAIT, TALLIES_PATIENCE),
        };
        self.take_names(core);
        if matches!(self.stage, Stage::Tallies) {
            self.watch(core, fold, keys);
            self.turn_page(core, fold, keys, *seconds.start(), relays);
            self.later.retain(|&search| core.net.finished(search).is_none());
            if self.searches().next().is_some() && !self.has_waited(core, wait, longest) {
                return None;
            }
            self.stop_asking(core);
            self.look_for_ids(core, covered, evidence.since, relays);
            (self.began, self.patience) = (core.io.now, Patience::default());
        }
        let since = evidence.since;
        if let Stage::Ids(search) = self.stage
            && self.missing(seconds, since).next().is_some()
            && core.net.is_running(search)
            && !self.has_waited(core, TALLIES_WAIT, TALLIES_PATIENCE)
        {
            return None;
        }
        self.cancel(core);
        evidence.tallies = self.checked((core, fold, keys), &evidence, seconds);
        let mut verdict = verdict::judge(&evidence, seconds);
        // Nothing asks again for what is lost, and the tallies that we did not wait for may show that it is not.
        if let Verdict::Short(gaps) = &mut verdict
            && self.is_cut_short
        {
            let lost = gaps.iter().filter(|gap| matches!(gap.cause, Cause::Lost { .. }));
            gaps.extend(Vec::from_iter(lost.map(|gap| Gap { cause: Cause::Skipped, ..*gap })));
        }
        Some(verdict)
    }

    fn has_waited(&mut self, core: &mut Core, wait: Duration, longest: Duration) -> bool {
        let finds = self.tallies.len() + self.found.len();
        let has_waited = self.patience.is_stalled(&mut core.io, finds, 1, wait)
            || core.io.due(self.began + longest);
        self.is_cut_short |= has_waited;
        has_waited
    }

    /// Goes on with the tallies back to the Unix second `since`.
    fn turn_page(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        since: u64,
        relays: RelaySet,
    ) {
        let Some(found) = self.newest.and_then(|search| core.net.finished(search)) else { return };
        let asked = Asked { since, until: found.next, relays };
        self.newest =
            (found.next >= Some(since)).then(|| self.page(core, fold, keys, asked, TALLIES_PAGE));
    }

    fn missing_of(
        &self,
        tally: &Tally,
        seconds: &RangeInclusive<u64>,
        since: u64,
    ) -> Vec<(u64, ShortId)> {
        let wanted = tally.ids.iter().filter(|(date, _)| seconds.contains(date) && *date >= since);
        wanted.filter(|(_, id)| !self.found.contains(id)).copied().collect()
    }

    fn missing(
        &self,
        seconds: &RangeInclusive<u64>,
        since: u64,
    ) -> impl Iterator<Item = (u64, ShortId)> {
        self.tallies.values().flat_map(move |(_, tally)| self.missing_of(tally, seconds, since))
    }

    /// A page may have passed them over for junk, or they may have been copied since.
    fn look_for_ids(
        &mut self,
        core: &mut Core,
        covered: &Covered<'_>,
        since: u64,
        relays: RelaySet,
    ) {
        let missing = BTreeSet::from_iter(self.missing(&covered.seconds, since));
        let (Some(&(first, _)), Some(&(last, _))) = (missing.first(), missing.last()) else {
            return;
        };
        let tags = covered.tags.to_vec();
        let search = match self.proof {
            Proof::Envelope => Search::new(Purpose::History, tags)
                .of(missing.into_iter().map(|(_, id)| id.into()).collect())
                .on(relays & core.net.with_feeds()),
            Proof::Name => {
                Search::new(Purpose::Tallied, tags).since(first).until(Some(last)).on(relays)
            }
        };
        self.stage = Stage::Ids(core.net.search(search, &core.io));
    }

    fn checked(
        &self,
        (core, fold, keys): (&Core, &Fold, &Keys),
        evidence: &Evidence,
        seconds: &RangeInclusive<u64>,
    ) -> Vec<Checked> {
        let authority = &*fold.authority;
        let [own, after_loss] = [Source::of, Source::after_loss].map(|source| {
            BTreeMap::from_iter(evidence.relays.keys().map(|url| (source(url), url)))
        });
        let check = |&(signer, ref tally): &(MemberKey, Tally)| {
            let [read, read_after_loss] = [&own, &after_loss].map(|urls| {
                let read = tally.read.iter();
                Vec::from_iter(
                    read.filter_map(|it| Some(((*urls.get(&it.source)?).clone(), it.seconds()))),
                )
            });
            let missing = self.missing_of(tally, seconds, evidence.since);
            let missing = Vec::from_iter(missing.into_iter().map(|(date, _)| date));
            // The older ones may have expired, though the relays now keep more.
            let kept_from = tally.kept_s.map_or(0, |it| core.io.unix_s().saturating_sub(it));
            let kept = Vec::from_iter(missing.iter().copied().filter(|&date| date >= kept_from));
            // They may be at an address that was never ours to know. If it is, the page says that it lacks a key.
            let may_be_elsewhere = |dates| {
                !missing_keys::unlocated(fold, keys, self.channel.scope(), &dates).is_empty()
            };
            let dates = kept.first().zip(kept.last()).map(|(&first, &last)| first..=last);
            let shows_loss = dates.filter(|dates| {
                has_been_staff(authority, signer) && !may_be_elsewhere(dates.clone())
            });
            Checked { signer, shows_loss, read, read_after_loss, missing }
        };
        // A purged member may have left posts out, so her word neither accounts for a relay nor raises an alarm.
        let believed = self.tallies.values().filter(|it| !rules::is_purged(authority, it.0));
        believed.map(check).collect()
    }
}

fn has_been_staff(authority: &Authority, key: MemberKey) -> bool {
    authority.has_served(key)
}

fn evidence(
    core: &Core,
    fold: &Fold,
    keys: &Keys,
    channel: ChannelId,
    answered: RelaySet,
) -> Evidence {
    // What came before the first address that we know was never ours to read.
    let addresses = match fold.conversations.contains(channel) {
        true => Vec::new(),
        false => keys.keyring.addresses(&fold.authority, channel.scope()),
    };
    let first_epochs = Vec::from_iter(addresses.into_iter().map(|(epoch, _)| epoch));
    custody::of_channel(core, fold, channel, &first_epochs, answered)
}

/// Whether the verdict turns on relays that are about to show whether they have their data.
fn hangs_on_stores(core: &Core, evidence: &Evidence, seconds: &RangeInclusive<u64>) -> bool {
    let open = (core.net.unjudged() & core.net.open()) | core.net.awaiting_vouchers();
    let awaits_relays = |state| {
        let mut evidence = evidence.clone();
        for url in core.net.urls_of(open) {
            let relay = evidence.relays.get_mut(&url).filter(|it| it.state != State::Silent);
            if let Some(relay) = relay {
                // One that turns out to be empty has lost all up to now.
                let is_empty = state == State::Emptied && relay.state != State::Emptied;
                (relay.state, relay.began) =
                    (state, if is_empty { core.io.unix_s() } else { relay.began });
            }
        }
        verdict::judge(&evidence, seconds).awaits_relays()
    };
    !open.is_empty() && awaits_relays(State::Emptied) != awaits_relays(State::Answered)
}

/// See [`crate::Client::review_gaps`].
pub fn review(core: &Core, fold: &Fold, gaps: Gaps) -> Gaps {
    let known = (core.net.all() & core.net.open()) - core.net.unjudged();
    let has_gone = |LaterStore { url, since }: &LaterStore| {
        let relays = core.net.named(std::slice::from_ref(url)) & known;
        relays.iter().any(|relay| core.net.store_began(relay).unwrap_or(0) != *since)
    };
    let reviewed = gaps.into_iter().map(|gap| {
        if gap.cause == Cause::Unverified && !fold.authority.is_provisional() {
            return Gap { cause: Cause::Unfetched, ..gap };
        }
        let Cause::Replaced { stores } = &gap.cause else { return gap };
        let relays =
            Vec::from_iter(stores.iter().filter(|it| has_gone(it)).map(|it| it.url.clone()));
        let cause = match relays.len() {
            0 => return gap,
            gone if gone < core.saved_acks() => Cause::Unread { relays, could_save: false },
            _ => Cause::Unfetched,
        };
        Gap { cause, ..gap }
    });

    verdict::excuse(
        &custody::evidence(core, fold, Scope::Community, core.net.open()),
        reviewed.collect(),
    )
}
