//! When the relays are visited, and what is done with what they hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use folkmoot_client::{Beckoned, Membership, RelayStatus};
use folkmoot_protocol::ids::{CommunityId, EventId, Scope};
use folkmoot_runtime::Snapshot;
use folkmoot_runtime::devices::Record;
use folkmoot_runtime::host::{Instant, timeout};
use folkmoot_session::api::to_ms;
use folkmoot_session::names;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;

use super::{ACCOUNT, Devices, Wishes, notes};
use crate::limits::{
    ALONE_ROUND_GAP, ASKED_ROUND_GAP, BECKONED_ROUND_GAP, DEVICES_POLL, FAILED_ROUND_GAP,
    FIRST_ROUND_IN_A_BROWSER, LISTING_PATIENCE, MARKS_ROUND_GAP, MENTION_ROUND_GAP,
    READ_MENTION_ROUND_GAP, RELIST_AFTER,
};
use crate::seat::Seat;
use crate::{Account, lock, now_ms};

/// The relays to visit, each with the communities that use it.
pub(super) type Tour = BTreeMap<String, Vec<CommunityId>>;

struct Rounds {
    devices: Arc<Devices>,
    last: Instant,
    /// The relays that a round has tried since the start.
    visited: BTreeSet<String>,
    /// How long after the last round to repeat it, if a community's relays all failed, or the list may yet tell of a request.
    retry: Option<Duration>,
    /// The entries of the list that a community which is out of reach has been pointed to.
    followed: BTreeSet<(Vec<String>, Option<EventId>)>,
    /// The unread mentions, and when their number last rose. The member may read them on another device.
    mentions: usize,
    mentioned: Instant,
}

/// Runs for as long as the account is open.
pub async fn keep_in_step(account: Weak<Account>, devices: Arc<Devices>, is_opening: bool) {
    if is_opening && cfg!(target_family = "wasm") {
        folkmoot_runtime::host::sleep(FIRST_ROUND_IN_A_BROWSER).await;
    }
    let (last, visited, followed) = (Instant::now(), BTreeSet::new(), BTreeSet::new());
    let mut rounds =
        Rounds { devices, last, visited, retry: None, followed, mentions: 0, mentioned: last };
    let mut reported = None;
    while let Some(account) = account.upgrade().filter(|account| !account.is_closed()) {
        let trouble = rounds.step(&account).await.err().map(|error| format!("{error:#}"));
        if let Some(new) = trouble.as_ref().filter(|_| trouble != reported) {
            tracing::warn!("cannot keep in step with other devices: {new}");
        }
        reported = trouble;
        // What a backup can restore also changes when a community leaves a relay, which begins no round.
        account.push_summary();
        drop(account);
        _ = timeout(DEVICES_POLL, rounds.devices.wished.notified()).await;
    }
}

impl Rounds {
    async fn step(&mut self, account: &Account) -> Result<()> {
        let tour = self.devices.look_around(account).await;
        account.drop_stale().await;
        // A round can take long, and a tab is closed without notice.
        let stored = self.devices.store().await;
        let mentions = account.seats().iter().map(|seat| seat.unread_mentions()).sum();
        if std::mem::replace(&mut self.mentions, mentions) < mentions {
            self.mentioned = Instant::now();
        }
        match self.due(tour.clone()) {
            Some(tour) => self.round(account, tour).await?,
            None if lock(&self.devices.wishes).restarted.is_empty() => return stored,
            None => self.refill(account, tour).await?,
        }
        self.devices.store().await
    }

    /// Visits the relays that have restarted, since nobody else can give them the member's records again.
    async fn refill(&self, account: &Account, tour: Tour) -> Result<()> {
        let restarted = std::mem::take(&mut lock(&self.devices.wishes).restarted);
        let due = tour.iter().filter(|(url, _)| restarted.contains(*url));
        let visits = Vec::from_iter(due.map(|(url, ids)| self.devices.visit(url, ids)));
        join_all(visits).await;
        self.devices.apply(account).await
    }

