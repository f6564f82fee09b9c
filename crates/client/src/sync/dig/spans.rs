//! Whose removals and rotations must be listed, and over what time.
//!
//! A steward cites all that it knows when it marks the log as packed. But any of the staff can sign such a mark. So it speaks only
//! for its signer's own events, and for those of juniors if the signer could overrule them anyway: lift a ban, and let its target
//! back into any private channel.

use std::collections::BTreeMap;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::control::{Action, ControlEvent, Permissions, Rank};
use folkmoot_protocol::ids::MemberKey;

use crate::limits::{FEW_REMOVALS, RACE_S, UNCORRECTED_SLACK_S};
use crate::log::rules;

/// The envelopes of some of the staff between two Unix seconds, both included.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Span {
    pub staff: Vec<MemberKey>,
    pub since: u64,
    pub until: Option<u64>,
}

codec_struct!(Span { staff, since, until });

impl Span {
    pub fn recent(staff: Vec<MemberKey>, mark: u64) -> Self {
        Self { staff, since: mark.saturating_sub(RACE_S), until: None }
    }
}

/// Each of the staff, with the Unix second up to which some mark speaks for them.
#[derive(Debug)]
pub struct Marks(Vec<(MemberKey, u64)>);

impl Marks {
    /// It leaves out most marks from before the Unix second `checked_until`, or from before one of the owner's. They add nothing.
    pub fn of(authority: &Authority, now: u64, checked_until: u64) -> Self {
        let (mut latest, mut needless) = (BTreeMap::<MemberKey, u64>::new(), 0);
        for merge in authority.merges_after(authority.community().genesis()) {
            if merge.at() < needless {
                break;
            } else if let Some(date) = mark_date(authority, merge, now) {
                let is_owners = authority.owner() == Some(merge.signer());
                if date.min(now) >= checked_until {
                    needless = needless.max(if is_owners { date.min(now) } else { checked_until });
                }
                let latest = latest.entry(merge.signer()).or_default();
                *latest = date.min(now).max(*latest);
            }
        }
        let powers = Permissions::UNBAN | Permissions::ADMIT | Permissions::CHANNELS;
        let overrules = |senior| rules::may(authority, senior, powers);
        let staff = rules::rank_tiers(authority).concat();
        let mut marks = Self::new(staff, &latest, |key| authority.rank(key), overrules);
        // A checkpoint speaks for everyone.
        if let Some(base) = authority.base().and_then(|base| authority.event(base)) {
            marks.0.iter_mut().for_each(|(_, until)| *until = base.at().max(*until));
        }
        marks
    }

    fn new(
        staff: Vec<MemberKey>,
        latest: &BTreeMap<MemberKey, u64>,
        rank: impl Fn(MemberKey) -> Rank,
        overrules_juniors: impl Fn(MemberKey) -> bool,
    ) -> Self {
        let seniors = latest.iter().filter(|&(&by, _)| overrules_juniors(by));
        let seniors = Vec::from_iter(seniors.map(|(&by, date)| (rank(by), date)));
        let known_until = |key| {
            let own = rank(key);
            let speaking = seniors.iter().filter(|&&(senior, _)| senior > own);
            speaking.map(|&(_, date)| date).chain(latest.get(&key)).copied().max().unwrap_or(0)
        };
        Self(staff.into_iter().map(|key| (key, known_until(key))).collect())
    }

    /// The date of the last mark, or 0.
    pub fn last(&self) -> u64 {
        self.0.iter().map(|&(_, until)| until).max().unwrap_or(0)
    }

    /// Everyone's, since `mark`.
    pub fn recent(&self, mark: u64) -> Span {
        Span::recent(self.0.iter().map(|&(key, _)| key).collect(), mark)
    }

    /// Those for whom nothing speaks at some time between `checked_until` and `mark`.
    pub fn doubted(&self, checked_until: u64, mark: u64) -> impl Iterator<Item = (MemberKey, u64)> {
        self.0.iter().copied().filter(move |&(_, until)| checked_until.max(until) < mark)
    }

