//! What a keyring's text keys say about all of a scope's epochs, kept so that nobody has to go through them.
//!
//! A survey that is missing or behind costs only time: each question first takes in what has changed since.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use imbl::{OrdMap, OrdSet};

use super::keyring::rotation;
use super::{Keyring, Link};
use crate::authority::{Authority, Precedence, Rotation, RotationsMoment};
use crate::crypto::Secret;
use crate::ids::{EventId, Scope};
use crate::paged::stored;

#[derive(Debug, Clone, Default)]
pub(super) struct Survey {
    moment: RotationsMoment,
    /// How many text keys the keyring had.
    text_keys: usize,
    /// The rotations, void ones too, whose text keys we lack.
    pub lacking: OrdSet<Precedence>,
    /// Those whose text keys we have, and to which no counting rotation has a sound link.
    pub unreached: OrdSet<Precedence>,
    spans: OrdMap<[u8; 32], Span>,
}

stored!(Survey { moment, text_keys, lacking, unreached, spans });

/// The epochs of a scope that have one address secret, as far as we have their text keys. Dates are as their signers claim them.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Span {
    pub secret: Secret,
    scope: Scope,
    lowest: Precedence,
    last_height: u32,
    /// How many epochs it has.
    pub count: usize,
    /// The dates of the [first](Self::first), and of the earliest.
    pub first_at: u64,
    pub earliest_at: u64,
    /// By this Unix second every sender had left those that count. `u64::MAX` if one has no successor, and `None` if none counts.
    pub replaced_at: Option<u64>,
}

stored!(Span { secret, scope, lowest, last_height, count, first_at, earliest_at, replaced_at });

impl Span {
    /// Its lowest epoch.
    pub fn first(&self) -> EventId {
        id_of(&self.lowest)
    }

    pub fn heights(&self) -> RangeInclusive<u32> {
        self.lowest.0..=self.last_height
    }
}

pub(super) fn id_of(&(.., Reverse(id)): &Precedence) -> EventId {
    id
}

impl Keyring {
    /// Brings the surveys of the community and of these scopes up to date, and forgets any others.
    pub fn survey(&mut self, authority: &Authority, scopes: &[Scope]) {
        let scopes = BTreeSet::from_iter(scopes.iter().copied().chain([Scope::Community]));
        let survey = |scope| (scope, self.surveyed(authority, scope).into_owned());
        self.surveys = scopes.into_iter().map(survey).collect();
    }

    pub fn has_survey(&self, scope: Scope) -> bool {
        self.surveys.contains_key(&scope)
    }

    /// One for every address secret of `scope` that we can find, oldest first.
    pub fn spans(&self, authority: &Authority, scope: Scope) -> Vec<Span> {
        let mut spans = Vec::from_iter(self.surveyed(authority, scope).spans.values().cloned());
        spans.sort_unstable_by_key(|span| span.lowest);
        spans
    }

    /// Oldest first.
    pub fn epochs_in(&self, authority: &Authority, span: &Span) -> Vec<EventId> {
        let epochs = authority.rotations_at(span.scope, span.heights()).map(|it| it.event.id());
        epochs
            .filter(|&epoch| self.address(authority, epoch).as_ref() == Some(&span.secret))
            .collect()
    }

    pub(super) fn surveyed(&self, authority: &Authority, scope: Scope) -> Cow<'_, Survey> {
        let kept = self.surveys.get(&scope).and_then(|survey| {
            Some((Cow::Borrowed(survey), authority.rotations_changed_since(scope, &survey.moment)?))
        });
        let (mut survey, mut changed) =
            kept.unwrap_or_else(|| (Cow::default(), authority.rotation_ids(scope).collect()));
        if survey.text_keys != self.text_keys_known() {
            let lacked = survey.lacking.iter().map(id_of);
            changed.extend(lacked.filter(|&epoch| self.text_key(epoch).is_some()));
        } else if changed.is_empty() {
            return survey;
        }
        survey.to_mut().take_in(Surveyor { keyring: self, authority, scope }, &changed);
        survey
    }
}

#[derive(Clone, Copy)]
struct Surveyor<'a> {
    keyring: &'a Keyring,
    authority: &'a Authority,
    scope: Scope,
}

