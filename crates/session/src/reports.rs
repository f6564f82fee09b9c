//! Choosing among the cases, and putting them, notes and the member's own ban in the API's words.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_client::{Case, Casebook, Cause, Filed, Folder, OwnAppeal, View};
use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::message::{Body, Proof};
use folkmoot_protocol::report::{CaseId, Kind, Ruling};

use crate::api::{self, CaseList, Id, to_ms};
use crate::limits::{CASE_ENTRIES, CASE_VERSIONS};
use crate::present::Describer;
use crate::{Error, Result, files, names};

/// Some of the cases.
#[derive(Debug, Clone, Default)]
pub struct Query {
    pub list: CaseList,
    pub about: Option<MemberKey>,
    /// Whoever has reported them.
    pub from: Option<MemberKey>,
    /// Whoever has decided them last.
    pub by: Option<MemberKey>,
    /// In place of all that, the one whose id starts with these hex digits.
    pub id: Option<String>,
    /// A Unix second.
    pub since: Option<u64>,
    pub offset: usize,
    pub limit: usize,
}

/// What to decide on.
#[derive(Debug, Clone)]
pub enum Selection {
    /// By the starts of their ids.
    Cases(Vec<String>),
    /// Those that wait, and that nobody else has reported.
    From(MemberKey),
    ClosedBy(MemberKey),
}

impl From<api::Ruling> for Ruling {
    fn from(ruling: api::Ruling) -> Self {
        match ruling {
            api::Ruling::Resolved => Self::Resolved,
            api::Ruling::Dismissed => Self::Dismissed,
            api::Ruling::Reopened => Self::Reopened,
        }
    }
}

pub fn list_of(case: &Case) -> CaseList {
    match (case.is_waiting, case.is_appeal()) {
        (true, false) => CaseList::Waiting,
        (true, true) => CaseList::Appeals,
        (false, _) => CaseList::Closed,
    }
}

fn last_decided_by(case: &Case) -> Option<MemberKey> {
    case.decisions.last().map(|decision| decision.entry.author)
}

pub fn find<'a>(cases: &'a [Case], id: &str) -> Result<&'a Case> {
    let start = id.trim().to_ascii_lowercase();
    let fits = |case: &&Case| !start.is_empty() && case.id.to_string().starts_with(&start);
    names::only("case", id, cases.iter().filter(fits).take(5).collect(), |it| it.id.to_string())
}

impl Query {
    /// All that it picks, whatever its offset and limit.
    pub fn pick<'a>(&self, cases: &'a [Case]) -> Result<Vec<&'a Case>> {
        if let Some(id) = &self.id {
            return Ok(vec![find(cases, id)?]);
        }
        let fits = |case: &&Case| {
            list_of(case) == self.list
                && self.about.is_none_or(|key| key == case.about)
                && self.from.is_none_or(|key| case.entries.iter().any(|it| it.entry.author == key))
                && self.by.is_none_or(|key| last_decided_by(case) == Some(key))
        };
        Ok(cases.iter().filter(fits).collect())
    }
}

impl Selection {
    pub fn pick(&self, cases: &[Case]) -> Result<Vec<CaseId>> {
        let picked: Vec<&Case> = match *self {
            Self::Cases(ref ids) => ids.iter().map(|id| find(cases, id)).collect::<Result<_>>()?,
            Self::From(key) => {
                let waiting = cases.iter().filter(|case| list_of(case) == CaseList::Waiting);
                waiting
                    .filter(|case| case.entries.iter().all(|it| it.entry.author == key))
                    .collect()
            }
            Self::ClosedBy(key) => {
                let closed = cases.iter().filter(|case| !case.is_waiting);
                closed.filter(|case| last_decided_by(case) == Some(key)).collect()
            }
        };
        let ids = BTreeSet::from_iter(picked.iter().map(|case| case.id));
        ids.first().ok_or_else(|| Error::invalid("no case fits that"))?;
        Ok(ids.into_iter().collect())
    }
}

