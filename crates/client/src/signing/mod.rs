//! Signing control events, and answering for them until a majority of the relays has them.

pub mod actions;
pub mod confirmation;
mod delayed;
mod pen;
pub mod removals;
mod reread;
pub mod steps;
pub mod warrants;

use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::control::{Action, ControlEvent, SealedText};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::keys::TextError;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::NostrId;
use tracing::warn;

pub use self::delayed::former_staff_among;
pub use self::pen::{Pen, Signed};
pub use self::reread::{EndingPermit, Reread};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::relay_list::{RelayList, saving_relays};
use crate::log::{Log, gate, newcomers};
use crate::net::batching::is_throttled;
use crate::record::Key;
use crate::wake::{Change, Part};
use crate::{Connection, Refusal};

#[derive(Debug)]
struct Unsaved {
    event: Arc<ControlEvent>,
    /// Its envelope, and when that was made.
    sent: Option<(NostrId, Duration)>,
    /// What we were adding to our clock when that envelope was dated.
    correction_ms: i64,
    /// When it was signed, or read from the disk.
    taken_on: Duration,
    /// When it was signed, or last found not to be [overtaken](delayed), if that was in this run.
    checked: Option<Duration>,
    /// It has had an envelope in this run, and a relay has acknowledged one.
    was_offered: bool,
    was_taken: bool,
    is_suspended: bool,
    /// We took it on without all of its past, and have yet to review it. Its parent may have been discarded.
    is_orphan: bool,
}

impl Unsaved {
    fn new(fold: &Fold, event: Arc<ControlEvent>, now: Duration) -> Self {
        let is_orphan = !fold.authority.is_placed(event.id());
        let (taken_on, checked, was_taken, is_suspended) = (now, Some(now), false, false);
        Self {
            event,
            sent: None,
            correction_ms: 0,
            taken_on,
            checked,
            was_offered: false,
            was_taken,
            is_suspended,
            is_orphan,
        }
    }
}

#[derive(Debug, Default)]
pub struct Signer {
    pub log: Log,
    unsaved: Vec<Unsaved>,
    /// Saved, and still to be [confirmed](confirmation). Their records are kept until then.
    unconfirmed: Vec<EventId>,
    /// Nothing new goes out before this, while the ending of a term waits for its rotation.
    withheld_until: Duration,
    /// Signs the envelopes of an unsaved succession, since clients do not yet listen to the heir.
    pub recovery_key: Option<SecretKey>,
    latest: LatestSecond,
    /// Those that we had when an event was last unsaved.
    connections: Vec<Connection>,
    /// Something was delayed at our last turn, so its review has been asked for.
    was_delayed: bool,
    /// Since when that has waited only for what former staff have published.
    awaits_targets: Option<Duration>,
}

/// How many of our envelopes have the newest date, which is a Unix second.
///
/// A member who [polls](crate::sync::busy_staff) for them reads only so many of one second, in no order. Our last event leads to
/// all the others, so it waits for a second that has room.
#[derive(Debug, Default)]
struct LatestSecond {
    date: u64,
    envelopes: u32,
}

impl LatestSecond {
    fn count(&mut self, date: u64) {
        let before = if self.date == date { self.envelopes } else { 0 };
        *self = Self { date, envelopes: before + 1 };
    }

    fn is_full(&self, date: u64) -> bool {
        self.date == date && self.envelopes >= ENVELOPES_OF_A_SECOND
    }
}

