//! Learning that channels have a new post, without following them.
//!
//! A relay with alerts says once that a channel has something, and is then [asked](look) what it is. Other relays take turns to be
//! asked about all channels. Each is asked only about the time since its own last answer, which is kept on disk, so a channel
//! that has been quiet for a year costs no more than one that was read yesterday.
//!
//! A mark takes an envelope. So only [those](watched) are looked for that the caller can show, however many channels are busy.

mod batches;
mod directory;
mod kept;
mod look;
mod quiet;
mod rows;
mod tally;
mod turns;
mod watched;

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_pool::{Alert, Alerts};
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};

use self::directory::{Directory, Terms};
use self::kept::{KeptMark, KeptMarks};
use self::look::{Look, Progress};
use self::quiet::{Quiet, Quiets, Shown};
use self::rows::Rows;
use self::tally::Watch;
use self::turns::Turns;
use self::watched::{Change, Round, Watched};
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::address_use::AddressUse;
use crate::keys::epochs::Epochs;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{AlertFor, Incoming, RelayId, RelaySet};
use crate::{Connection, Event, Watchlist};

type Secrets = BTreeMap<Scope, Vec<AddressUse>>;

#[derive(Debug)]
struct Asking {
    url: String,
    look: Look,
    /// The channels that it asks about, and whether the relay's last answer had each. Alerts have answered for the rest.
    listed: BTreeMap<ChannelId, bool>,
    /// What the answer will show, of the channels in which it has no news.
    quiet: Quiet,
    /// If the relay has alerts, the offset that they had reached.
    offset: Option<u64>,
    /// That holds for this connection, and this version of the directory.
    holds_for: (Option<Connection>, u64),
    /// Its alerts went further back than its last answer, so news in vain is not its doing.
    is_excused: bool,
    round: Round,
}

#[derive(Debug, Default)]
pub struct Unread {
    watched: Watched,
    /// Whether some channels have been added to those since the stored marks were last gone through, and whether some have gone
    /// since the alerts were.
    has_grown: bool,
    has_shrunk: bool,
    /// The Unix millisecond of the news last reported in each channel, and of what has since been passed on to a follower.
    reported: BTreeMap<ChannelId, u64>,
    passed_on: BTreeMap<ChannelId, u64>,
    pub quiets: Quiets,
    /// More than one only if a relay is slow, or in the first round of polls, which waits for none.
    asking: BTreeMap<RelayId, Asking>,
    /// The list of relays in use.
    list: Option<EventId>,
    pub kept: KeptMarks,
    turns: Turns,
    directory: Directory,
    is_resting: bool,
}

impl Unread {
    pub fn watch(&mut self, watchlist: Watchlist) {
        let change = self.watched.set(watchlist);
        self.note_change(change);
    }

    fn note_change(&mut self, Change { added, has_shrunk, moved_back }: Change) {
        moved_back.iter().for_each(|&channel| self.quiets.forget(channel));
        for asking in self.asking.values_mut().filter(|_| has_shrunk || !moved_back.is_empty()) {
            asking.quiet.channels.retain(|channel| !moved_back.contains(channel));
            asking.look.keep_to(|&channel| self.watched.get(channel).is_some());
        }
        if added >= UNREAD_ARMED_FROM {
            self.turns.unarmed = RelaySet::ALL;
        }
        if added > 0 || !moved_back.is_empty() {
            self.turns.hurry();
        }
        self.has_grown |= added > 0;
        self.has_shrunk |= has_shrunk;
    }

    /// The member has been given whatever was reported there. If that was no new post after all, but a second sealing of an old
    /// one or a heap of reactions, no read mark will ever pass it.
    pub fn note_followed(&mut self, channel: ChannelId) {
        self.passed_on.extend(self.reported.remove_entry(&channel));
    }

    pub fn receive(&mut self, core: &Core, fold: &Fold, keys: &Keys, incoming: Incoming) {
        if let Some(asking) = self.asking.get_mut(&incoming.receipt.relay) {
            asking.look.receive(core, fold, keys, incoming.event);
        }
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, epochs: &Epochs) {
        if std::mem::replace(&mut self.list, core.net.list_edit()) != self.list {
            self.turns = Turns::default();
        }
        if fold.news.in_fold() || keys.have_grown {
            self.directory.outdate(fold);
        }
        if std::mem::replace(&mut self.is_resting, core.net.is_resting()) && !self.is_resting {
            self.turns.review();
        } else if keys.have_grown && !self.watched.channels().is_empty() {
            self.turns.review_soon(core);
        }
        for relay in Vec::from_iter(self.asking.keys().copied()) {
            self.drive_look(core, fold, keys, epochs, relay);
        }
        // A key that is about to open may lead to more addresses.
        while fold.is_settled() && !epochs.is_opening() {
            if std::mem::take(&mut self.has_grown) {
                let unread = self.kept.take_unread(&mut core.io, fold, &self.watched);
                self.report(core, unread);
            }
            if self.watched.channels().is_empty() {
                break;
            }
            let asking = self.asking.keys().copied().collect();
            let Some(relay) = self.turns.next(core, asking) else { break };
            self.directory.update(fold, keys, core.io.now);
            if let Some(asking) = self.ask(core, fold, keys, relay) {
                self.turns.begin(core, relay, asking.offset.is_some());
                self.asking.insert(relay, asking);
                self.drive_look(core, fold, keys, epochs, relay);
            }
        }
        if std::mem::take(&mut self.has_shrunk) {
            self.disarm(core);
        }
        self.quiets.drive(core);
    }