/// Why something may be missing from a folder.
pub fn doubts(book: &Casebook, folder: Folder) -> Vec<String> {
    let Some(gaps) = book.gaps(folder) else { return vec![UNREAD.into()] };
    let words = gaps.iter().filter_map(|gap| match &gap.cause {
        Cause::Expired => None,
        Cause::NoKey => Some("some are under a key of the staff's that this device lacks".into()),
        Cause::Lost { relays } => Some(format!(
            "some may have been lost with the data of {}. The owner can accept that loss",
            relays.join(", ")
        )),
        _ => Some("too few relays have answered".into()),
    });
    BTreeSet::from_iter(words).into_iter().collect()
}

pub const UNREAD: &str = "the relays are still being read";

/// The Unix millisecond from which the cases have been read, and the relays keep them.
pub fn read_since(book: &Casebook) -> Option<u64> {
    let expired = book.gaps(Folder::Cases).into_iter().flatten();
    let kept_from = expired.filter(|gap| gap.cause == Cause::Expired).map(|gap| gap.until);
    Some(to_ms(kept_from.fold(book.since?, u64::max)))
}

/// Those whom [`describe`] names.
pub fn people_in(case: &Case) -> impl Iterator<Item = MemberKey> {
    let filed = claims(case).chain(decisions(case));
    filed.map(|it| it.entry.author).chain([case.about])
}

/// The first of each report's parts. Reporters take turns, so that nobody's many push out another's one.
fn claims(case: &Case) -> impl Iterator<Item = &Filed> {
    let (mut seen, mut turns) = (BTreeSet::new(), BTreeMap::<MemberKey, usize>::new());
    let firsts = case.entries.iter().filter(|it| seen.insert(it.id));
    let mut placed = Vec::from_iter(firsts.map(|filed| {
        let turn = turns.entry(filed.entry.author).or_default();
        *turn += 1;
        (*turn, &**filed)
    }));
    placed.sort_by_key(|&(turn, _)| turn);
    placed.into_iter().map(|(_, filed)| filed).take(CASE_ENTRIES)
}

fn decisions(case: &Case) -> impl Iterator<Item = &Filed> {
    case.decisions[case.decisions.len().saturating_sub(CASE_ENTRIES)..].iter().map(AsRef::as_ref)
}

pub fn describe(now: &Describer, case: &Case) -> api::Case {
    let ban = case.appealed_ban().and_then(|ban| now.view.authority().event(ban));
    api::Case {
        id: Id(case.id),
        about: now.member(&names::account(&now.view, case.about)),
        waiting: case.is_waiting,
        post: post(&now.view, case),
        ban: ban.map(|ban| self::ban(now, ban)),
        claims: claims(case).map(|it| statement(now, it)).collect(),
        reporters: BTreeSet::from_iter(case.entries.iter().map(|it| it.entry.author)).len(),
        decisions: decisions(case).filter_map(|it| decision(now, it)).collect(),
        seniors_only: case.entries.iter().all(|it| !it.entry.readers.is_empty()),
    }
}

/// The post first, and then its edits as they were written: so many of each reporter's latest. If that limit were for the whole
/// case, an author could bury one edit by having a friend report later ones.
fn proofs(case: &Case, edits: usize) -> Vec<&Proof> {
    let mut by_reporter = BTreeMap::<MemberKey, BTreeMap<_, &Proof>>::new();
    for filed in &case.entries {
        if let Kind::Report { post, version, proof: Some(proof), .. } = &filed.entry.kind {
            let place = (version != post, proof.content().written_ms, *version);
            by_reporter.entry(filed.entry.author).or_default().insert(place, proof);
        }
    }
    let kept = by_reporter.into_values().flat_map(|own| {
        let latest_first = own.into_iter().rev().enumerate();
        latest_first.filter(|&(later, ((is_edit, ..), _))| !is_edit || later < edits)
    });
    BTreeMap::from_iter(kept.map(|(_, proof)| proof)).into_values().collect()
}