impl Signer {
    pub fn pen(&self) -> Pen<'_> {
        Pen::new(self)
    }

    /// Takes on what a part has signed in its turn.
    pub fn take(&mut self, core: &mut Core, fold: &mut Fold, signed: Vec<Signed>) {
        for each in signed {
            match each {
                Signed::Event(event, step) => {
                    self.log.record_own(core, fold, &step);
                    self.log.unheard.insert(event.id());
                    // What was withheld has waited for this, whoever asked for it.
                    if matches!(event.action(), Action::Rotate { scope: Scope::Community, .. }) {
                        self.withheld_until = Duration::ZERO;
                    }
                    self.unsaved.push(Unsaved::new(fold, event, core.io.now));
                }
                Signed::WithRecoveryKey(key) => self.recovery_key = Some(key),
                Signed::WithheldUntil(time) => self.withheld_until = time,
            }
        }
    }

    /// Signs outside any other part's turn.
    pub fn sign(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        action: Action,
    ) -> Result<EventId, Refusal> {
        let mut pen = self.pen();
        let id = pen.sign(core, fold, action);
        self.take(core, fold, pen.finish());
        id
    }

    /// Takes on the genesis, or an event of ours from before a restart.
    pub fn adopt(&mut self, core: &mut Core, fold: &mut Fold, event: Arc<ControlEvent>) -> EventId {
        let id = self.put_back(core, fold, event);
        self.unsaved.last_mut().into_iter().for_each(|adopted| adopted.checked = None);
        id
    }

    /// Takes on an event of ours that may go out as it is.
    pub fn put_back(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        event: Arc<ControlEvent>,
    ) -> EventId {
        let mut pen = self.pen();
        let id = pen.place(core, fold, event);
        self.take(core, fold, pen.finish());
        id
    }

    pub fn is_saved(&self, id: EventId) -> bool {
        self.unsaved_ids().all(|unsaved| unsaved != id)
    }

    pub fn unsaved_events(&self) -> impl Iterator<Item = &Arc<ControlEvent>> {
        self.unsaved.iter().map(|each| &each.event)
    }

    pub fn unsaved_ids(&self) -> impl Iterator<Item = EventId> {
        self.unsaved.iter().map(|unsaved| unsaved.event.id())
    }

    pub fn unsaved(&self) -> usize {
        self.unsaved.len()
    }

    /// Signs one merge after the restrictions and the [change of relays](crate::log::list_change) that have been saved.
    pub fn confirm(&mut self, core: &mut Core, fold: &mut Fold) {
        if self.unconfirmed.is_empty()
            || self.pen().has_unsaved_restriction()
            || !core.net.is_on_listed_relays()
        {
            return;
        }
        if let Err(refusal) = self.sign(core, fold, Action::Merge { packed: false }) {
            warn!(%refusal, "cannot confirm that a restriction is saved");
        }
        self.unconfirmed.drain(..).for_each(|id| core.io.delete(Key::Unsaved(id)));
        core.io.raise(Change::Progress(Part::Signer));
    }

    pub fn drive(&mut self, core: &mut Core, fold: &mut Fold) {
        if self.unsaved.is_empty() && self.recovery_key.is_none() {
            return;
        }
        self.unsaved.retain_mut(|Unsaved { event, sent, was_taken, .. }| {
            if sent.is_some_and(|(envelope, _)| core.net.acks(&envelope) > 0) {
                *was_taken = true;
                gate::open(core, fold, event.id());
            }
            let change = fold.list_change.as_ref().filter(|change| change.edit == event.id());
            if change.zip(*sent).is_some_and(|(it, (id, _))| it.is_known_by(core.net.acks(&id))) {
                core.net.set_list_in_doubt(false);
            }
            let saved = sent.filter(|(envelope, _)| core.net.acks(envelope) >= core.net.majority());
            let Some((envelope, _)) = saved else { return true };
            if !is_beyond_any_move(core, fold, event, &envelope) {
                core.net.attend(&core.io);
                return true;
            }
            core.net.release(envelope, core.io.now + CONTROL_LIFETIME);
            self.log.unheard.remove(&event.id());
            if change.is_some() || confirmation::is_needed(event) {
                self.unconfirmed.extend([event.id()]);
            } else {
                core.io.delete(Key::Unsaved(event.id()));
            }
            core.io.raise(Change::Progress(Part::Signer));
            false
        });
        let is_needed =
            |key: &SecretKey| self.unsaved.iter().any(|each| each.event.signer() == key.public());
        if self.recovery_key.take_if(|key| !is_needed(key)).is_some() {
            core.io.delete(Key::Recovery);
        }
        // Each of our events has the earlier ones in its past, and is of no use until they have gone.
        let mut priorities = vec![Priority::Refill; self.unsaved.len() + 1];
        for (index, unsaved) in self.unsaved.iter().enumerate().rev() {
            priorities[index] = priorities[index + 1].min(priority(unsaved.event.action()));
        }
        let is_offline = core.net.open().is_empty();
        self.withdraw_stale(core, fold, is_offline);
        let has_delayed = self.has_delayed(core);
        if !std::mem::replace(&mut self.was_delayed, has_delayed) && has_delayed {
            core.io.raise(Change::Progress(Part::Sync));
        }
        let may_publish = core.io.due(self.withheld_until) && !is_offline && !has_delayed;
        let going = if may_publish { self.first_to_wait(core, fold) } else { 0 };
        let may_be_polled = (core.net.all() - core.net.with_feeds()).len() > 1;
        let last_removal = self.unsaved.iter().rposition(|each| each.event.action().is_removal());
        let last = self.unsaved.len().saturating_sub(1);
        for (index, (unsaved, priority)) in self.unsaved.iter_mut().zip(priorities).enumerate() {
            match unsaved.sent {
                // On a slow line a rotation's pieces can take a minute. Under a rate limit they must not be starved.
                Some((envelope, made))
                    if Some(index) <= last_removal
                        && !is_throttled(&core.net, core.io.now)
                        && core.io.due(made + REMOVAL_WAITS) =>
                {
                    core.net.put_first(&envelope)
                }
                Some((envelope, _)) => core.net.hurry(&envelope, priority),
                None if unsaved.is_suspended => {}
                // Rotations are never polled for.
                None if may_be_polled
                    && index == last
                    && priority != Priority::Rotation
                    && self.latest.is_full(core.io.unix_s()) =>
                {
                    let rest =
                        Duration::from_millis(1000_u64.saturating_sub(core.io.unix_ms() % 1000));
                    core.io.wake_at(core.io.now + rest);
                }
                None if index < going => {
                    self.latest.count(core.io.unix_s());
                    unsaved.was_offered = true;
                    unsaved.correction_ms = core.io.correction_ms;
                    unsaved.sent = Some((
                        publish(core, fold, &unsaved.event, priority, self.recovery_key.as_ref()),
                        core.io.now,
                    ));
                }
                None => {}
            }
        }
    }

    fn withdraw_stale(&mut self, core: &mut Core, fold: &mut Fold, is_offline: bool) {
        let mut follows_a_decision = false;
        let before = std::mem::replace(&mut self.connections, core.net.connections().collect());
        let has_reconnected = self.connections.iter().any(|it| !before.contains(it));
        for Unsaved { event, sent, checked, correction_ms, .. } in &mut self.unsaved {
            // The pool would send it on any new connection, and what follows it too.
            let is_unsent = fold.unpublished.contains(&event.id());
            let is_old = checked.is_none_or(|checked| checked + WATCHED <= core.io.now);
            follows_a_decision |= is_unsent
                && delayed::is_decision(event.action())
                && (is_offline || has_reconnected && is_old);
            if let Some((envelope, _)) = sent.take_if(|sent| {
                is_unsent && follows_a_decision || needs_replacing(core, *sent, *correction_ms)
            }) {
                core.net.withdraw(&envelope);
                // Whoever acknowledged it may have lied.
                if self.log.unheard.contains(&event.id()) {
                    gate::close(fold, event.id());
                }
            }
        }
    }

    /// The place of the first unsaved event that may not be offered yet. Those after it would be of no use without it.
    fn first_to_wait(&self, core: &mut Core, fold: &Fold) -> usize {
        let is_decision = |each: &Unsaved| delayed::is_decision(each.event.action());
        let is_unanswered = |each: &&Unsaved| {
            each.was_offered && is_decision(each) && fold.unpublished.contains(&each.event.id())
        };
        let mut new = self.unsaved.iter().enumerate().filter(|(_, each)| {
            each.sent.is_none() && !each.is_suspended && fold.unpublished.contains(&each.event.id())
        });
        let waiting = new.find(|&(index, Unsaved { event, taken_on, .. })| match event.action() {
            // A relay that limits our rate could take it and not the decision, which may then be overtaken.
            Action::Rotate { .. } => (self.unsaved[..index].iter().filter(is_unanswered))
                .any(|earlier| fold.authority.in_past(earlier.event.id(), event.id())),
            // It would hold everyone's sends until our rotation, so it goes out with that. It holds up no ban for long.
            _ if newcomers::is_half_done(&fold.authority, event) => {
                let is_pressed = self.unsaved[index..].iter().any(|later| {
                    is_decision(later) || matches!(later.event.action(), Action::Rotate { .. })
                });
                !core
                    .io
                    .due(*taken_on + if is_pressed { ADMISSION_WAITS } else { CONTROL_LIFETIME })
            }
            _ => false,
        });
        waiting.map_or(self.unsaved.len(), |(index, _)| index)
    }
}