    /// Each channel comes with the Unix millisecond of its news.
    fn report(&mut self, core: &mut Core, unread: Vec<(ChannelId, u64)>) {
        for &(channel, sent_ms) in &unread {
            self.reported.insert(channel, sent_ms.min(core.io.unix_ms()));
            core.io.emit(Event::Unread(channel));
        }
        if !unread.is_empty() {
            let change = self.watched.strike(&unread.into_iter().map(|it| it.0).collect());
            self.note_change(change);
        }
    }

    fn drive_look(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        epochs: &Epochs,
        relay: RelayId,
    ) {
        while let Some(Asking { look, .. }) = self.asking.get_mut(&relay) {
            let (progress, mut unread) = (look.drive(core, fold, keys, epochs), Vec::new());
            for (channel, (sent_ms, post)) in look.take_news() {
                if self.watched.get(channel).is_some_and(|it| it.read_ms < sent_ms) {
                    unread.push((channel, sent_ms));
                    if let Some((author, id)) = post {
                        let mark = KeptMark { author, id, sent_ms, found_s: core.io.unix_s() };
                        self.kept.keep(&mut core.io, channel, mark);
                    }
                }
            }
            self.report(core, unread);
            match progress {
                Progress::Running => return,
                Progress::Answered => {}
                Progress::Whole => self.end(core, relay, !core.net.emptied().contains(relay)),
                Progress::Failed => self.end(core, relay, false),
            }
        }
    }

    /// `counts` says whether the relay's answer shows what it lacks.
    fn end(&mut self, core: &mut Core, relay: RelayId, counts: bool) {
        let Some(asking) = self.asking.remove(&relay) else { return };
        let Asking { url, look, listed, mut quiet, offset, holds_for, is_excused, round } = asking;
        let in_vain = Vec::from_iter(listed.iter().filter(|(channel, _)| look.is_quiet(**channel)));
        // A channel that has just been read or has just come on screen must be asked about once, which is not the relay's doing.
        let again = in_vain.iter().filter(|(_, is_again)| **is_again && !is_excused).count();
        quiet.channels.retain(|channel| !listed.contains_key(channel) || look.is_quiet(*channel));
        if listed.len() >= UNREAD_LATEST_FROM {
            self.turns.misleading = match 2 * again > listed.len() {
                true => self.turns.misleading | relay.into(),
                false => self.turns.misleading - relay.into(),
            };
        }
        match offset {
            None => self.turns.end_poll(core),
            Some(_) if !counts && !listed.is_empty() => self.turns.rest(core, relay, in_vain.len()),
            Some(_) if again > 0 => self.turns.rest(core, relay, again),
            Some(_) => {}
        }
        let change = self.watched.note_answered(round);
        self.note_change(change);
        if !counts {
            return;
        }
        // The look has seen whatever those channels had below the offset, so that is not told of again.
        if let Some(from) = offset.filter(|_| !in_vain.is_empty()) {
            let holds = holds_for == (core.net.connection(relay), self.directory.version);
            let from = if holds { from } else { 0 };
            let mut watched = Rows::of(self.watched.channels());
            let still = quiet.channels.iter().filter(|&&it| watched.find(it).is_some());
            self.arm(core, relay, &Vec::from_iter(still.copied()), quiet.before, from);
        }
        self.quiets.note(url, quiet, core.io.now);
    }

    fn arm(&self, core: &mut Core, relay: RelayId, channels: &[ChannelId], since: u64, from: u64) {
        let interval = core.net.alert_interval();
        let alerts = self.directory.alerts(channels, Terms { since, from, interval });
        core.net.set_alerts(relay, AlertFor::Posts, alerts, &core.io);
    }

    /// Spares the relays the telling of news that is no longer wanted.
    fn disarm(&self, core: &mut Core) {
        let channels = self.watched.channels();
        let is_wide = |it: &Alert| it.armed.iter().count() >= channels.len() + UNREAD_DISARMED_FROM;
        for relay in core.net.reachable().iter() {
            let alerts = match core.net.alerts(relay, AlertFor::Posts) {
                Alerts::Standing { .. } | Alerts::Unanswered(_) if channels.is_empty() => {
                    Vec::new()
                }
                Alerts::Standing { alerts, .. } if alerts.iter().any(is_wide) => {
                    alerts.iter().map(|alert| self.directory.narrowed(alert, channels)).collect()
                }
                _ => continue,
            };
            core.net.set_alerts(relay, AlertFor::Posts, alerts, &core.io);
        }
    }

