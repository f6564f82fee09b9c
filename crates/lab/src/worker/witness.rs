//! Watches every input and output of one client, and tells its recorder what passes.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use folkmoot_check::Recorder;
use folkmoot_client::{
    Accepted, Arrival, Client, Command, Event, Hidden, Membership, Now, Outcome, Progress, Refusal,
    Task, Write,
};
use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_protocol::message::Message;
use folkmoot_runtime::driver::{Sink, Storage};
use tokio::sync::{oneshot, watch};

use super::trace::{MOST_ENTRIES, Trace};
use crate::heap::uncharged;
use crate::plan::MemberNo;
use crate::simulate::{Entry, Observation};
use crate::time::{Micros, RunClock};

/// `None` for a command that has no outcome, and for a message once it is saved.
pub type Answer = Result<Option<Outcome>, Refusal>;

/// The little of a client's status that the lab acts on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Posture {
    pub membership: Membership,
    /// It can send and read.
    pub ready: bool,
}

impl Posture {
    pub const CLOSED: Self = Self { membership: Membership::Unknown, ready: false };
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Awaited {
    Task(Task),
    Message(MessageId),
}

/// One for each member, kept across its client's restarts.
#[derive(Debug, Clone)]
pub struct Witness(Arc<Inner>);

#[derive(Debug)]
struct Inner {
    clock: RunClock,
    recorder: Mutex<Option<Recorder>>,
    awaited: Mutex<HashMap<Awaited, oneshot::Sender<Answer>>>,
    posture: watch::Sender<Posture>,
    channels: Mutex<Channels>,
    /// Set if the member is traced, with its number.
    trace: Option<(MemberNo, Mutex<Vec<Entry>>)>,
}

/// What the running client has reported.
#[derive(Debug, Default)]
struct Channels {
    following: HashSet<ChannelId>,
    unread: HashSet<ChannelId>,
}

impl Witness {
    pub fn new(recorder: Recorder, clock: RunClock, traced: Option<MemberNo>) -> Self {
        let (recorder, posture) = (Mutex::new(Some(recorder)), watch::Sender::new(Posture::CLOSED));
        let (awaited, channels) = Default::default();
        let trace = traced.map(|member| (member, Mutex::default()));
        Self(Arc::new(Inner { clock, recorder, awaited, posture, channels, trace }))
    }

    pub fn now(&self) -> Micros {
        self.0.clock.now()
    }

    pub fn trace(&self, what: impl FnOnce() -> Observation) {
        let Some((member, entries)) = &self.0.trace else { return };
        let mut entries = entries.lock().unwrap_or_else(PoisonError::into_inner);
        let (at, account) = (self.0.clock.now(), *member as usize);
        if at >= 0 && entries.len() < MOST_ENTRIES {
            uncharged(|| entries.push(Entry { at, account, what: what() }));
        }
    }

    pub fn take_trace(&self) -> Option<Trace> {
        let (member, entries) = self.0.trace.as_ref()?;
        Some((*member, std::mem::take(&mut entries.lock().unwrap_or_else(PoisonError::into_inner))))
    }

    fn channels(&self) -> MutexGuard<'_, Channels> {
        self.0.channels.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// For a client that has stopped.
    pub fn forget_channels(&self) {
        *self.channels() = Channels::default();
    }

    /// The member has read a channel, and left it.
    pub fn forget_channel(&self, channel: ChannelId) {
        let Channels { following, unread } = &mut *self.channels();
        following.remove(&channel);
        unread.remove(&channel);
    }

    pub fn is_unread(&self, channel: ChannelId) -> bool {
        self.channels().unread.contains(&channel)
    }

    /// The app has given the client that command, and may have had its answer too.
    pub fn app_follows(&self, channel: ChannelId, since_ms: Option<u64>) {
        let has_begun = self.channels().following.contains(&channel);
        self.note(|recorder, now| {
            recorder.asked(now, &Command::Follow { channel, since_ms }, &Ok(Accepted::Done));
            if has_begun {
                recorder.told(now, &Event::Following(channel));
            }
        });
    }

    pub fn note(&self, note: impl FnOnce(&mut Recorder, Micros)) {
        if let Some(recorder) = &mut *self.0.recorder.lock().unwrap_or_else(PoisonError::into_inner)
        {
            uncharged(|| note(recorder, self.0.clock.now()));
        }
    }

    /// A fold that is kept for `later` holds up no other member, but is still in its own member's memory.
    pub fn believes(&self, client: &Client, later: bool) {
        let view = client.view();
        self.note(|recorder, now| match later {
            true => recorder.believes_later(now, view.authority().clone()),
            false => recorder.believes(now, view.authority()),
        });
    }

