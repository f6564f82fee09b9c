//! The changes of relays that have left direct conversations behind, and what a page of one may lack for it.
//!
//! Whoever moves a community cannot find its conversations. So each of the two members carries what they wrote, and then leaves
//! a [`Voucher`]. Without it, relays that were never given a conversation could not be told from relays that hold all of it.
//! Nor can whoever refills a relay find them, so the same goes once enough relays have lost their stores.

use std::ops::RangeInclusive;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Field};
use folkmoot_protocol::direct::Voucher;
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};

use super::conversations::{Conversations, Entry};
use super::rules::ended_term;
use crate::limits::{CARRYING_AWAITED_S, DATE_AHEAD_S, MARK_SLACK_S};
use crate::net::saved_acks_among;
use crate::{Cause, Gap, Gaps, RelayList};

/// The end of a list that named relays which the present one does not.
#[derive(Debug)]
struct Departure {
    change: EventId,
    /// The Unix second by which the last message was saved under the list.
    until: u64,
    relays: Vec<String>,
}

#[derive(Debug, Default)]
pub struct Departures(Vec<Departure>);

impl Departures {
    pub fn of(authority: &Authority) -> Self {
        let Some(present) = RelayList::of(authority) else { return Self::default() };
        let counting = Vec::from_iter(RelayList::history(authority).map(|(edit, _)| edit));
        let departure = |edit: &ControlEvent| {
            let relays = RelayList::set_by(edit.action())?.listed;
            let is_later = |other: &&ControlEvent| {
                other.id() != edit.id() && authority.in_past(edit.id(), other.id())
            };
            // A thief's list ends with the succession.
            let change = match authority.event_rank(edit.id()) {
                Some(_) => counting.iter().copied().find(is_later).or_else(|| {
                    authority.event(authority.edition(Field::Relays)?.1).map(|winner| &**winner)
                })?,
                None => ended_term(authority, edit)?.1,
            };
            let until = change.at().saturating_add(MARK_SLACK_S);
            let has_left = relays.iter().any(|url| !present.listed.contains(url));
            has_left.then_some(Departure { change: change.id(), until, relays })
        };
        let edits = authority.all_edits(Field::Relays);
        let mut all = Vec::from_iter(edits.filter_map(departure));
        all.sort_by_key(|each| (authority.offset(each.change), each.change));
        Self(all)
    }

    /// Whether an event that revises no verdict can change them. Nearly all events of a large community cannot.
    pub fn may_change(action: &Action) -> bool {
        !matches!(action, Action::Admit { .. } | Action::Ban { .. } | Action::Kick { .. })
    }

    pub fn last(&self) -> Option<EventId> {
        self.0.last().map(|each| each.change)
    }

    /// The Unix second after which nothing has been left behind, or 0 if nothing ever was.
    pub fn until(&self) -> u64 {
        self.0.iter().map(|each| each.until).max().unwrap_or(0)
    }

    /// Each list that has left something behind after the Unix second `after`.
    pub fn lists_since(&self, after: u64) -> impl Iterator<Item = &[String]> {
        self.0.iter().filter(move |each| each.until > after).map(|each| &each.relays[..])
    }

    /// What a voucher must name.
    pub fn change(&self, authority: &Authority) -> EventId {
        self.last().unwrap_or(authority.community().genesis())
    }

    /// The Unix second up to which nothing of `member`'s can have been left behind, since they came later.
    pub fn spared(&self, authority: &Authority, wiped: u64, member: MemberKey) -> u64 {
        let admissions = authority.admissions(Scope::Community, member);
        let Some(first) = admissions.iter().map(|it| it.at()).min() else { return 0 };
        let came_later =
            |each: &&Departure| admissions.iter().all(|it| authority.in_past(each.change, it.id()));
        let departures = self.0.iter().filter(came_later).map(|each| each.until);
        departures.chain((first > wiped).then_some(wiped)).max().unwrap_or(0)
    }