impl Surveyor<'_> {
    /// The rotations to whose text keys that of `epoch` leads.
    fn linked_from(self, epoch: EventId) -> Vec<Precedence> {
        let Self { keyring, authority, scope } = self;
        let opened = keyring.text_key(epoch).zip(rotation(authority, epoch).ok());
        let Some((key, signed)) = opened else { return Vec::new() };
        let is_sound = |link: &&Link| {
            authority.in_past(link.epoch, epoch)
                && keyring.text_key(link.epoch) == Some(&key.follow(link))
        };
        let sound = signed.header.links.iter().filter(is_sound);
        sound.filter_map(|link| authority.precedence_of(scope, link.epoch)).collect()
    }

    fn address(self, epoch: EventId) -> Option<Secret> {
        self.keyring.address(self.authority, epoch)
    }

    fn counting_at(
        &self,
        heights: RangeInclusive<u32>,
    ) -> impl DoubleEndedIterator<Item = Rotation<'_>> {
        self.authority.rotations_at(self.scope, heights).filter(|it| it.verdict.counts())
    }
}

impl Survey {
    /// `changed` has the rotations that are new, or whose verdicts or text keys are.
    fn take_in(&mut self, by: Surveyor<'_>, changed: &[EventId]) {
        let Surveyor { keyring, authority, scope } = by;
        let changed =
            Vec::from_iter(changed.iter().filter_map(|&id| authority.precedence_of(scope, id)));
        let appended = self.appended(by, &changed);
        let mut relink_from = None;
        for &place in &changed {
            let (epoch, height) = (id_of(&place), place.0);
            if keyring.text_key(epoch).is_none() {
                if !authority.is_before_base(epoch) {
                    self.lacking.insert(place);
                }
                continue;
            }
            self.lacking.remove(&place);
            if relink_from != Some(0) {
                let linked = by.linked_from(epoch).into_iter().map(|(height, ..)| height);
                relink_from = linked.chain([height]).chain(relink_from).min();
            }
            if let Some(secret) = by.address(epoch) {
                self.widen_span(scope, secret, place);
            }
        }
        relink_from.into_iter().for_each(|height| self.relink(by, height));
        let heights = changed.iter().map(|&(height, ..)| height);
        if let Some((lowest, highest)) = heights.clone().min().zip(heights.max()) {
            // A rotation's date also ends the epochs before it.
            let before = by.counting_at(0..=lowest).rfind(|it| it.height < lowest);
            let heights = before.map_or(lowest, |it| it.height)..=highest;
            match appended.filter(|_| self.reaching(&heights).count() == 1) {
                Some(span) => _ = self.spans.insert(span.secret.0, span),
                None => self.date_spans(by, heights),
            }
        }
        (self.moment, self.text_keys) =
            (authority.rotations_moment(scope), keyring.text_keys_known());
    }

    /// The span with these rotations, if they only lengthen it and it is still in use. Its earlier epochs need not be read then.
    fn appended(&self, by: Surveyor<'_>, changed: &[Precedence]) -> Option<Span> {
        let changed = BTreeSet::from_iter(changed);
        let &&(highest, ..) = changed.last()?;
        let mut span = self.spans.get(&by.address(id_of(changed.last()?))?.0)?.clone();
        let newest = by.counting_at(highest..=u32::MAX).next_back()?;
        let is_added = |place: &&Precedence| {
            place.0 > span.last_height && by.address(id_of(place)).as_ref() == Some(&span.secret)
        };
        if !changed.iter().all(is_added) || changed.iter().all(|it| id_of(it) != newest.event.id())
        {
            return None;
        }
        for &place in &changed {
            span.earliest_at = span.earliest_at.min(by.authority.event(id_of(place))?.at());
        }
        let count = span.count + changed.len();
        Some(Span { last_height: highest, count, replaced_at: Some(u64::MAX), ..span })
    }

    fn reaching(&self, heights: &RangeInclusive<u32>) -> impl Iterator<Item = &Span> {
        let all = self.spans.values();
        all.filter(|span| span.lowest.0 <= *heights.end() && span.last_height >= *heights.start())
    }