    /// Nothing is noted after this.
    pub fn close(&self) -> Option<Recorder> {
        self.0.recorder.lock().unwrap_or_else(PoisonError::into_inner).take()
    }

    pub fn posture(&self) -> &watch::Sender<Posture> {
        &self.0.posture
    }

    pub fn look_at(&self, client: &Client) {
        let status = client.status();
        self.note(|recorder, now| recorder.status(now, &status));
        self.trace(|| Observation::Status(status.clone().into()));
        let posture = Posture { membership: status.membership, ready: status.hold.is_none() };
        self.0.posture.send_if_modified(|old| std::mem::replace(old, posture) != posture);
    }

    /// Gives the client a command. `reply` hears once the work is saved or refused.
    pub fn command(
        &self,
        client: &mut Client,
        now: Now,
        command: Command,
        reply: oneshot::Sender<Answer>,
    ) {
        let asked_at = self.0.clock.now();
        let result = client.handle_command(now, command.clone());
        self.note(|recorder, _| recorder.asked(asked_at, &command, &result));
        let awaited = match result {
            Ok(Accepted::Task(task)) => Awaited::Task(task),
            Ok(Accepted::Message(id)) => Awaited::Message(id),
            result => return drop(reply.send(result.map(|_| None))),
        };
        self.0.awaited.lock().unwrap_or_else(PoisonError::into_inner).insert(awaited, reply);
    }

    fn answer(&self, awaited: Awaited, answer: Answer) {
        let reply = self.0.awaited.lock().unwrap_or_else(PoisonError::into_inner).remove(&awaited);
        reply.map(|reply| reply.send(answer));
    }

    pub fn shown(&self, message: &Message) {
        self.note(|recorder, now| recorder.shown(now, message));
        let late_ms = |now| self.0.clock.unix_ms(now).saturating_sub(message.content.written_ms);
        self.trace(|| {
            Observation::Note(format!("shows a post {} ms old", late_ms(self.0.clock.now())))
        });
    }
}

impl Sink for Witness {
    fn event(&mut self, client: &Client, event: Event) {
        if let Event::Message(arrival) = &event {
            return self.shown(&arrival.message);
        }
        self.note(|recorder, now| recorder.told(now, &event));
        self.trace(|| Observation::Told(event.clone()));
        match event {
            Event::Status => self.look_at(client),
            Event::Following(channel) => {
                _ = uncharged(|| self.channels().following.insert(channel))
            }
            Event::Unread(channel) => _ = uncharged(|| self.channels().unread.insert(channel)),
            Event::Finished { task, result } => self.answer(Awaited::Task(task), result.map(Some)),
            Event::Outbox { id, progress: Progress::Saved { .. }, .. } => {
                self.answer(Awaited::Message(id), Ok(None));
            }
            Event::Outbox {
                id,
                progress: Progress::Refused(refusal) | Progress::Unconfirmed(refusal),
                ..
            } => {
                self.answer(Awaited::Message(id), Err(refusal));
            }
            _ => {}
        }
    }
}

/// A witness, and the app behind it if there is one.
pub struct Audience(pub Witness, pub Option<Box<dyn Sink>>);

impl Sink for Audience {
    fn is_news(&self, client: &Client, arrival: &Arrival) -> bool {
        self.1.as_ref().is_some_and(|app| app.is_news(client, arrival))
    }

    fn event(&mut self, client: &Client, event: Event) {
        if let Some(app) = &mut self.1 {
            app.event(client, event.clone());
        }
        self.0.event(client, event);
    }

    fn end_batch(&mut self, client: &Client) {
        if let Some(app) = &mut self.1 {
            app.end_batch(client);
        }
    }
}

/// Storage whose writes are witnessed.
#[derive(Debug)]
pub struct Witnessed<S>(pub S, pub Witness);

impl<S: Storage> Storage for Witnessed<S> {
    fn write(&mut self, write: Write) {
        self.1.note(|recorder, _| recorder.stored(&write));
        self.0.write(write);
    }

    fn keep(&mut self, arrival: Arrival) -> Option<Arrival> {
        // A store passes on nothing that is hidden.
        if arrival.hidden == Some(Hidden::Unverified) {
            self.1.note(|recorder, now| recorder.told(now, &Event::Message(arrival.clone())));
        }
        self.0.keep(arrival)
    }

    fn folded(&self, client: &Client) {
        self.0.folded(client);
    }

    fn status_changed(&self, client: &Client) {
        self.0.status_changed(client);
    }

    fn once_stored(&mut self, callback: Box<dyn FnOnce() + Send>) {
        self.0.once_stored(callback)
    }

    fn commit(&mut self) {
        self.0.commit();
    }
}
