//! The one verdict on whether some dates of a channel are whole. It is a pure function of the [`Evidence`].
//!
//! A message is saved by a few of the relays that were listed at its date. So a date is whole if too few of those are
//! *unaccounted for* to have saved one. A relay is accounted for in one of three ways:
//!
//! - It has answered, from a store that it had then.
//! - A tally has read it for that date, and that tally's ids are found.
//! - The owner retired it after a copy, and the relays that were given the copy are accounted for.
//!
//! Relays that were only replaced, and are a minority, leave a warning: senders keep a post until a majority has it.

mod evidence;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

pub use self::evidence::{
    Accepted, Checked, Evidence, Handover, Listed, Listing, Relay, State, saved_acks_among,
};
use crate::{Cause, Gap, Gaps, LaterStore};

/// Proof that no saved message of some dates is missing from what was read. Only [`judge`] makes one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Whole {
    warnings: Gaps,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Verdict {
    Whole(Whole),
    /// The reasons and their dates, with any warnings.
    Short(Gaps),
}

impl Verdict {
    pub fn is_whole(&self) -> bool {
        matches!(self, Self::Whole(_))
    }

    /// Whether it is short for want of relays that may yet answer.
    pub fn awaits_relays(&self) -> bool {
        let awaits = |gap: &Gap| matches!(gap.cause, Cause::Unread { could_save: true, .. });
        matches!(self, Self::Short(gaps) if gaps.iter().any(awaits))
    }

    pub fn into_gaps(self) -> Gaps {
        match self {
            Self::Whole(Whole { warnings: gaps }) | Self::Short(gaps) => gaps,
        }
    }
}

pub fn judge(evidence: &Evidence, seconds: &RangeInclusive<u64>) -> Verdict {
    let read = read_by_tallies(&evidence.tallies, false);
    let by_relays = stretches(evidence, &read, seconds).flat_map(|(from, until)| {
        let causes = Date::new(evidence, &read, from).causes();
        causes.into_iter().map(move |cause| Gap { from, until, cause })
    });
    let by_ids = evidence.tallies.iter().filter_map(|tally| {
        let (from, until) = tally.shows_loss.clone()?.into_inner();
        let cause = Cause::Missing { signer: tally.signer };
        Gap { from: from.max(evidence.since), until, cause }.within(seconds)
    });
    let gaps = excuse(evidence, by_relays.chain(by_ids).collect());
    let is_short = gaps.iter().any(Gap::is_firm);
    match is_short {
        true => Verdict::Short(gaps),
        false => Verdict::Whole(Whole { warnings: gaps }),
    }
}

/// Cuts `seconds` into stretches, each by its first and last, in which the evidence is the same throughout.
fn stretches(
    evidence: &Evidence,
    read: &Read<'_>,
    seconds: &RangeInclusive<u64>,
) -> impl Iterator<Item = (u64, u64)> + use<> {
    let mut edges = evidence.edges();
    edges.extend(read.values().flatten().flat_map(evidence::edges_of));
    edges.retain(|edge| seconds.contains(edge));
    edges.extend((!seconds.is_empty()).then_some(*seconds.start()));
    let lasts = Vec::from_iter(
        edges.iter().skip(1).map(|edge| edge.saturating_sub(1)).chain([*seconds.end()]),
    );
    edges.into_iter().zip(lasts)
}

/// Turns the losses that the owner has accepted into warnings. An acceptance hands what is left to the relays of that moment, as a
/// move does. So it lasts while those are accounted for, and excuses no later loss.
pub fn excuse(evidence: &Evidence, mut gaps: Gaps) -> Gaps {
    let read = read_by_tallies(&evidence.tallies, true);
    for Accepted { seconds, heirs } in &evidence.accepted {
        let is_heir =
            |url: &String| evidence.lists[heirs.to].relays.iter().any(|it| it.url == *url);
        let went_later = |url: &String| !is_heir(url) && evidence.relay(url).lost_at() > heirs.at;
        let is_accepted = |cause: &Cause| match cause {
            Cause::Lost { relays } => !relays.iter().any(went_later),
            other => matches!(other, Cause::Missing { .. }),
        };
        for gap in gaps.within(seconds).into_iter().filter(|gap| is_accepted(&gap.cause)) {
            for (from, until) in stretches(evidence, &read, &gap.seconds()) {
                if Date::new(evidence, &read, from).heirs(*heirs).standing != Standing::Lost {
                    gaps.close(&(from..=until), |cause| *cause == gap.cause);
                    gaps.extend([Gap { from, until, cause: Cause::Accepted }]);
                }
            }
        }
    }
    gaps
}

/// For each relay, the dates for which some tally has read it and lacks no id, in order and apart.
type Read<'a> = BTreeMap<&'a str, Vec<RangeInclusive<u64>>>;

fn read_by_tallies(tallies: &[Checked], is_loss_accepted: bool) -> Read<'_> {
    let mut read = Read::new();
    for tally in tallies {
        let after_loss = tally.read_after_loss.iter().filter(|_| is_loss_accepted);
        for (url, seconds) in tally.read.iter().chain(after_loss) {
            let (from, until) = seconds.clone().into_inner();
            let parts = match tally.lacking().map(RangeInclusive::into_inner) {
                None => [Some(from..=until), None],
                Some((first, last)) => [
                    first.checked_sub(1).map(|before| from..=until.min(before)),
                    last.checked_add(1).map(|after| from.max(after)..=until),
                ],
            };
            let parts = parts.into_iter().flatten().filter(|part| !part.is_empty());
            read.entry(url).or_default().extend(parts);
        }
    }
    for spans in read.values_mut() {
        spans.sort_by_key(|span| *span.start());
        spans.dedup_by(|later, earlier| {
            let joins = *later.start() <= earlier.end().saturating_add(1);
            if joins {
                *earlier = *earlier.start()..=*earlier.end().max(later.end());
            }
            joins
        });
    }
    read
}

