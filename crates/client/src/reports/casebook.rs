//! The entries that a device has, and what they come to by the log: cases, notes and the member's own appeal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec::{Codec, DecodeError, Reader};
use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::limits::MAX_PAYLOAD_BYTES;
use folkmoot_protocol::report::{CaseId, Entry, EntryId, Kind, Ruling};

use crate::core::Core;
use crate::io::Map;
use crate::limits::{
    FILED_BY_STAFF_BYTES, FILED_BYTES, FILED_LEAST_BYTES, FILED_SLACK_S, NEW_REPORTER_S,
};
use crate::record::Key;
use crate::{Folder, Gap};

/// An entry whose signatures have been checked.
#[derive(Debug, PartialEq, Eq)]
pub struct Filed {
    pub entry: Entry,
    pub id: EntryId,
    /// The Unix second of its envelope.
    date: u64,
    case: Option<(CaseId, MemberKey)>,
    /// A hash of all of it, and about how much room it takes.
    name: [u8; 16],
    size: usize,
}

impl Codec for Filed {
    fn encode(&self, out: &mut Vec<u8>) {
        self.entry.encode(out);
        self.date.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        input.read().map(|(entry, date)| Self::new(entry, date))
    }
}

impl Filed {
    pub(super) fn new(entry: Entry, date: u64) -> Self {
        let bytes = entry.to_bytes();
        let name = crypto::hash("folkmoot/1/filed", &[&bytes]);
        let (id, case, size) = (entry.id(), entry.case(), bytes.len().max(FILED_LEAST_BYTES));
        Self { entry, id, date, case, name, size }
    }

    /// When it was written. Nobody has the last word for good by a date in the future.
    pub fn at_ms(&self) -> u64 {
        self.entry.at_ms.min(self.date.saturating_add(FILED_SLACK_S).saturating_mul(1000))
    }

    pub fn ruling(&self) -> Option<Ruling> {
        if let Kind::Decision { ruling, .. } = self.entry.kind { Some(ruling) } else { None }
    }

    fn order(&self) -> (u64, EntryId) {
        (self.at_ms(), self.id)
    }

    /// Whether it is dated no later than this Unix second of the log, as far as clocks agree.
    fn precedes(&self, at: u64) -> bool {
        self.date <= at.saturating_add(FILED_SLACK_S)
    }

    /// Whether its author is staff, or was at its date and has not been banned.
    fn is_by_staff(&self, authority: &Authority) -> bool {
        let author = self.entry.author;
        let covers = |(grant, endings): (&ControlEvent, Vec<EventId>)| {
            let mut ended = endings.iter().filter_map(|&ending| authority.event(ending));
            !matches!(grant.action(), Action::Grant { permissions, .. } if permissions.is_empty())
                && ended.all(|ending| self.precedes(ending.at()))
        };
        authority.has_powers(author)
            || !authority.is_banned(author) && authority.grants(author).any(covers)
    }

    /// Whether a report is by someone who was a member at its date, or an appeal is against a ban of its author.
    fn counts(&self, authority: &Authority) -> bool {
        let author = self.entry.author;
        match self.entry.kind {
            Kind::Appeal { ban } => {
                let is_ban =
                    |event: &Arc<ControlEvent>| event.id() == ban && event.action().is_ban();
                authority.removals(Scope::Community, author).iter().any(|it| is_ban(it.event))
            }
            _ if authority.is_member(Scope::Community, author) => true,
            _ => (authority.removals(Scope::Community, author).iter())
                .any(|removal| self.precedes(removal.event.at())),
        }
    }
}

/// All the reports of one post, or the appeal against one ban.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Case {
    pub id: CaseId,
    pub about: MemberKey,
    /// Both the oldest first. There is at least one entry.
    pub entries: Vec<Arc<Filed>>,
    pub decisions: Vec<Arc<Filed>>,
    pub is_waiting: bool,
}