    /// The part of `tour` that is due now. A member with one device is spared nearly every round.
    fn due(&mut self, mut tour: Tour) -> Option<Tour> {
        let since = self.last.elapsed();
        let is_alone = self.devices.others() == 0
            && !self.devices.has_granted.load(Ordering::Relaxed)
            && !lock(&self.devices.notes).may_have_a_twin(now_ms());
        let unread_for = self.mentioned.elapsed();
        let may_be_read = !is_alone
            && self.mentions > 0
            && since.min(unread_for) >= (unread_for / 2).clamp(MENTION_ROUND_GAP, ALONE_ROUND_GAP);
        let mut wishes = lock(&self.devices.wishes);
        let is_all_due = wishes.is_changed
            || wishes.is_beckoned && since >= BECKONED_ROUND_GAP
            || may_be_read
            || tour.keys().any(|url| !self.visited.contains(url))
            || self.retry.is_some_and(|pause| since >= pause)
            || wishes.is_asked && since >= if is_alone { ALONE_ROUND_GAP } else { ASKED_ROUND_GAP };
        if is_all_due {
            *wishes = Wishes::default();
            return Some(tour);
        }
        let gap = if wishes.has_read_a_mention { READ_MENTION_ROUND_GAP } else { MARKS_ROUND_GAP };
        (!is_alone && !wishes.read.is_empty() && since >= gap).then(|| {
            wishes.has_read_a_mention = false;
            let read = std::mem::take(&mut wishes.read);
            tour.retain(|_, communities| communities.iter().any(|id| read.contains(id)));
            tour
        })
    }

    async fn round(&mut self, account: &Account, mut tour: Tour) -> Result<()> {
        let devices = self.devices.clone();
        lock(&devices.notes).note_in_use(now_ms());
        // If a crash lost this device's id after the relays had it, it would pass for a second device, and no backup be asked for.
        if self.visited.is_empty() {
            devices.store().await?;
        }
        self.visited.extend(tour.keys().cloned());
        for url in lock(&devices.notes).take_outdated() {
            tour.entry(url).or_default();
        }
        let visited = BTreeSet::from_iter(tour.values().flatten().copied());
        let mut unserved = visited.clone();
        let visit = async |url: String, communities: Vec<CommunityId>| {
            devices.visit(&url, &communities).await.then_some(communities)
        };
        let mut visits = FuturesUnordered::new();
        for (url, communities) in tour {
            visits.push(visit(url, communities));
        }
        let (has_relays, mut has_answer) = (!visits.is_empty(), false);
        let mut outcome = devices.apply(account).await;
        while let Some(served) = visits.next().await {
            has_answer |= served.is_some();
            unserved.retain(|id| !served.iter().flatten().any(|served| served == id));
            outcome = outcome.and(devices.apply(account).await);
        }
        let longer = |pause: Duration| (pause * 2).min(ALONE_ROUND_GAP);
        devices.has_looked.fetch_or(has_relays, Ordering::Relaxed);
        let is_unfinished = !unserved.is_empty()
            || has_relays && (!has_answer || !lock(&devices.notes).unheard_of().is_empty());
        self.retry = is_unfinished.then(|| self.retry.map_or(FAILED_ROUND_GAP, longer));
        self.last = Instant::now();
        let served = &visited - &unserved;
        for seat in account.seats().iter().filter(|seat| served.contains(&seat.community.id())) {
            outcome = outcome.and(devices.beckon(seat).await);
        }
        outcome.and(self.follow_moves(account).await)
    }

    /// A device that has slept through a change of relays may find the old ones gone, and the new ones only in the list.
    async fn follow_moves(&mut self, account: &Account) -> Result<()> {
        let listed = Vec::from_iter(notes::addresses(&lock(&self.devices.notes).account));
        for address in listed {
            let Ok(seat) = account.seat(address.community) else { continue };
            let Snapshot { status, view, .. } = seat.community.stored_snapshot().await?;
            if !status.caught_up
                && view.relays() != address.relays
                && self.followed.insert((address.relays.clone(), address.epoch))
            {
                seat.community.follow_link(&self.devices.home, address).await?;
            }
        }
        Ok(())
    }
}