/// How a list of relays stands for one date, from the best to the worst.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    #[default]
    Whole,
    /// Relays that are silent, or are waiting to be refilled, could make it whole.
    Unread,
    Lost,
}

#[derive(Debug, Clone, Default)]
struct Account<'a> {
    standing: Standing,
    /// If it is lost, the relays that it was lost with.
    lost: BTreeSet<&'a str>,
    /// The relays that lack it because their stores were replaced, if those are enough to have saved a message.
    replaced: BTreeSet<&'a str>,
}

/// The verdict on one Unix second, which holds up to the next edge of the evidence.
struct Date<'a> {
    evidence: &'a Evidence,
    read: &'a Read<'a>,
    date: u64,
    /// Each move is weighed once, or a chain of them would take exponential time.
    heirs: BTreeMap<Handover, Account<'a>>,
}

impl<'a> Date<'a> {
    fn new(evidence: &'a Evidence, read: &'a Read<'a>, date: u64) -> Self {
        Self { evidence, read, date, heirs: BTreeMap::new() }
    }

    /// A date before [`Evidence::since`] has lost nothing. It is unread if that second is, so that one gap covers both.
    fn causes(mut self) -> Vec<Cause> {
        let evidence = self.evidence;
        let is_before_all = self.date < evidence.since;
        self.date = self.date.max(evidence.since);
        let (date, mut all, mut is_unread) = (self.date, Account::default(), false);
        for list in evidence.lists.iter().filter(|list| list.seconds.contains(&date)) {
            let account = self.weigh(list, None);
            is_unread |= account.standing == Standing::Unread;
            all.lost.extend(account.lost);
            all.replaced.extend(account.replaced);
        }
        let awaited = evidence.relays.iter().filter(|(_, relay)| {
            relay.state == State::Silent || (is_unread && relay.state == State::Emptied)
        });
        let relays = Vec::from_iter(awaited.map(|(url, _)| url.clone()));
        let unread =
            (!relays.is_empty()).then_some(Cause::Unread { relays, could_save: is_unread });
        if is_before_all {
            return Vec::from_iter(unread);
        }
        let relays = Vec::from_iter(all.lost.into_iter().map(str::to_owned));
        let lost = (!relays.is_empty()).then_some(Cause::Lost { relays });
        let store =
            |url: &str| LaterStore { url: url.into(), since: evidence.relay(url).says_began };
        let stores = Vec::from_iter(all.replaced.into_iter().map(store));
        let replaced = (!stores.is_empty()).then_some(Cause::Replaced { stores });
        [unread, lost, replaced].into_iter().flatten().collect()
    }

    fn is_tallied(&self, url: &str) -> bool {
        self.read.get(url).is_some_and(|spans| {
            let first = spans.partition_point(|span| *span.end() < self.date);
            spans.get(first).is_some_and(|span| span.contains(&self.date))
        })
    }

    /// `copied_at` is the Unix second in which this list was given the date's messages, unless it saved them itself.
    fn weigh(&mut self, list: &'a Listing, copied_at: Option<u64>) -> Account<'a> {
        let mut account = Account::default();
        // The unaccounted relays: those that may yet answer, and those that never will for this date.
        let (mut silent, mut emptied, mut replaced, mut gone) = (0, 0, BTreeSet::new(), 0);
        let mut lost = BTreeSet::new();
        for Listed { url, since, handover } in &list.relays {
            let relay = self.evidence.relay(url).after(*since);
            let is_later = relay.began_without(self.date, copied_at);
            let has_answered = matches!(relay.state, State::Answered | State::Emptied);
            if self.is_tallied(url) || (has_answered && !is_later) {
                continue;
            }
            // A store that began after the copy was made says nothing of what was copied.
            match (handover.filter(|it| !is_later || relay.began > it.at), relay.state) {
                (Some(handover), _) => {
                    let heirs = self.heirs(handover);
                    account.replaced.extend(heirs.replaced);
                    silent += usize::from(heirs.standing == Standing::Unread);
                    gone += usize::from(heirs.standing == Standing::Lost);
                    lost.extend(heirs.lost);
                }
                (None, State::Emptied) => emptied += 1,
                (None, _) if is_later => _ = replaced.insert(url.as_str()),
                (None, State::Gone(_)) => {
                    gone += 1;
                    lost.insert(url.as_str());
                }
                (None, _) => silent += 1,
            }
        }
        let (saving, majority) = (saved_acks_among(list.relays.len()), list.relays.len() / 2 + 1);
        let is_short = |replaced: usize, others: usize| {
            replaced >= majority || (others > 0 && replaced + others >= saving)
        };
        if is_short(replaced.len(), gone) {
            account.standing = Standing::Lost;
            account.lost = &lost | &replaced;
        } else if is_short(replaced.len() + emptied, gone + silent) {
            account.standing = Standing::Unread;
        }
        if replaced.len() >= saving {
            account.replaced.extend(replaced);
        }
        account
    }

    fn heirs(&mut self, handover: Handover) -> Account<'a> {
        if !self.heirs.contains_key(&handover) {
            let account = self.weigh(&self.evidence.lists[handover.to], Some(handover.at));
            self.heirs.insert(handover, account);
        }
        self.heirs[&handover].clone()
    }
}