impl Case {
    pub fn appealed_ban(&self) -> Option<EventId> {
        if let Kind::Appeal { ban } = self.entries[0].entry.kind { Some(ban) } else { None }
    }

    pub fn is_appeal(&self) -> bool {
        self.appealed_ban().is_some()
    }

    /// The Unix millisecond at which anything was last filed in it.
    pub fn last_ms(&self) -> u64 {
        self.entries.iter().chain(&self.decisions).map(|it| it.at_ms()).max().unwrap_or(0)
    }
}

/// The ban that keeps a member out, and her appeal if she has made one since she was last let in.
#[derive(Debug, Clone)]
pub struct OwnAppeal {
    pub ban: Arc<ControlEvent>,
    pub case: Option<Case>,
}

/// It is cheap to clone.
#[derive(Debug, Clone, Default)]
pub struct Casebook {
    entries: Arc<BTreeMap<[u8; 16], Arc<Filed>>>,
    /// The bytes of each author's entries.
    held: Arc<Map<MemberKey, usize>>,
    flooders: BTreeSet<MemberKey>,
    gaps: BTreeMap<Folder, Vec<Gap>>,
    /// The Unix second back to which the cases have been read, if they have.
    pub since: Option<u64>,
    pub(super) has_changed: bool,
}

/// Whether `me` is shown what is filed about an account.
pub fn may_know_of(authority: &Authority, me: MemberKey, about: MemberKey) -> bool {
    authority.has_powers(me)
        && (!authority.has_powers(about) || authority.rank(me) > authority.rank(about))
}

pub fn has_served(authority: &Authority, key: MemberKey) -> bool {
    authority.has_powers(key) || authority.grants(key).next().is_some()
}

/// The bytes of an author's entries that a device holds.
pub fn allowance(authority: &Authority, author: MemberKey) -> usize {
    if has_served(authority, author) { FILED_BY_STAFF_BYTES } else { FILED_BYTES }
}

/// Of those that keep an account out.
pub fn first_ban(authority: &Authority, key: MemberKey) -> Option<&Arc<ControlEvent>> {
    authority.unlifted_bans(key).min_by_key(|ban| (authority.offset(ban.id()), ban.id()))
}

pub fn may_strike(authority: &Authority, key: MemberKey, author: MemberKey) -> bool {
    key == author || may_know_of(authority, key, author)
}

impl Folder {
    /// Whether `me` is shown it.
    pub fn is_for(self, authority: &Authority, me: MemberKey) -> bool {
        match self {
            Self::Cases => authority.has_powers(me),
            Self::Notes(about) => may_know_of(authority, me, about),
            Self::OwnAppeal => true,
        }
    }
}

impl Casebook {
    /// How many entries it has.
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    /// What the last reading of a folder may have missed. `None` if there has been none in this run.
    pub fn gaps(&self, folder: Folder) -> Option<&[Gap]> {
        self.gaps.get(&folder).map(Vec::as_slice)
    }

    /// Those who have filed so much, or such junk, that the rest of theirs was not read.
    pub fn flooders(&self, authority: &Authority) -> BTreeSet<MemberKey> {
        let is_full = |&(&author, &bytes): &(&MemberKey, &usize)| {
            bytes + MAX_PAYLOAD_BYTES > allowance(authority, author)
        };
        self.held
            .iter()
            .filter(is_full)
            .map(|(key, _)| key)
            .chain(&self.flooders)
            .copied()
            .collect()
    }

    /// Those that `me` is shown. The waiting ones come first, in the order in which to deal with them, and then the rest, the newest first.
    pub fn cases(&self, authority: &Authority, me: MemberKey) -> Vec<Case> {
        let mut cases = self.all_cases(authority);
        cases.retain(|case| may_know_of(authority, me, case.about));
        let (waiting, mut closed): (Vec<_>, Vec<_>) =
            cases.into_iter().partition(|it| it.is_waiting);
        closed.sort_by_cached_key(|case| (std::cmp::Reverse(case.last_ms()), case.id));
        [in_turns(authority, waiting), closed].concat()
    }