    /// What a page of a conversation may lack, if it is searched for from now on.
    pub fn uncarried(
        self,
        authority: &Authority,
        me: MemberKey,
        all: &Conversations,
        entry: &Entry,
    ) -> Uncarried {
        let (change, peer) = (self.change(authority), entry.pair.peer());
        let vouched_from = |member| {
            let counts = |&&(it, date): &&(Voucher, u64)| {
                it.author == member && it.change == change && date >= all.wiped
            };
            entry.vouchers.iter().filter(counts).map(|it| it.0.from).min().unwrap_or(u64::MAX)
        };
        let has_never_written = entry.choice.is_none() && !all.lacks_choices;
        let own = if has_never_written { 0 } else { vouched_from(me) };
        let spared = |member| self.spared(authority, all.wiped, member);
        let spared = spared(me).max(spared(peer));
        let untils = self.0.iter().map(|each| each.until).chain([all.wiped]);
        Uncarried {
            spared,
            untils: untils.filter(|&until| until > spared).collect(),
            vouched_from: own.max(vouched_from(peer)),
            vouched_until: entry.past.vouched_until,
            remaining_from: if entry.has_ended(authority) { own } else { u64::MAX },
            began: if all.lacks_choices { 0 } else { entry.past.began.unwrap_or(u64::MAX) },
        }
    }
}

/// Whether those of a list's relays that have not been read were enough to save a message.
pub fn may_hide(list: &[String], read: &[String]) -> bool {
    let unread = list.iter().filter(|url| !read.contains(url));
    unread.count() >= saved_acks_among(list.len())
}

#[derive(Debug, Default)]
pub struct Uncarried {
    /// The Unix second up to which nothing can have been left behind, since one of the two came later.
    spared: u64,
    /// The last second of each later change or wipe.
    untils: Vec<u64>,
    /// The Unix second from which both have vouched for what they wrote, and one up to which they did so earlier.
    vouched_from: u64,
    vouched_until: u64,
    /// The first of those for the member alone, if the other has been removed and so can never vouch.
    remaining_from: u64,
    /// The conversation is not known to have been there before this second.
    began: u64,
}

impl Uncarried {
    /// The dates that one of the two has not vouched for. A wipe's doubt lasts a little longer than its date.
    fn unvouched(&self) -> RangeInclusive<u64> {
        let vouched = self.vouched_until.saturating_add(DATE_AHEAD_S);
        vouched.max(self.spared).saturating_add(1)..=self.vouched_from
    }

    /// One that began later can lack only a request that never came, which its sender's return would deliver like any other.
    fn awaits(&self, until: u64, now: u64) -> bool {
        self.unvouched().contains(&until)
            && ((self.began..=self.remaining_from).contains(&until)
                || now < until.saturating_add(CARRYING_AWAITED_S))
    }

    pub fn awaits_voucher(&self, now: u64) -> bool {
        self.untils.iter().any(|&until| self.awaits(until, now))
    }

    /// The second of the last departure, if both have vouched for all.
    pub fn vouched_until(&self) -> Option<u64> {
        let is_whole = !self.untils.iter().any(|until| self.unvouched().contains(until));
        self.untils.iter().copied().max().filter(|_| is_whole)
    }

    /// What the verdict's `gaps` mean at the Unix second `now`. The two can carry over what the relays have lost.
    pub fn review(&self, gaps: Gaps, now: u64) -> Gaps {
        let review = |gap: Gap| {
            if !matches!(gap.cause, Cause::Lost { .. } | Cause::Replaced { .. }) {
                return Some(gap);
            }
            let left = gap.within(&(self.spared.saturating_add(DATE_AHEAD_S + 1)..=u64::MAX))?;
            let unvouched = left.within(&self.unvouched()).filter(Gap::is_firm);
            let is_awaited = unvouched.is_some_and(|part| self.awaits(part.until, now));
            Some(Gap { cause: Cause::Uncarried { is_awaited }, ..left })
        };
        let mut gaps = Gaps::from_iter(gaps.into_iter().filter_map(review));
        for awaited in Vec::from_iter(gaps.iter().filter(|gap| gap.is_firm()).map(Gap::seconds)) {
            gaps.close(&awaited, |cause| *cause == Cause::Uncarried { is_awaited: false });
        }
        gaps
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dm_left_behind_by_a_move() {
        let is_firm_a_year_on = |began| {
            let (vouched_from, remaining_from) = (u64::MAX, u64::MAX);
            let page = Uncarried { vouched_from, remaining_from, began, ..Uncarried::default() };
            let lost = Gap { from: 0, until: 100, cause: Cause::Lost { relays: Vec::new() } };
            page.review(Gaps::from_iter([lost]), 365 * 86_400).iter().any(Gap::is_firm)
        };
        assert!(is_firm_a_year_on(99) && !is_firm_a_year_on(101));
    }
}
