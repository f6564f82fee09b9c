//! How far each followed channel has been read on each relay, so that a restart misses nothing.
//!
//! The caller stores one date with its messages, and gives it back at the next start. A relay that is out of reach must not
//! hold that date back for ever, yet it may be the only honest one with some message. So we store its own date apart.
//! That goes for former relays too, which alone may hold a channel that has not been copied yet.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use folkmoot_pool::WRONG_CLOCK_S;
use folkmoot_protocol::ids::{ChannelId, Scope};

use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::custody;
use crate::log::fold::Fold;
use crate::net::RelayId;
use crate::record::Key;
use crate::verdict::{self, Checked};
use crate::{Cause, Event, Gap};

/// Relays by URL, each with the Unix second from which it has yet to be read.
type Stored = Vec<(String, u64)>;

#[derive(Debug, Default)]
pub struct Heard {
    /// For each followed channel and relay, the Unix second from which it has yet to be read.
    unread_from: BTreeMap<ChannelId, BTreeMap<String, u64>>,
    /// What the disk holds.
    stored: BTreeMap<ChannelId, Stored>,
    /// What the relays' answers were when we last looked.
    answers: Vec<(RelayId, Duration)>,
    until: Option<u64>,
    /// See [`Self::unread_since`].
    unread_since: u64,
    /// For each followed channel, the relays that an earlier run left lagging.
    lagging: BTreeMap<ChannelId, Stored>,
    /// For each followed channel, the Unix second from which this run reads it.
    began: BTreeMap<ChannelId, u64>,
    /// Those for which that is where an earlier run stopped.
    resumed: BTreeSet<ChannelId>,
    /// For each followed channel, the Unix second of the last loss on a relay that a gap has been reported for.
    losses: BTreeMap<ChannelId, u64>,
}

impl Heard {
    pub fn restore(&mut self, channel: ChannelId, stored: Stored) {
        self.stored.insert(channel, stored);
    }

    /// The Unix second up to which every followed channel has been read, on all relays but those that are stored as lagging.
    pub fn until(&self) -> Option<u64> {
        self.until
    }

    /// A Unix second before which nothing is unread. Unlike [`Self::until`], it is known just after a new follow too.
    pub fn unread_since(&self) -> u64 {
        self.unread_since
    }

    /// The relays that owe a channel from before its mark.
    pub fn lagging(&self, core: &Core, fold: &Fold, channel: ChannelId) -> BTreeMap<RelayId, u64> {
        let stored = self.lagging.get(&channel);
        let mut lagging = stored.map(|stored| by_number(core, stored)).unwrap_or_default();
        if self.resumed.contains(&channel) {
            allow_for_slow_clocks(core, fold, &mut lagging, self.began[&channel]);
        }
        lagging
    }

    /// The earliest Unix second from which an earlier run left some relay unread in a followed channel.
    pub fn earliest_lagging(&self) -> Option<u64> {
        self.lagging.values().flatten().map(|&(_, from)| from).min()
    }

    /// The followed channels, each with the earliest Unix second from which this run reads some relay.
    pub fn owed(&self) -> impl Iterator<Item = (ChannelId, u64)> {
        self.began.iter().map(|(&channel, &began)| {
            let lagging = self.lagging.get(&channel).into_iter().flatten();
            (channel, lagging.map(|&(_, from)| from).fold(began, u64::min))
        })
    }

    /// The Unix seconds in which following brings every saved message of a channel, once its mark has passed them. They end where
    /// enough relays to save one have been left lagging, or at a key that is long in coming. The relays at `lost` do not count.
    pub fn whole(
        &self,
        core: &Core,
        (fold, keys): (&Fold, &Keys),
        channel: ChannelId,
        lost: &[String],
    ) -> Option<RangeInclusive<u64>> {
        let owed = self.lagging.get(&channel)?.iter().map(|&(_, from)| from);
        let lagging = self.stored.get(&channel).into_iter().flatten();
        let mut lagging = Vec::from_iter(lagging.filter(|it| !lost.contains(&it.0)).map(|it| it.1));
        lagging.sort_unstable();
        let end =
            lagging.get(core.saved_acks() - 1).map_or(u64::MAX, |from| from.saturating_sub(1));
        let scopes = [Scope::Community, fold.scope_of(channel)]
            .into_iter()
            .filter(|it| fold.scopes.contains(it));
        let unopened = scopes
            .filter_map(|scope| fold.authority.epoch(scope))
            .filter(|&epoch| keys.keyring.secret(epoch).is_none())
            .filter_map(|epoch| Some(fold.authority.event(epoch)?.at()))
            .filter(|at| at.abs_diff(core.io.unix_s()) >= CHAT_LAG.as_secs());
        let end = unopened.map(|at| at.saturating_sub(RESUME_SLACK_S)).fold(end, u64::min);
        Some(owed.fold(self.began[&channel], u64::min)..=end)
    }

    /// `resumes` says that `since` is where an earlier run stopped.
    pub fn start(&mut self, channel: ChannelId, since: u64, resumes: bool) {
        let stored = self.stored.get(&channel).filter(|_| resumes).cloned().unwrap_or_default();
        let unread_from = stored.iter().map(|(url, from)| (url.clone(), since.min(*from)));
        self.unread_from.insert(channel, unread_from.collect());
        let earliest = stored.iter().map(|&(_, from)| from).fold(since, u64::min);
        self.unread_since = self.unread_since.min(earliest);
        self.lagging.insert(channel, stored);
        self.began.insert(channel, since);
        self.resumed.extend(resumes.then_some(channel));
        self.losses.remove(&channel);
        (self.until, self.answers) = Default::default();
    }

