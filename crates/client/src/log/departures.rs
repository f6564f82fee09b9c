//! The changes of relays that have left direct conversations behind, and what a page of one may lack for it.
//!
//! Whoever moves a community cannot find its conversations. So each of the two members carries what they wrote, and then leaves
//! a [`Voucher`]. Without it, relays that were never given a conversation could not be told from relays that hold all of it.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{ControlEvent, Field};
use folkmoot_protocol::direct::Voucher;
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};

use super::conversations::Entry;
use super::rules::ended_term;
use crate::limits::{CARRYING_AWAITED_S, MARK_SLACK_S};
use crate::net::saved_acks_among;
use crate::{Cause, Gap, RelayList};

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

    pub fn last(&self) -> Option<EventId> {
        self.0.last().map(|each| each.change)
    }

    /// The Unix second after which nothing has been left behind, or 0 if nothing ever was.
    pub fn until(&self) -> u64 {
        self.0.iter().map(|each| each.until).max().unwrap_or(0)
    }

    /// What a page of a conversation may lack, if it is searched for from now on.
    pub fn uncarried(self, authority: &Authority, me: MemberKey, entry: &Entry) -> Uncarried {
        let (last, members) = (self.last(), [me, entry.pair.peer()]);
        let vouched_from = |member| {
            let is_theirs = |it: &&Voucher| it.author == member && Some(it.change) == last;
            entry.vouchers.iter().filter(is_theirs).map(|it| it.from).min().unwrap_or(u64::MAX)
        };
        let came_later = |member, change| {
            let admissions = authority.admissions(Scope::Community, member);
            !admissions.is_empty() && admissions.iter().all(|it| authority.in_past(change, it.id()))
        };
        let mut departures = self.0;
        departures.retain(|each| !members.iter().any(|&member| came_later(member, each.change)));
        Uncarried { departures, vouched_from: vouched_from(me).max(vouched_from(members[1])) }
    }
}

#[derive(Debug, Default)]
pub struct Uncarried {
    /// Those before which both were members.
    departures: Vec<Departure>,
    /// The Unix second from which both have vouched for what they wrote.
    vouched_from: u64,
}

impl Uncarried {
    fn awaits(&self, departure: &Departure, now: u64) -> bool {
        departure.until <= self.vouched_from
            && now < departure.until.saturating_add(CARRYING_AWAITED_S)
    }

    pub fn awaits_voucher(&self, now: u64) -> bool {
        self.departures.iter().any(|each| self.awaits(each, now))
    }

    /// For a page that the relays at `read` have answered, at the Unix second `now`.
    pub fn gap(&self, read: &[String], now: u64) -> Option<Gap> {
        let may_hide = self.departures.iter().filter(|Departure { relays, .. }| {
            let unread = relays.iter().filter(|url| !read.contains(url));
            unread.count() >= saved_acks_among(relays.len())
        });
        let (is_awaited, until) =
            may_hide.map(|each| (self.awaits(each, now), each.until)).max()?;
        Some(Gap { from: 0, until, cause: Cause::Uncarried { is_awaited } })
    }
}