    /// Nothing if the relay must first answer its alerts.
    fn ask(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, relay: RelayId) -> Option<Asking> {
        let url = core.net.urls_of(relay.into()).pop().expect("a relay in reach has a URL");
        let (secrets, now) = (&self.directory.secrets, core.io.unix_s());
        // What one store has shown says nothing of another.
        let store = core.net.incarnation(relay).map_or(0, |run| u32::from_le_bytes(run.store().0));
        let premises = |before| premises(fold, secrets, before) ^ u64::from(store);
        // An answer from the future was noted by a fast clock.
        self.quiets.check(&url, |before, stored| before <= now && stored == premises(before));
        let earlier = self.quiets.of(&url);
        let answered_before = earlier.as_ref().map_or(0, |shown| shown.before);
        let mut watches = self.watches(fold, keys, earlier);
        let channels = Vec::from_iter(watches.iter().map(|(channel, _)| *channel));
        let (mut answered_s, mut offset) = (now, None);
        if !turns::polled(core).contains(relay) {
            let since = alerts_since(&watches, answered_before)?;
            let interval = core.net.alert_interval();
            match core.net.alerts(relay, AlertFor::Posts) {
                Alerts::Unanswered(_) => return None,
                Alerts::Standing { alerts, as_of, offset: told }
                    if !self.turns.unarmed.contains(relay)
                        && self.directory.is_named_by(alerts, since)
                        && alerts.iter().all(|alert| alert.interval == interval) =>
                {
                    // What lies below an alert's offset was judged by the read marks of an earlier look.
                    let is_whole = alerts.iter().all(|alert| alert.from == 0);
                    let mut is_quiet = self.directory.quiet_by(alerts);
                    watches.retain(|&(channel, watch)| {
                        !((is_whole || watch.is_current) && is_quiet(channel, watch.since()))
                    });
                    answered_s =
                        now.saturating_sub((core.io.now - as_of).as_secs().saturating_add(1));
                    offset = Some(told);
                }
                _ => {
                    self.arm(core, relay, &channels, since, 0);
                    self.turns.note_armed(relay);
                    return None;
                }
            }
        }
        let slack = if core.net.tells_time() { RESUME_SLACK_S } else { UNCORRECTED_SLACK_S };
        let before = answered_s.saturating_sub(slack);
        let quiet = Quiet { channels, before, premises: premises(before) };
        let watches = BTreeMap::from_iter(watches);
        let listed = BTreeMap::from_iter(watches.iter().map(|(&it, watch)| (it, watch.is_current)));
        let holds_for = (core.net.connection(relay), self.directory.version);
        let asks_for_latest = offset.is_some() && !self.turns.misleading.contains(relay);
        let mut look = Look::new(core, fold, (relay, asks_for_latest), watches, secrets);
        let is_first = !self.turns.asked.contains(relay);
        if is_first || listed.values().any(|is_current| !is_current) {
            look.take_copies();
        }
        let (is_excused, round) =
            (is_first || self.turns.rearmed.contains(relay), self.watched.round);
        Some(Asking { url, look, listed, quiet, offset, holds_for, is_excused, round })
    }

    /// For the watched channels whose addresses we know, in order, given what a relay has shown earlier.
    fn watches(
        &self,
        fold: &Fold,
        keys: &Keys,
        mut earlier: Option<Shown<'_>>,
    ) -> Vec<(ChannelId, Watch)> {
        let is_located = |scope: &Scope| {
            fold.authority.epoch(*scope).is_some_and(|epoch| keys.keyring.text_key(epoch).is_some())
        };
        let scopes = BTreeSet::from_iter(self.directory.secrets.keys().copied().filter(is_located));
        let mut watches = Vec::with_capacity(self.watched.channels().len());
        for (channel, entry) in self.watched.iter().filter(|(it, _)| scopes.contains(&it.scope())) {
            let quiet_before = earlier.as_mut().and_then(|shown| shown.quiet_before(channel));
            let is_current = earlier.as_ref().is_some_and(|it| Some(it.before) == quiet_before);
            let read_ms = entry.read_ms.max(self.passed_on.get(&channel).copied().unwrap_or(0));
            watches
                .push((channel, Watch { read_ms, quiet_before, is_current, place: entry.place }));
        }
        watches
    }
}

/// The Unix second from which a relay's alerts are to tell, if its last answer covered the time `before` one.
///
/// Going further back brings news of what it has answered for. So a few channels that need that are asked about instead.
fn alerts_since(watches: &[(ChannelId, Watch)], before: u64) -> Option<u64> {
    let seconds = watches.iter().map(|(_, watch)| watch.since());
    let are_few = seconds.clone().filter(|&since| since < before).count() < UNREAD_ARMED_FROM;
    seconds.clone().filter(|&since| are_few && since >= before).min().or(seconds.min())
}

/// Stands for the list of relays, and for how many of `secrets` claim to have come into use before this Unix second.
///
/// If another secret turns up, an answer has left it out. If the list changes, the relay may have been given what others held.
fn premises(fold: &Fold, secrets: &Secrets, before: u64) -> u64 {
    let first = secrets.values().flatten().map(|used| used.span.first_at);
    let list = fold.relay_list_edit().and_then(|edit| edit.0.first_chunk().copied());
    first.filter(|&at| at < before).count() as u64 ^ list.map_or(0, u64::from_le_bytes)
}
