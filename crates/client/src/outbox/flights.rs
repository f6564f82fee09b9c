//! Messages that have been sealed: when each is saved, when it is sealed again, and when it leaves the outbox.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_feeds::limits::CLOSES_AFTER;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::Field;
use folkmoot_protocol::file::{Attachment, FileNote};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::keys::SignedHeader;
use folkmoot_protocol::message::{EpochRef, Message, epoch_ref};
use folkmoot_protocol::roles::Call;
use folkmoot_protocol::wire::{Envelope, NostrId};

use super::direct::DirectFlight;
use super::intent::{Exposure, Intent, Stage, Stored};
use super::resending::{Sealed, reaches_others};
use super::{Outbox, current_key};
use crate::core::Core;
use crate::io::Notice;
use crate::keys::Keys;
use crate::keys::epochs::Epochs;
use crate::keys::file_notes;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::relay_list;
use crate::log::rules;
use crate::record::Key;
use crate::wake::{Change, Part};
use crate::{Arrival, Event, Progress};

#[derive(Debug)]
pub struct Flight {
    pub intent: Intent,
    pub message: Arc<Message>,
    pub envelope: NostrId,
    /// The epochs of its key for which our attestations were not yet saved. It is no better saved than they are.
    pub attested: Vec<EventId>,
    pub call: Option<Box<Call>>,
    pub direct: Option<DirectFlight>,
    /// The note of its files, for those who copy them without reading it. It is no better saved than that is either.
    pub file_note: Option<NostrId>,
    /// It is the envelope of an earlier sealing, which has been out already. Neither its age nor a rotation stops it.
    pub is_repeat: bool,
    pub sealed: Duration,
    pub expires: Duration,
    /// How many relays acknowledged it while its date still said when it arrived, and before its write key can have closed.
    pub prompt_acks: usize,
}

#[derive(Debug)]
pub struct SavedLately {
    at: Duration,
    message: Arc<Message>,
    mentioned: Vec<MemberKey>,
    sealed: Option<Arc<Sealed>>,
}

impl Flight {
    pub fn begin(
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        intent: Intent,
        message: Arc<Message>,
        envelope: Envelope,
    ) -> Self {
        core.io.wake_at(core.io.now + CHAT_LIFETIME);
        Self {
            file_note: publish_file_note(core, fold, keys, &intent),
            // Relays that are slow because they are overloaded must not be sent ever more.
            expires: core.io.now + CHAT_LIFETIME * (1 << intent.timeouts.min(3)),
            intent,
            message,
            envelope: core.net.publish(Priority::Chat, envelope),
            attested: Vec::new(),
            call: None,
            direct: None,
            is_repeat: false,
            sealed: core.io.now,
            prompt_acks: 0,
        }
    }

    /// Whether relays have turned this envelope down, so that waiting for it is no use. That is no sign of overload, and they
    /// may well take the next message.
    pub fn is_refused(&self, core: &Core) -> bool {
        match core.net.refusals(&self.envelope) {
            0 => false,
            refusals if refusals > core.net.most_liars() => true,
            _ => !core.net.may_reach(&[self.envelope], core.saved_acks()),
        }
    }

    /// How many relays should have the message before it is let go.
    ///
    /// The first three to acknowledge may all be liars, so that is a majority. It is fewer where the community has chosen
    /// to talk with fewer in reach, and no more are, or where the others have said that they will not take it.
    fn reach(&self, core: &Core) -> usize {
        let open = core.net.open().len();
        let wanted = open.max(core.net.quorum()).min(core.net.majority());
        match core.net.unwilling(&self.envelope) {
            0 => wanted,
            unwilling => wanted.min(open - unwilling),
        }
    }

    fn is_replaced(&self, fold: &Fold) -> bool {
        current_key(fold, fold.scope_of(self.intent.content.channel)) != Some(self.message.key)
    }

    /// A relay can have had the next rotation since the sync that we sealed on, and readers may not take late writes.
    fn count_prompt_acks(&mut self, core: &Core, fold: &Fold) {
        let age = core.io.now - self.sealed;
        let dated = self.intent.date.map_or(self.sealed, |date| date.given);
        let is_prompt = || {
            core.io.now - dated <= CHAT_LIFETIME * 2
                && (age <= CLOSES_AFTER - FRESH || !self.is_replaced(fold))
        };
        if self.is_repeat || is_prompt() {
            self.prompt_acks = core.net.acks(&self.envelope);
        }
    }

    /// Whether the fold has just changed so that no more copies may go out under its key.
    fn is_stale(&self, fold: &Fold, keys: &Keys, epochs: &Epochs) -> bool {
        let scope = fold.scope_of(self.intent.content.channel);
        fold.news.in_fold()
            && !self.is_repeat
            && (self.is_replaced(fold)
                || [Scope::Community, scope]
                    .iter()
                    .any(|&scope| epochs.hold(fold, keys, scope).is_some()))
    }
}