impl Devices {
    /// Brings the notes up to date with this device, and says which relays should hold them.
    pub async fn look_around(&self, account: &Account) -> Tour {
        // A backup will look for the list on the relays that it names, however old.
        let mut is_changed = false;
        for url in self.home.backed_up_relays().values().flatten() {
            is_changed |= lock(&self.notes).note_backup_relay(url, now_ms());
        }
        let mut tour =
            Tour::from_iter(lock(&self.notes).backup_relays().map(|url| (url, Vec::new())));
        let (mut disputed, mut corrections) = (BTreeMap::new(), Vec::new());
        for seat in account.seats() {
            let Ok(Snapshot { status, view, address }) = seat.community.stored_snapshot().await
            else {
                continue;
            };
            if lock(&self.notes).hold(address.community)
                && let Err(error) = self.note_earlier_marks(&seat).await
            {
                tracing::warn!("cannot tell other devices what was read before: {error}");
            }
            if status.membership != Membership::Member {
                // She may be let in after this device is lost.
                let is_asking =
                    matches!(status.membership, Membership::Joining(it) if it.is_waiting());
                if status.caught_up && status.membership != Membership::Leaving {
                    let (id, waiting) = (address.community, is_asking.then_some(address));
                    is_changed |= lock(&self.notes).note_request(id, waiting, now_ms());
                }
                continue;
            }
            if let Ok(Beckoned { times, .. }) = seat.community.beckoned().await
                && lock(&self.beckoned).insert(address.community, times).unwrap_or(0) < times
            {
                lock(&self.wishes).is_beckoned = true;
            }
            for url in &address.relays {
                tour.entry(url.clone()).or_default().push(address.community);
            }
            self.note_runs(address.community, &status.relays);
            let joined_ms = to_ms(names::account(&view, view.me()).joined_at);
            corrections.extend(seat.community.checked_clock_correction_ms().await);
            let (mut notes, id) = (lock(&self.notes), address.community);
            // While she was out, another device may have unlisted it.
            let removals = view.authority().removals(Scope::Community, view.me()).len();
            is_changed |=
                lock(&self.removals).insert(id, removals) != Some(removals) && removals > 0;
            // Either this device has yet to see the member leave, or the other was wrong.
            if status.caught_up && notes.was_unlisted_since(id, joined_ms) {
                let since = lock(&self.disputed).get(&id).copied().unwrap_or_else(Instant::now);
                disputed.insert(id, since);
                is_changed |= since.elapsed() >= RELIST_AFTER && notes.list(address, now_ms());
            } else if status.caught_up {
                is_changed |= notes.list(address, now_ms());
            } else if !notes.knows_of(address.community) {
                // It may be out of date, so it is dated to lose to any other device's entry.
                is_changed |= notes.list(address, 0);
            }
        }
        *lock(&self.disputed) = disputed;
        corrections.sort_unstable();
        if let Some(&median) = corrections.get(corrections.len() / 2) {
            self.correction_ms.store(median, Ordering::Relaxed);
        }
        is_changed |= self.note_name(&mut lock(&self.notes));
        lock(&self.wishes).is_changed |= is_changed;
        tour
    }

    /// Gives the relays that a new backup names this device's requests to join, without waiting for a round. Only those tell
    /// a restored device that she has asked, and this one may be closed as soon as the backup is saved.
    pub async fn list_requests(&self, account: &Account) {
        let tour = self.look_around(account).await;
        lock(&self.notes).note_in_use(now_ms());
        // As in a round, the relays must not have this device's id before its disk does.
        if lock(&self.notes).is_asking() && self.store().await.is_ok() {
            let visits = Vec::from_iter(tour.iter().map(|(url, ids)| self.visit(url, ids)));
            let mut visits = FuturesUnordered::from_iter(visits);
            let first = async { while visits.next().await == Some(false) {} };
            _ = timeout(LISTING_PATIENCE, first).await;
        }
    }

    /// Leaves the relays this device's last marks, and word that it is gone. Or the others would count on it as a copy of the key.
    pub async fn sign_out(&self, account: &Account) {
        let tour = self.look_around(account).await;
        lock(&self.notes).note_signing_out(now_ms());
        let visits = Vec::from_iter(tour.iter().map(|(url, ids)| self.visit(url, ids)));
        _ = timeout(LISTING_PATIENCE, join_all(visits)).await;
    }