    /// The oldest first.
    pub fn notes(&self, authority: &Authority, me: MemberKey, about: MemberKey) -> Vec<Arc<Filed>> {
        let (mut notes, mut strikes) = (BTreeMap::new(), Vec::new());
        for filed in self.entries.values().filter(|_| may_know_of(authority, me, about)) {
            match filed.entry.kind {
                Kind::Note { about: of } if of == about && filed.is_by_staff(authority) => {
                    notes.insert(filed.id, filed.clone());
                }
                Kind::Strike { about: of, note } if of == about && filed.is_by_staff(authority) => {
                    strikes.push((filed.entry.author, note));
                }
                _ => {}
            }
        }
        notes.retain(|id, note| {
            let author = note.entry.author;
            !strikes.iter().any(|(by, struck)| struck == id && may_strike(authority, *by, author))
        });
        let mut notes = Vec::from_iter(notes.into_values());
        notes.sort_by_key(|note| note.order());
        notes
    }

    /// `None` unless `me` is banned.
    pub fn own_appeal(&self, authority: &Authority, me: MemberKey) -> Option<OwnAppeal> {
        let (ban, bans) =
            (first_ban(authority, me)?.clone(), Vec::from_iter(authority.unlifted_bans(me)));
        let is_ours = |case: &Case| {
            case.about == me && bans.iter().any(|ban| Some(ban.id()) == case.appealed_ban())
        };
        Some(OwnAppeal { ban, case: self.all_cases(authority).into_iter().find(is_ours) })
    }

    fn all_cases(&self, authority: &Authority) -> Vec<Case> {
        let mut decisions = Map::<EntryId, Vec<&Arc<Filed>>>::default();
        let mut entries = BTreeMap::<_, Vec<Arc<Filed>>>::new();
        for filed in self.entries.values() {
            match (&filed.entry.kind, filed.case) {
                (Kind::Decision { on, .. }, _) if filed.is_by_staff(authority) => {
                    on.iter().for_each(|&id| decisions.entry(id).or_default().push(filed))
                }
                (_, Some(case)) if filed.counts(authority) => {
                    entries.entry(case).or_default().push(filed.clone())
                }
                _ => {}
            }
        }
        let case = |((id, about), mut entries): ((CaseId, MemberKey), Vec<Arc<Filed>>)| {
            entries.sort_by_key(|filed| (filed.order(), filed.name));
            let on = |filed: &Filed| {
                let all = decisions.get(&filed.id).into_iter().flatten().copied();
                all.filter(move |decision| decision.entry.author != about)
            };
            let is_open = |filed: &Arc<Filed>| {
                let last = on(filed).max_by_key(|decision| decision.order());
                last.is_none_or(|decision| decision.ruling() == Some(Ruling::Reopened))
            };
            let mut is_banned = true;
            if let Kind::Appeal { ban } = entries[0].entry.kind {
                // A second one must not take the place of one that has been answered.
                let answered = entries.iter().position(|filed| on(filed).next().is_some());
                entries = vec![entries.swap_remove(answered.unwrap_or(0))];
                is_banned = authority.unlifted_bans(about).any(|it| it.id() == ban);
            }
            let is_waiting = is_banned && entries.iter().any(is_open);
            let mut decisions = Vec::from_iter(entries.iter().flat_map(|it| on(it)).cloned());
            // One decision can come both with its remark and without.
            let name =
                |it: &Arc<Filed>| (it.entry.author, it.entry.at_ms, it.ruling().map(|it| it as u8));
            decisions.sort_by_key(|it| (name(it), it.entry.text.is_empty(), it.order()));
            decisions.dedup_by_key(|it| name(it));
            decisions.sort_by_key(|decision| decision.order());
            Case { id, about, entries, decisions, is_waiting }
        };
        entries.into_iter().map(case).collect()
    }