/// Whether enough of the relays that have acknowledged an event were not yet former ones, so that no move leaves it behind.
/// A list of relays is meant for the relays that it drops too.
fn is_beyond_any_move(
    core: &mut Core,
    fold: &Fold,
    event: &ControlEvent,
    envelope: &NostrId,
) -> bool {
    let saving = saving_relays(core, fold);
    RelayList::set_by(event.action()).is_some()
        || core.net.confirm_acks(envelope, saving) >= core.saved_acks()
}

/// A relay that is only slow is waited for, until the envelope's date is too old for stock relays to push it to readers.
/// One that was refused is replaced at once if our clock has been corrected since, as a founder's is after her first envelopes.
fn needs_replacing(
    core: &mut Core,
    (envelope, made): (NostrId, Duration),
    correction_ms: i64,
) -> bool {
    let is_hopeful = core.net.may_reach(&[envelope], core.net.majority());
    let is_misdated = correction_ms.abs_diff(core.io.correction_ms) > CLOCK_TOLERANCE_MS;
    !is_hopeful && is_misdated
        || core.io.due(made + if is_hopeful { CONTROL_LIFETIME } else { CONTROL_RETRY })
}

fn publish(
    core: &mut Core,
    fold: &Fold,
    event: &ControlEvent,
    priority: Priority,
    recovery_key: Option<&SecretKey>,
) -> NostrId {
    let offset = fold.authority.offset(event.id()).unwrap_or(0);
    let (publisher, rng) = core.as_staff();
    let key = recovery_key.filter(|key| key.public() == event.signer()).unwrap_or(publisher.key);
    let envelope = Publisher { key, ..publisher }.control(event, offset, rng);
    match event.action() {
        Action::Rotate { .. } => core.net.publish_rotation(event.id(), envelope),
        _ => core.net.publish(priority, envelope),
    }
}

fn priority(action: &Action) -> Priority {
    match action {
        Action::Rotate { .. } => Priority::Rotation,
        Action::Admit { .. } => Priority::Admission,
        _ => Priority::Control,
    }
}

/// Seals under the newest text key that we hold. A ban must not wait for a better one.
pub fn seal_text(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    context: &[u8],
    text: &[u8],
) -> Result<SealedText, TextError> {
    let counting = fold
        .authority
        .rotations(Scope::Community)
        .rev()
        .filter(|rotation| rotation.verdict.counts());
    let mut epochs = fold
        .authority
        .epoch(Scope::Community)
        .into_iter()
        .chain(counting.map(|rotation| rotation.event.id()));
    let epoch =
        epochs.find(|&epoch| keys.keyring.text_key(epoch).is_some()).ok_or(TextError::NoKey)?;
    keys.keyring.seal_text(epoch, context, text, &mut core.io.rng)
}