    /// What nothing speaks for between `checked_until` and `mark`. Staff share a span unless that would list more than a few
    /// events needlessly. `held` gives the signer and date of each removal and rotation that we have.
    pub fn older<I: Iterator<Item = (MemberKey, u64)>>(
        &self,
        checked_until: u64,
        mark: u64,
        held: impl Fn() -> I,
    ) -> Vec<Span> {
        let mut by_date = BTreeMap::<u64, Vec<MemberKey>>::new();
        for (key, until) in self.doubted(checked_until, mark) {
            by_date.entry(until.max(checked_until).saturating_sub(RACE_S)).or_default().push(key);
        }
        let mut spans = Vec::<Span>::new();
        for (since, staff) in by_date {
            let needless = |from| {
                held().filter(|(by, at)| (from..since).contains(at) && staff.contains(by)).count()
            };
            match spans.last_mut().filter(|longer| needless(longer.since) <= FEW_REMOVALS) {
                Some(longer) => longer.staff.extend(staff),
                None => spans.push(Span { staff, since, until: Some(mark.saturating_sub(RACE_S)) }),
            }
        }
        spans
    }
}

/// The date up to which an event says that the log is packed, if it is a mark that we believe.
///
/// Its signer chooses that date. So we believe none by former staff, and none that is further ahead than an honest clock can be.
fn mark_date(authority: &Authority, mark: &ControlEvent, now: u64) -> Option<u64> {
    let is_believed = *mark.action() == Action::Merge { packed: true }
        && rules::is_staff(authority, mark.signer())
        && authority.event_rank(mark.id()).is_some();
    let date = is_believed.then(|| {
        let parents = mark.parents().iter().filter_map(|&id| authority.event(id));
        parents.map(|parent| parent.at()).max().unwrap_or(0).min(mark.at())
    });
    date.filter(|&date| date <= now.saturating_add(UNCORRECTED_SLACK_S))
}

#[cfg(test)]
mod tests {
    use std::iter::{empty, repeat_n};

    use folkmoot_protocol::ids::PublicKey;

    use super::*;

    // The first byte is the rank. Ann and Abe are equals.
    const OWNER: MemberKey = key(3, 0);
    const ANN: MemberKey = key(2, 0);
    const ABE: MemberKey = key(2, 1);
    const MEG: MemberKey = key(1, 0);

    const fn key(rank: u8, number: u8) -> MemberKey {
        let mut key = [number; 32];
        key[0] = rank;
        PublicKey(key)
    }

    fn marks<const N: usize>(latest: [(MemberKey, u64); N]) -> Marks {
        Marks::new(vec![OWNER, ANN, ABE, MEG], &latest.into(), |key| Rank(key.0[0]), |_| true)
    }

    fn between(staff: &[MemberKey], mark: u64, next: u64) -> Span {
        Span { staff: staff.into(), since: mark.saturating_sub(RACE_S), until: Some(next - RACE_S) }
    }

    #[test]
    fn the_owners_mark_speaks_for_everyone() {
        assert_eq!(marks([(OWNER, 900)]).older(0, 900, empty), []);
    }

    #[test]
    fn an_admins_speaks_for_neither_her_equals_nor_her_seniors() {
        assert_eq!(marks([(ANN, 900)]).older(0, 900, empty), [between(&[OWNER, ABE], 0, 900)]);
    }

    #[test]
    fn the_two_kinds_of_span_leave_no_time_between_them() {
        let marks = marks([(MEG, 900)]);
        assert_eq!(marks.older(0, marks.last(), empty)[0].until, Some(marks.recent(900).since));
    }

    #[test]
    fn what_has_been_looked_under_is_not_listed_again() {
        let marks = marks([(ANN, 900)]);
        assert_eq!(marks.older(900, 900, empty), []);
        assert_eq!(marks.older(500, 900, empty), [between(&[OWNER, ABE], 500, 900)]);
    }

    #[test]
    fn an_earlier_steward_gets_a_span_of_his_own_if_he_has_signed_much() {
        let marks = marks([(ABE, 500), (ANN, 900)]);
        let older = |count| marks.older(0, 900, || repeat_n((ABE, 100), count));
        assert_eq!(older(FEW_REMOVALS), [between(&[OWNER, ABE], 0, 900)]);
        assert_eq!(older(FEW_REMOVALS + 1), [between(&[OWNER], 0, 900), between(&[ABE], 500, 900)]);
    }
}