    /// Has the other devices make a round, if its relays have just been given a name or a device that they cannot know of.
    async fn beckon(&self, seat: &Seat) -> Result<()> {
        let (id, beckoned) = (seat.community.id(), seat.community.beckoned().await?);
        let (named_ms, is_stranger) = {
            let notes = lock(&self.notes);
            (notes.named_ms(), notes.is_stranger_in(id, now_ms()))
        };
        if !is_stranger && named_ms <= beckoned.named_ms {
            return Ok(());
        } else if seat.community.beckon(named_ms).await? && is_stranger {
            lock(&self.notes).note_introduced(id);
        }
        Ok(())
    }

    fn note_runs(&self, id: CommunityId, relays: &[RelayStatus]) {
        for (url, run) in relays.iter().filter_map(|relay| Some((&relay.url, relay.run?))) {
            let earlier = lock(&self.runs).insert((id, url.clone()), run);
            if earlier.map_or_else(|| lock(&self.missed).contains(url), |earlier| earlier != run) {
                lock(&self.wishes).restarted.insert(url.clone());
            }
        }
    }

    fn note_name(&self, notes: &mut notes::Notes) -> bool {
        let now_ms = now_ms().saturating_add_signed(self.correction_ms());
        notes.note_name(self.home.dated_name(now_ms), now_ms)
    }

    async fn note_earlier_marks(&self, seat: &Seat) -> Result<()> {
        for mark in seat.community.marks().await? {
            let before_mention = mark.first_mention.map(|first| first.at_ms.saturating_sub(1));
            let until = mark.read_ms.min(before_mention.unwrap_or(u64::MAX));
            if until > 0 {
                self.note_shown(seat.community.id(), mark.channel, 0..=until);
            }
        }
        Ok(())
    }

    /// Makes this device agree with the notes.
    pub async fn apply(&self, account: &Account) -> Result<()> {
        let (name, lacking) = {
            let mut notes = lock(&self.notes);
            lock(&self.wishes).is_changed |= self.note_name(&mut notes);
            let listed = notes::addresses(&notes.account);
            let lacking = listed.filter(|address| !notes.has_held(address.community));
            (notes.new_name(), Vec::from_iter(lacking))
        };
        let mut outcome = account.adopt(name.clone(), lacking).await;
        if let Some((name, _)) = name.filter(|(name, _)| *name == self.home.name()) {
            lock(&self.notes).name = name;
        }
        for seat in account.seats() {
            let shown = lock(&self.notes).shown_elsewhere(seat.community.id());
            outcome = outcome.and(seat.set_shown_elsewhere(shown).await);
        }
        outcome
    }

    /// Opens every community in the list on `relays`, of which one must answer. It writes nothing to them.
    pub async fn restore(&self, account: &Account, relays: &[String]) -> Result<Vec<CommunityId>> {
        let mut reads = FuturesUnordered::new();
        for url in relays {
            reads.push(async move {
                self.take(url, &[]).await.map_err(|error| anyhow!("the relay {url} {error}"))
            });
        }
        let mut outcome = Err(anyhow!("no relay was named"));
        // All are waited for, since a community that shares one of them is listed only there.
        while let Some(shelf) = reads.next().await {
            outcome = match shelf {
                Ok(shelf) => Ok(outcome.unwrap_or(false) || shelf.get::<Record>(ACCOUNT).is_some()),
                Err(error) => outcome.map_err(|_| error),
            };
        }
        // Any one relay's list may be old. The notes have the newest entries of all.
        let (has_list, listed) =
            (outcome?, Vec::from_iter(notes::addresses(&lock(&self.notes).account)));
        ensure!(
            has_list && !listed.is_empty(),
            "no community of this key is listed there. Try another relay, or paste an invite"
        );
        let ids = listed.iter().map(|address| address.community).collect();
        // One that is open already may have moved, which a round sees to.
        self.wish(|wishes| wishes.is_changed = true);
        account.adopt(None, listed).await?;
        self.apply(account).await?;
        Ok(ids)
    }
}