/// Nobody else copies the files of a conversation, or may know of them.
fn publish_file_note(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    intent: &Intent,
) -> Option<NostrId> {
    let (channel, files) = (intent.content.channel, intent.content.body.files());
    if files.is_empty() || fold.conversations.contains(channel) {
        return None;
    }
    let note = FileNote::posted(files.iter().flat_map(Attachment::blobs), &core.me);
    let envelope = file_notes::seal(core, fold, keys, channel.scope(), &note)?;
    Some(core.net.publish(Priority::Chat, envelope))
}

/// Whether an epoch of the community has been replaced only by those who could not open it.
fn is_unlinked(authority: &Authority, epoch: EventId) -> bool {
    let newest_first = authority.rotations(Scope::Community).rev();
    let later = newest_first.take_while(|rotation| rotation.event.id() != epoch);
    let mut headers = later.filter_map(|rotation| SignedHeader::of(rotation.event).ok());
    authority.epoch(Scope::Community) != Some(epoch)
        && !headers.any(|signed| signed.header.links.iter().any(|link| link.epoch == epoch))
}

impl Outbox {
    pub(super) fn watch_lingering(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        epochs: &Epochs,
    ) {
        self.lingering.retain_mut(|flight| {
            let (acks, relays) = (core.net.acks(&flight.envelope), core.net.count());
            flight.intent.tell(core, Progress::Saved { acks, relays });
            let over = acks == relays
                || flight.is_stale(fold, keys, epochs)
                || core.io.due(flight.sealed + CHAT_LIFETIME);
            if over {
                core.net.withdraw(&flight.envelope);
            }
            !over
        });
    }

    /// Some readers never fetch a rotation that turned out void, so what was said under it is said again.
    ///
    /// So is what was said just before we heard of a rotation that is not linked to ours, under a small quorum. We may have
    /// crossed a partition, and sent it on the word of the relays behind us to readers who cannot get its key.
    pub(super) fn recall(&mut self, core: &mut Core, fold: &Fold) {
        let is_void = |scope, named: Option<EpochRef>| {
            let mut rotations = fold.authority.rotations(scope).rev();
            named.is_some_and(|named| {
                rotations
                    .find(|rotation| epoch_ref(rotation.event.id()) == named)
                    .is_some_and(|rotation| !rotation.verdict.counts())
            })
        };
        let is_from_another_side = |epoch| {
            rules::rival(&fold.authority, epoch).is_some() || is_unlinked(&fold.authority, epoch)
        };
        let has_crossed = |named: EpochRef| {
            let epoch = fold.authority.rotation_starting_with(Scope::Community, &named);
            core.has_small_quorum() && epoch.is_some_and(is_from_another_side)
        };
        let (void, sound): (VecDeque<_>, _) =
            self.saved.drain(..).partition(|SavedLately { at, message, .. }| {
                (core.io.now <= *at + FRESH && has_crossed(message.key.community))
                    || is_void(Scope::Community, Some(message.key.community))
                    || is_void(fold.scope_of(message.content.channel), message.key.channel)
            });
        self.saved = sound;
        for SavedLately { message, mentioned, sealed, .. } in void.into_iter().rev() {
            let told = Some(Progress::Saved { acks: core.saved_acks(), relays: core.net.count() });
            let mut intent = Intent {
                told,
                sealed,
                ..Intent::new(message.content.clone(), mentioned, Exposure::Sealed)
            };
            intent.note_place(false);
            if !reaches_others(fold, &intent) {
                self.queued.push_front(intent);
            }
        }
    }