    pub fn stop(&mut self, channel: ChannelId) {
        self.unread_from.remove(&channel);
        self.lagging.remove(&channel);
        self.began.remove(&channel);
        self.resumed.remove(&channel);
        self.losses.remove(&channel);
    }

    /// A relay's answer on a new connection counts once we know whether it has lost anything.
    fn counting_answers(&self, core: &Core) -> impl Iterator<Item = (RelayId, Duration)> {
        let unjudged = core.net.unjudged();
        core.net.chat_heard().filter_map(move |answer| match unjudged.contains(answer.0) {
            true => self.answers.iter().copied().find(|earlier| earlier.0 == answer.0),
            false => Some(answer),
        })
    }

    /// Reports a gap where stores have been replaced, unless what we have read is whole without them. A page then judges it.
    fn report_losses(&mut self, core: &mut Core, fold: &Fold) {
        let (Some(lost_s), now) = (custody::last_loss(core, fold), core.io.unix_s()) else {
            return;
        };
        for (&channel, unread_from) in &self.unread_from {
            let from = unread_from.values().copied().min().unwrap_or(self.began[&channel]);
            if from > lost_s || self.losses.get(&channel) >= Some(&lost_s) {
                continue;
            }
            let mut evidence = custody::of_channel(core, fold, channel, &[], core.net.reachable());
            let read =
                unread_from.iter().map(|(url, from)| (url.clone(), 0..=from.saturating_sub(1)));
            let (signer, read) = (core.key(), read.collect());
            evidence.tallies.push(Checked {
                signer,
                shows_loss: None,
                read,
                read_after_loss: Vec::new(),
                missing: Vec::new(),
            });
            let gaps = verdict::judge(&evidence, &(from..=lost_s)).into_gaps().into_iter();
            let mut doubts =
                gaps.filter(|gap| !matches!(gap.cause, Cause::Unread { could_save: false, .. }));
            if let Some(Gap { from, .. }) = doubts.next() {
                self.losses.insert(channel, lost_s.max(now));
                let relays = core.net.urls_of(core.net.all());
                let gap =
                    Gap { from, until: now, cause: Cause::Unread { relays, could_save: true } };
                core.io.emit(Event::Gap { channel: Some(channel), gap });
            }
        }
    }

    pub fn update(&mut self, core: &mut Core, fold: &Fold) {
        if self.unread_from.is_empty()
            || (self.until.is_some()
                && self.counting_answers(core).eq(self.answers.iter().copied()))
        {
            return;
        }
        self.answers = self.counting_answers(core).collect();
        let date = |at: Duration| core.io.unix_s().saturating_sub((core.io.now - at).as_secs());
        let dates: BTreeMap<_, _> =
            self.answers.iter().map(|&(relay, at)| (relay, date(at))).collect();
        let listed = dates.iter().filter(|&(&relay, _)| core.net.all().contains(relay));
        let mut newest_first: Vec<u64> = listed.map(|(_, &date)| date).collect();
        newest_first.sort_unstable_by(|a, b| b.cmp(a));
        let Some(&quorum) = newest_first.get(core.net.quorum().saturating_sub(1)) else { return };
        self.report_losses(core, fold);
        let prompt =
            dates.values().copied().filter(|date| date.saturating_add(LAGGING_S) >= quorum);
        let until = prompt.min().unwrap_or(quorum);
        let heard: BTreeMap<_, _> =
            core.net.all_urls().map(|(relay, url)| (url, dates.get(&relay).copied())).collect();
        let mut has_gap = false;
        for (&channel, unread_from) in &mut self.unread_from {
            // What a relay held may have been copied to the others since, but we have read on past its date there.
            let stored = self.stored.get(&channel).into_iter().flatten();
            has_gap |= stored
                .filter(|(url, _)| !heard.contains_key(url))
                .any(|(url, _)| unread_from.contains_key(url));
            unread_from.retain(|url, _| heard.contains_key(url));
            let mut lagging = Stored::new();
            for (url, &date) in &heard {
                let from = unread_from.entry(url.clone()).or_insert(self.began[&channel]);
                *from = date.map_or(*from, |date| date.saturating_sub(RESUME_SLACK_S).max(*from));
                lagging.extend(
                    (from.saturating_add(RESUME_SLACK_S) < until).then(|| (url.clone(), *from)),
                );
            }
            if self.stored.get(&channel).map_or(!lagging.is_empty(), |stored| *stored != lagging) {
                core.io.put(Key::Lagging(channel), &lagging);
                self.stored.insert(channel, lagging);
            }
        }
        if has_gap {
            core.io.emit(Event::skipped(None, 0, core.io.unix_s()));
        }
        (self.until, self.unread_since) = (Some(until), until);
    }
}

/// Unless the relays tell the time, all of them owe what is dated shortly before `mark`, since it may have been written after it.
pub fn allow_for_slow_clocks(
    core: &Core,
    fold: &Fold,
    lagging: &mut BTreeMap<RelayId, u64>,
    mark: u64,
) {
    if fold.is_informed() && !core.net.tells_time() {
        for relay in (core.net.all() | core.net.former()).iter() {
            let from = lagging.entry(relay).or_insert(mark);
            *from = from.saturating_sub(WRONG_CLOCK_S);
        }
    }
}

/// The numbers are those of the present list, which has others than the list before it.
pub fn by_number(core: &Core, lagging: &[(String, u64)]) -> BTreeMap<RelayId, u64> {
    let dated = core.net.all_urls().filter_map(|(relay, url)| {
        lagging.iter().find(|(each, _)| *each == url).map(|&(_, from)| (relay, from))
    });
    dated.collect()
}