    fn widen_span(&mut self, scope: Scope, secret: Secret, place: Precedence) {
        let span = self.spans.entry(secret.0).or_insert(Span {
            secret,
            scope,
            lowest: place,
            last_height: place.0,
            count: 0,
            first_at: 0,
            earliest_at: 0,
            replaced_at: None,
        });
        (span.lowest, span.last_height) = (span.lowest.min(place), span.last_height.max(place.0));
    }

    /// Finds again which rotations from this height on no link reaches. A sound link leads to a lower one.
    fn relink(&mut self, by: Surveyor<'_>, height: u32) {
        for rotation in by.authority.rotations_at(by.scope, height..=u32::MAX) {
            let epoch = rotation.event.id();
            if by.address(epoch).is_some() {
                self.unreached.extend(by.authority.precedence_of(by.scope, epoch));
            }
            // A newcomer need not hold a void rotation, so its links do not count.
            if rotation.verdict.counts() {
                by.linked_from(epoch).iter().for_each(|linked| _ = self.unreached.remove(linked));
            }
        }
    }

    /// Counts and dates again the spans that reach into these heights.
    fn date_spans(&mut self, by: Surveyor<'_>, heights: RangeInclusive<u32>) {
        let blank = |span: &Span| {
            let span = Span { count: 0, earliest_at: u64::MAX, replaced_at: None, ..span.clone() };
            (span.secret.0, span)
        };
        let mut spans = BTreeMap::from_iter(self.reaching(&heights).map(blank));
        let lowest = spans.values().map(|span| span.lowest.0).min();
        let highest = spans.values().map(|span| span.last_height).max();
        let Some((lowest, highest)) = lowest.zip(highest) else { return };
        let next = by.counting_at(highest + 1..=u32::MAX).next().map_or(highest, |it| it.height);
        let dates = Dates::of(by.counting_at(lowest..=next).map(|it| (it.height, it.event.at())));
        for Rotation { event, height, verdict } in
            by.authority.rotations_at(by.scope, lowest..=highest)
        {
            let span = by.address(event.id()).and_then(|secret| spans.get_mut(&secret.0));
            let Some(span) = span else { continue };
            if span.count == 0 {
                span.first_at = event.at();
            }
            (span.count, span.earliest_at) = (span.count + 1, span.earliest_at.min(event.at()));
            let replaced_at = verdict.counts().then(|| dates.replaced(height).unwrap_or(u64::MAX));
            span.replaced_at = span.replaced_at.max(replaced_at);
        }
        self.spans.extend(spans);
    }
}

/// The latest date among the counting rotations of each height, the lowest first.
struct Dates(Vec<(u32, u64)>);

impl Dates {
    /// The rotations must come in the order of their heights.
    fn of(rotations: impl IntoIterator<Item = (u32, u64)>) -> Self {
        let mut latest = Vec::<(u32, u64)>::new();
        for (height, date) in rotations {
            let rival = latest.pop_if(|(other, _)| *other == height);
            latest.push((height, rival.map_or(date, |(_, other)| date.max(other))));
        }
        Self(latest)
    }

    /// When every sender had left the epochs of this height. Whoever made a rival had not yet heard of the others.
    fn replaced(&self, height: u32) -> Option<u64> {
        let (lower, higher) = self.0.split_at(self.0.partition_point(|each| each.0 <= height));
        let own = lower.last().filter(|each| each.0 == height);
        Some(own.map_or(0, |each| each.1).max(higher.first()?.1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_lasts_until_the_next_that_counts_and_the_highest_has_no_end() {
        let dates = Dates::of([(0, 100), (1, 200), (3, 900)]);
        assert_eq!([0, 1, 3].map(|height| dates.replaced(height)), [Some(200), Some(900), None]);
    }

    #[test]
    fn a_late_rival_extends_its_parent_and_its_own_height() {
        let dates = Dates::of([(0, 100), (1, 700), (1, 200), (2, 300)]);
        assert_eq!([0, 1].map(|height| dates.replaced(height)), [Some(700), Some(700)]);
    }

    #[test]
    fn a_backdated_rotation_shortens_no_epoch_but_the_one_before_it() {
        let dates = Dates::of([(0, 100), (1, 200), (2, 300), (3, 5)]);
        assert_eq!([0, 1, 2].map(|height| dates.replaced(height)), [200, 300, 300].map(Some));
    }
}