    pub(super) fn watch_flights(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        epochs: &Epochs,
    ) {
        let (mut again, saving) = (Vec::new(), relay_list::saving_relays(core, fold));
        for mut flight in std::mem::take(&mut self.flights) {
            let attested = self.attester.acks(core, &flight.attested).unwrap_or(usize::MAX);
            let noted = flight.direct.as_ref().and_then(|direct| direct.note_acks(core));
            let noted = noted.or(flight.file_note.map(|note| core.net.acks(&note)));
            let attested = attested.min(noted.unwrap_or(usize::MAX));
            flight.count_prompt_acks(core, fold);
            if core.net.confirm_acks(&flight.envelope, saving).min(attested) >= core.saved_acks() {
                self.note_saved(core, fold, &mut flight);
            }
            let saved = flight.intent.acks().is_some();
            // Overloaded relays are better off with the queue here, where nothing in it grows old or is sent twice.
            if !saved && !flight.is_refused(core) && core.io.now > flight.sealed + SLOW_SAVE {
                self.window = Some(1);
            }
            let stale = flight.is_stale(fold, keys, epochs);
            if stale || core.io.due(flight.sealed + CHAT_LIFETIME) {
                core.net.halt(&flight.envelope);
                flight.file_note.iter().for_each(|note| core.net.halt(note));
            }
            let expired = core.io.due(flight.expires);
            let reach = flight.reach(core);
            let is_answered =
                || core.net.is_answered_by_the_sound(&flight.envelope) && attested >= reach;
            let over = if saved { is_answered() } else { stale };
            if !over && !expired {
                self.flights.push(flight);
                continue;
            }
            if let Some(direct) = flight.direct.take() {
                direct.end(core, &flight.message);
            }
            match flight.file_note.take() {
                Some(note) if saved && !stale => {
                    core.net.release(note, flight.sealed + CHAT_LIFETIME)
                }
                Some(note) => core.net.withdraw(&note),
                None => {}
            }
            let holders = flight.prompt_acks.min(attested);
            flight.intent.is_at_risk = saved && holders <= core.net.most_liars();
            if saved && (holders >= reach || flight.intent.reseals >= RESEALS_AFTER_SAVED) {
                self.let_go(core, fold, keys, epochs, flight, stale);
            } else {
                // Those relays have it as a late write, which offering it again cannot mend.
                if core.net.acks(&flight.envelope) > flight.prompt_acks && flight.is_replaced(fold)
                {
                    flight.intent.note_place(false);
                }
                core.net.withdraw(&flight.envelope);
                // Relays that ask us to slow down have not turned it down, and liars are too few to feign that.
                let had_its_chance = core.net.read_since(flight.sealed).len() >= reach
                    && !core.net.is_throttled_since(flight.sealed);
                flight.intent.reseals += u32::from(saved && had_its_chance);
                flight.intent.timeouts += u32::from(expired && !saved);
                again.push(flight.intent);
            }
        }
        if !again.is_empty() {
            self.hold = None;
        }
        for intent in again {
            // One that has been sealed twice is behind later ones among the flights.
            let is_earlier = |other: &&Intent| {
                other.exposure == Exposure::Sealed
                    && (other.place, other.content.written_ms)
                        < (intent.place, intent.content.written_ms)
            };
            self.queued.insert(self.queued.iter().take_while(is_earlier).count(), intent);
        }
    }

    fn note_saved(&mut self, core: &mut Core, fold: &Fold, flight: &mut Flight) {
        let (acks, relays) = (core.net.acks(&flight.envelope), core.net.count());
        if flight.intent.acks().is_none() {
            flight.intent.note_place(flight.prompt_acks >= core.saved_acks());
            let stage = Stage::Saved { acks: acks as u32, relays: relays as u32 };
            let stored = Stored::new(core, fold, &flight.intent, stage);
            core.io.put(Key::Outbox(flight.intent.id), &stored);
            if core.io.now < flight.sealed + SLOW_SAVE {
                self.window = self
                    .window
                    .map(|window| window + 1)
                    .filter(|&window| window < OUTBOX_IN_FLIGHT);
            }
            if let Some(direct) = &flight.direct {
                direct.note_saved(core, &flight.message);
            }
            let message = flight.message.clone();
            if message.content.body.is_post() {
                core.io.notify(Notice::Posted(message.clone(), flight.intent.after_ms));
            }
            let inside = fold.scopes.contains(&fold.scope_of(message.content.channel));
            let hidden = (!inside).then_some(crate::Hidden::AuthorRemoved);
            let arrival = Arrival {
                at_ms: message.sent_ms,
                message,
                live: true,
                was_missed: false,
                may_be_news: false,
                hidden,
                if_undone: None,
                mark: None,
                mentions_our_crowd: false,
            };
            core.io.emit(Event::Message(arrival));
        }
        if let Some(call) = flight.call.take() {
            let field = Field::Call(flight.message.content.channel, flight.message.id);
            core.io.notify(Notice::Call(field, call));
        }
        flight.intent.tell(core, Progress::Saved { acks, relays });
    }

    /// For a saved message that has reached all the relays that it is going to for now.
    fn let_go(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        epochs: &Epochs,
        mut flight: Flight,
        stale: bool,
    ) {
        if flight.intent.is_at_risk {
            self.at_risk.keep(core, fold, &flight.intent);
        } else {
            self.at_risk.note_safe(&flight.intent);
            core.io.delete(Key::Outbox(flight.intent.id));
        }
        while self.saved.pop_front_if(|saved| saved.at + RECALL < core.io.now).is_some() {}
        self.saved.push_back(SavedLately {
            at: core.io.now,
            message: flight.message.clone(),
            mentioned: flight.intent.mentioned.clone(),
            sealed: flight.intent.sealed.take(),
        });
        let scope = fold.scope_of(flight.intent.content.channel);
        self.recall |= current_key(fold, scope) != Some(flight.message.key)
            || epochs.hold(fold, keys, Scope::Community).is_some();
        if self.recall {
            core.io.raise(Change::Progress(Part::Outbox));
        }
        let is_everywhere = core.net.acks(&flight.envelope) == core.net.count();
        if !is_everywhere && !stale && self.lingering.len() < OUTBOX_IN_FLIGHT {
            core.io.wake_at(flight.sealed + CHAT_LIFETIME);
            self.lingering.push(flight);
        } else {
            core.net.withdraw(&flight.envelope);
        }
    }
}