    pub(super) fn has_room(&self, filed: &Filed, most: usize) -> bool {
        self.entries.contains_key(&filed.name)
            || self.held.get(&filed.entry.author).unwrap_or(&0) + filed.size <= most
    }

    pub(super) fn add(&mut self, core: &mut Core, filed: Filed) {
        if !self.entries.contains_key(&filed.name) {
            core.io.put(Key::Filed(filed.name), &filed);
            self.restore(filed);
        }
    }

    pub(super) fn restore(&mut self, filed: Filed) {
        let (author, size) = (filed.entry.author, filed.size);
        if Arc::make_mut(&mut self.entries).insert(filed.name, filed.into()).is_none() {
            *Arc::make_mut(&mut self.held).entry(author).or_default() += size;
            self.has_changed = true;
        }
    }

    pub(super) fn note_flooder(&mut self, author: MemberKey) {
        self.has_changed |= self.flooders.insert(author);
    }

    pub(super) fn set_gaps(&mut self, folder: Folder, gaps: Vec<Gap>) {
        let causes = |gaps: &[Gap]| Vec::from_iter(gaps.iter().map(|gap| gap.cause.clone()));
        self.has_changed |= self.gaps(folder).map(causes) != Some(causes(&gaps));
        self.gaps.insert(folder, gaps);
    }

    /// Forgets what is from before a Unix second, unless its case waits or has had anything since.
    pub(super) fn drop_closed(&mut self, core: &mut Core, authority: &Authority, before: u64) {
        if self.entries.values().all(|filed| filed.date >= before) {
            return;
        }
        let mut kept = BTreeSet::new();
        for case in self.all_cases(authority) {
            let all = || case.entries.iter().chain(&case.decisions);
            if case.is_waiting || all().any(|filed| filed.date >= before) {
                kept.extend(case.entries.iter().map(|filed| filed.id));
            }
        }
        let is_kept = |filed: &Filed| match &filed.entry.kind {
            _ if filed.date >= before => true,
            Kind::Decision { on, .. } => on.iter().any(|id| kept.contains(id)),
            // The relays are asked for those whenever they are shown.
            Kind::Note { .. } | Kind::Strike { .. } => false,
            Kind::Report { .. } | Kind::Appeal { .. } => kept.contains(&filed.id),
        };
        let held = Arc::make_mut(&mut self.held);
        for (name, filed) in Arc::make_mut(&mut self.entries).extract_if(.., |_, it| !is_kept(it)) {
            held.entry(filed.entry.author).and_modify(|bytes| *bytes -= filed.size);
            core.io.delete(Key::Filed(name));
        }
    }
}

/// Reporters take turns, so nobody's hundredth report comes before another's first. Within a turn, those who had been members
/// for a while go first. Those who have since been put out go after all others.
fn in_turns(authority: &Authority, mut waiting: Vec<Case>) -> Vec<Case> {
    waiting.sort_by_key(|case| (case.entries[0].date, case.entries[0].order()));
    let mut turns = Map::<MemberKey, (usize, bool, u64)>::default();
    let mut place = |case: &Case| {
        let reporters =
            BTreeMap::from_iter(case.entries.iter().map(|it| (it.entry.author, it.date)));
        let places = reporters.into_iter().map(|(reporter, date)| {
            let (turn, is_out, joined) = turns.entry(reporter).or_insert_with(|| {
                let admissions = authority.admissions(Scope::Community, reporter);
                let joined = admissions.last().filter(|_| !authority.has_powers(reporter));
                let is_out = !authority.is_member(Scope::Community, reporter);
                (0, is_out, joined.map_or(0, |event| event.at()))
            });
            *turn += 1;
            (*is_out, *turn, date < joined.saturating_add(NEW_REPORTER_S))
        });
        places.min()
    };
    let mut placed = Vec::from_iter(waiting.into_iter().map(|case| (place(&case), case)));
    placed.sort_by_key(|(place, _)| *place);
    placed.into_iter().map(|(_, case)| case).collect()
}