/// Those of the reported post, with names that are safe to show and to save under.
pub fn files_of(case: &Case) -> Vec<Attachment> {
    let all = proofs(case, 0).into_iter().flat_map(|proof| proof.content().body.files());
    all.cloned().map(files::made_safe).collect()
}

fn post(view: &View, case: &Case) -> Option<api::ReportedPost> {
    let Kind::Report { post, .. } = case.entries[0].entry.kind else { return None };
    let proven = BTreeSet::from_iter(proofs(case, usize::MAX).iter().map(|it| it.content().id()));
    let is_unproven = |filed: &Filed| matches!(&filed.entry.kind, Kind::Report { version, .. } if !proven.contains(version));
    let proofs = proofs(case, CASE_VERSIONS);
    let direct = proofs.first().is_some_and(|proof| proof.is_direct());
    let channel = proofs.first().map(|proof| proof.content().channel).filter(|_| !direct);
    let name = channel.and_then(|id| view.any_channel(id)).map(|it| it.name);
    let place = match (channel, name.filter(|name| !name.is_empty())) {
        _ if direct => "a direct message".into(),
        (None, _) => "an unknown place".into(),
        (Some(id), _) if id.is_private() && !view.is_in(id, view.me()) => {
            "a private channel".into()
        }
        (Some(_), Some(name)) => format!("#{name}"),
        (Some(_), None) => "a channel that this device does not know".into(),
    };
    let version = |proof: &&Proof| {
        let content = proof.content();
        let (text, edit) = match &content.body {
            Body::Edit { text, .. } => (text.as_str(), true),
            body => (body.post()?.text, false),
        };
        let files = if edit { Vec::new() } else { files_of(case).iter().map(Into::into).collect() };
        let (at, name) = (proof.sent_ms(), content.name.clone());
        Some(api::Version { at, name, text: text.into(), edit, files })
    };
    let is_removed = |(id, proof): (_, &&Proof)| {
        view.hides(id, case.about, post).is_some()
            || view.keeps_purged(id, case.about, proof.sent_ms())
    };
    Some(api::ReportedPost {
        id: Id(post),
        channel: channel.map(Id),
        place,
        direct,
        versions: proofs.iter().filter_map(version).collect(),
        unproven: case.entries.iter().any(|filed| is_unproven(filed)),
        removed: channel.zip(proofs.first()).is_some_and(is_removed),
    })
}

pub fn statement(now: &Describer, filed: &Filed) -> api::Statement {
    let (by, text) = (now.person(filed.entry.author), filed.entry.text.clone());
    api::Statement { id: Id(filed.id), by, at: filed.at_ms(), text }
}

fn decision(now: &Describer, filed: &Filed) -> Option<api::Decision> {
    let api::Statement { by, at, text, .. } = statement(now, filed);
    let ruling = match filed.ruling()? {
        Ruling::Resolved => api::Ruling::Resolved,
        Ruling::Dismissed => api::Ruling::Dismissed,
        Ruling::Reopened => api::Ruling::Reopened,
    };
    Some(api::Decision { ruling, by, at, text })
}

fn ban(now: &Describer, ban: &ControlEvent) -> api::Ban {
    let reason = match ban.action() {
        Action::Ban { reason: Some(sealed), .. } => now.view.text(sealed),
        _ => Some(String::new()),
    };
    api::Ban { by: now.person(ban.signer()), at: to_ms(ban.at()), reason }
}

pub fn own_ban(now: &Describer, own: &OwnAppeal, queued: bool, doubts: Vec<String>) -> api::OwnBan {
    let answered = own.case.as_ref().filter(|case| !case.is_waiting);
    api::OwnBan {
        ban: ban(now, &own.ban),
        appeal: own.case.as_ref().map(|case| statement(now, &case.entries[0])),
        queued,
        answer: answered.and_then(|case| decision(now, case.decisions.last()?)),
        doubts,
    }
}
