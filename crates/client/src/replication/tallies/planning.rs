//! Who tallies which channels, and which dates the next round reads.

use std::collections::BTreeSet;
use std::time::Duration;

use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::tally::{Read, Source};

use super::claims::{self, Sight};
use super::progress::Progress;
use super::round::{Kind, Plan};
use crate::RelayList;
use crate::core::Core;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::{custody, format, rules};
use crate::net::RelaySet;

/// The channels that are tallied together: all of a scope's, or one share of a large scope's, so that stewards can divide them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lot {
    pub scope: Scope,
    pub share: Option<u8>,
}

impl Lot {
    pub fn all_of(fold: &Fold, scope: Scope) -> Vec<Self> {
        let whole = Self { scope, share: None };
        match scope == Scope::Community && whole.channels(fold).len() > UNSHARED_CHANNELS {
            true => (0..TALLY_SHARES).map(|share| Self { scope, share: Some(share) }).collect(),
            false => vec![whole],
        }
    }

    pub fn channels(self, fold: &Fold) -> Vec<ChannelId> {
        let mut all = rules::channels_ever(&fold.authority, self.scope);
        all.retain(|channel| self.share.is_none_or(|share| channel.0[1] % TALLY_SHARES == share));
        all
    }

    /// Whether it falls to the steward at this place in a line of so many.
    pub fn falls_to(self, place: u32, stewards: usize) -> bool {
        let sharing = stewards.clamp(1, TALLY_SHARES.into());
        usize::from(self.share.unwrap_or(0)) % sharing == place as usize
    }
}

/// The last change of the listed relays or of their stores. Until readers can account for the time before it by tallies, they
/// are one or two more such changes from doubting it.
#[derive(Debug, Default)]
pub struct LastChange {
    /// What each relay and the log said of its store when this was worked out.
    stores: Vec<(Option<u64>, u64)>,
    second: u64,
}

impl LastChange {
    /// Its Unix second, or 0. Make another for a new list of relays.
    pub fn second(&mut self, core: &Core, fold: &Fold) -> u64 {
        let store = |(relay, url): (_, String)| {
            (core.net.store_began(relay), format::reset_at(&fold.authority, &url))
        };
        let stores = Vec::from_iter(core.net.urls().map(store));
        if stores != self.stores {
            let replaced =
                core.net.all().iter().map(|relay| custody::answers_from(core, fold, relay));
            let lists = Vec::from_iter(RelayList::history(&fold.authority));
            let changes = lists.windows(2).filter(|it| it[0].1.listed != it[1].1.listed);
            // Messages are saved under a list for a while after the next is signed.
            let relisted = changes.map(|it| custody::saves_until(&it[0].1, &it[1].1, it[1].0.at()));
            // A relay can date its store as it likes.
            let latest = replaced.chain(relisted).max().unwrap_or(0);
            *self =
                Self { stores, second: latest.min(core.io.unix_s().saturating_add(MARK_SLACK_S)) };
        }
        self.second
    }
}

/// The newest date that is tallied for good. A message of a later one may still be on its way.
pub fn last_claimable(core: &Core) -> u64 {
    core.io.unix_s().saturating_sub(lag_s(core))
}

/// When a Unix second becomes that.
pub fn claimable_at(core: &Core, second: u64) -> Duration {
    end_of(core, second.saturating_add(lag_s(core)).saturating_sub(1))
}

/// When a Unix second is over.
pub fn end_of(core: &Core, second: u64) -> Duration {
    core.io.now
        + Duration::from_millis(
            second.saturating_add(1).saturating_mul(1000).saturating_sub(core.io.unix_ms()),
        )
}

fn lag_s(core: &Core) -> u64 {
    if core.net.tells_time() { MARK_SLACK_S } else { UNCORRECTED_SLACK_S }
}

/// Whether the rounds so far have passed over an epoch or a channel that we know of now.
pub fn is_outdated(
    fold: &Fold,
    progress: &Progress,
    sight: &Sight,
    channels: &[ChannelId],
) -> bool {
    let is_old = |it| {
        rules::first_second(&fold.authority, it).saturating_add(MARK_SLACK_S) < progress.next_s
    };
    sight.opened_before(progress.next_s) > progress.rotations
        || progress.unasked(channels).any(is_old)
}

/// A round for the newest time in which enough relays to save a message are unread, and some of them can be read now.
///
/// Time for which we have read none is most likely in others' tallies, so only what lies before `wanted_before` counts.
pub fn going_back(
    core: &Core,
    fold: &Fold,
    (progress, sight): (&Progress, &Sight),
    wanted_before: u64,
) -> Option<Plan> {
    let relays = Vec::from_iter(core.net.urls().map(|(relay, url)| {
        let sources = [Source::of(&url), Source::after_loss(&url)];
        (relay, sources, claims::claimable(core, fold, relay, &url))
    }));
    let readable = claims::readable(core);
    let helpful = |second: u64, read: &BTreeSet<Source>| -> RelaySet {
        let claim = |all: &[Read]| all.iter().find(|it| it.seconds().contains(&second)).copied();
        // What was read of a store that has since been given up says nothing of the one that was accepted in its place.
        let unread = relays.iter().filter(|(_, sources, claimable)| match claim(claimable) {
            Some(claim) => !read.contains(&claim.source),
            None => !sources.iter().any(|source| read.contains(source)),
        });
        let are_enough = unread.clone().count() >= core.saved_acks();
        let helpful =
            unread.filter(|it| are_enough && claim(&it.2).is_some() && readable.contains(it.0));
        helpful.map(|it| it.0).collect()
    };
    let spans = relays.iter().flat_map(|it| &it.2).map(Read::seconds);
    let edges = spans.chain(sight.blind.iter().cloned());
    let turns =
        edges.flat_map(|it| [*it.start(), it.end().saturating_add(1)]).chain([wanted_before]);
    let seconds = progress.newest(turns, |second, read| {
        (second < wanted_before || !read.is_empty())
            && !sight.is_blind_at(second)
            && !helpful(second, read).is_empty()
    })?;
    let sources = helpful(*seconds.end(), &progress.sources_at(*seconds.end()));
    let settled = *seconds.end();
    Some(Plan {
        kind: Kind::Back,
        seconds,
        settled,
        sources,
        signs_silences: true,
        is_asked: false,
    })
}
