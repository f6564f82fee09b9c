//! Everything that crossed a client's boundary in one run, in order. It is what gets judged, and what `--trace` prints.

use std::fmt;
use std::sync::Arc;

use folkmoot_check::{
    Archive, Evidence, Holdings, Page, Reach, Record, Recorder, Report, Script, Stage, Start, Time,
    judge,
};
use folkmoot_client::{Accepted, Command, Event, Frame, Refusal, Status, Write};
use folkmoot_feeds::{COPIES, Reply, Request, copies_as_frames, decode};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Unverified};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::message::{KeyRef, Message};
use folkmoot_protocol::wire::{FromRelay, Payload, Received};

use crate::plan::Seed;
use crate::time::seconds;

#[derive(Debug, Clone)]
pub enum Observation {
    Started(Start),
    Reach(Reach),
    Asked(Command, Result<Accepted, Refusal>),
    Told(Event),
    Status(Box<Status>),
    Shown(Arc<Message>),
    Stored(Write),
    Sent(usize, Frame),
    Received(usize, Frame),
    /// All of a channel or so many of its newest, as asked for at this time.
    Fetched(Time, u32, Option<usize>),
    Paged(Box<Page>),
    Believes(Arc<Authority>),
    /// Only for people.
    Note(String),
}

#[derive(Debug, Clone)]
pub struct Entry {
    pub at: Time,
    pub account: usize,
    pub what: Observation,
}

#[derive(Debug, Clone)]
pub struct Tape {
    pub script: Script,
    pub entries: Vec<Entry>,
    /// The events on each relay at the end.
    pub holdings: Vec<Vec<String>>,
}

impl Tape {
    /// As it would be, had the run ended then. A fetch of history that is still under way is not on it.
    pub fn until(&self, end: Time) -> Self {
        let mut tape = self.clone();
        tape.script.end = end;
        tape.entries.retain(|entry| entry.at <= end);
        tape
    }

    pub fn judge(&self) -> Report {
        self.judge_with(&|account| Seed(self.script.seed).identity(account))
    }

    pub fn judge_with(&self, identity: &dyn Fn(u32) -> SecretKey) -> Report {
        let stage = Arc::new(Stage::new(self.script.clone()));
        let accounts = 0..self.script.accounts.len() as u32;
        let mut recorders: Vec<_> = accounts
            .map(|n| Recorder::new(stage.clone(), n, &identity(n)).with_unverified())
            .collect();
        for Entry { at, account, what } in &self.entries {
            let (recorder, now) = (&mut recorders[*account], *at);
            match what {
                Observation::Started(start) => recorder.started(now, *start),
                Observation::Reach(reach) => recorder.reach(now, *reach),
                Observation::Asked(command, answer) => recorder.asked(now, command, answer),
                Observation::Told(event) => recorder.told(now, event),
                Observation::Status(status) => recorder.status(now, status),
                Observation::Shown(message) => recorder.shown(now, message),
                Observation::Stored(write) => recorder.stored(write),
                Observation::Sent(relay, frame) => recorder.sent(now, *relay, frame),
                Observation::Received(relay, Frame::Text(text)) => {
                    recorder.received_text(now, *relay, text)
                }
                Observation::Received(relay, Frame::Binary(message)) => {
                    recorder.received_binary(now, *relay, message)
                }
                Observation::Fetched(asked_at, channel, newest) => {
                    recorder.fetched(*asked_at, now, *channel, *newest)
                }
                Observation::Paged(page) => recorder.paged(page),
                Observation::Believes(authority) => recorder.believes(now, authority),
                Observation::Note(_) => {}
            }
        }
        let mut archive = Archive::new(&stage);
        for (relay, events) in self.holdings.iter().enumerate() {
            let mut holdings = Holdings::default();
            events.iter().for_each(|json| holdings.add(json));
            archive.holds(relay, holdings);
        }
        judge(Evidence {
            stage: &stage,
            records: vec![Record::reduce(&stage, recorders)],
            archive,
            identity,
            measured: Default::default(),
            not_run: Vec::new(),
            shared_state: "none".into(),
            machine: "virtual".into(),
            machines: None,
        })
    }

    /// One line for each entry, with envelopes opened and accounts by their numbers.
    pub fn trace(&self, frames: bool) -> impl Iterator<Item = String> {
        let mut last_statuses = vec![String::new(); self.script.accounts.len()];
        self.entries.iter().filter_map(move |Entry { at, account, what }| {
            let line = match what {
                Observation::Note(note) => format!("** {note}"),
                Observation::Started(_) | Observation::Fetched(..) => {
                    format!("{what:?}")
                }
                Observation::Asked(_, Err(refusal)) => format!("refuses: {refusal}"),
                Observation::Told(Event::Control(event)) => {
                    format!("folds {}", self.control(event))
                }
                Observation::Told(Event::Message(arrival)) => {
                    format!("hides {:?}: {}", arrival.message.id, arrival.hidden?)
                }
                Observation::Told(Event::Status) => return None,
                Observation::Told(event) => format!("{event:.200?}"),
                Observation::Status(status) => {
                    let Status { membership, hold, epoch, .. } = &**status;
                    let line = format!("is {membership:?}, hold {hold:?}, epoch {epoch:?}");
                    (std::mem::replace(&mut last_statuses[*account], line.clone()) != line)
                        .then_some(line)?
                }
                Observation::Shown(message) => format!("shows {:?}", message.id),
                Observation::Asked(Command::Send { .. }, Ok(id)) => format!("accepts {id:?}"),
                Observation::Sent(relay, Frame::Text(text)) if frames => {
                    format!("-> {relay} {}", self.frame(text))
                }
                Observation::Sent(relay, Frame::Binary(message))
                    if frames && message[0] == COPIES =>
                {
                    let copies = copies_as_frames(message).unwrap_or_default();
                    format!(
                        "-> {relay} {:?}",
                        Vec::from_iter(copies.iter().map(|it| self.frame(it)))
                    )
                }
                Observation::Sent(relay, Frame::Binary(message)) if frames => {
                    format!(
                        "-> {relay} {:?}",
                        decode(message).map_while(Result::ok).collect::<Vec<Request>>()
                    )
                }
                Observation::Received(relay, Frame::Text(text)) if frames => {
                    format!("<- {relay} {}", self.frame(text))
                }
                Observation::Received(relay, Frame::Binary(message)) if frames => {
                    let records = decode(message).map(|record| match record {
                        Ok(reply) => self.record(&reply),
                        Err(error) => error.to_string(),
                    });
                    let records = records.collect::<Vec<_>>().join(", ");
                    format!("<- {relay} {} B: {records}", message.len())
                }
                _ => return None,
            };
            Some(format!("{:>11.6} #{account:<2} {line}", seconds(*at)))
        })
    }

    fn who(&self, key: MemberKey) -> impl fmt::Debug {
        let number = self.script.accounts.iter().position(|account| account.key == key);
        fmt::from_fn(move |f| match number {
            Some(number) => write!(f, "#{number}"),
            None => write!(f, "{key:.8}"),
        })
    }

    fn control(&self, event: &Unverified) -> String {
        let all = |keys: &[MemberKey]| keys.iter().map(|key| self.who(*key)).collect::<Vec<_>>();
        let action = match event.action() {
            Action::Genesis { .. } => "genesis".into(),
            Action::Grant { to, rank, permissions, .. } => {
                format!("grant {:?} rank {} {:#x}", self.who(*to), rank.0, permissions.bits())
            }
            Action::Demote { target } => format!("demote {:?}", self.who(*target)),
            Action::Admit { scope, members, .. } => {
                format!(
                    "admit {:?} to {scope:?}",
                    all(&members.iter().map(|new| new.member).collect::<Vec<_>>())
                )
            }
            Action::Kick { scope, targets, left, .. } => {
                format!("kick {:?} from {scope:?}, left {left}", all(targets))
            }
            Action::Ban { targets, .. } => format!("ban {:?}", all(targets)),
            Action::Unban { targets } => format!("unban {:?}", all(targets)),
            Action::Rotate { scope, .. } => format!("rotate {scope:?}"),
            Action::Edit { .. } => "edit".into(),
            other @ (Action::Resign
            | Action::Merge { .. }
            | Action::Succeed { .. }
            | Action::Unknown(_)) => {
                format!("{other:?}")
            }
        };
        let parents: Vec<_> = event.parents().iter().map(|parent| format!("{parent:.8}")).collect();
        format!(
            "{:.8} {action} by {:?} after {}",
            event.id(),
            self.who(event.signer()),
            parents.join(" ")
        )
    }

    fn frame(&self, frame: &str) -> String {
        let (head, json) = match FromRelay::parse(frame) {
            Some(FromRelay::Event { subscription, json }) => {
                (format!("EVENT {subscription}"), json)
            }
            _ => (
                "EVENT".into(),
                frame.get("[\"EVENT\",".len()..frame.len() - 1).unwrap_or_default(),
            ),
        };
        let Ok(event) = Received::parse(json) else { return frame.into() };
        format!(
            "{head} {:.8} dated {}: {}",
            event.id,
            event.created_at,
            self.payload(&event.content)
        )
    }

    fn record(&self, reply: &Reply) -> String {
        let Reply::Event { number, envelope } = reply else { return format!("{reply:?}") };
        let payload = self.payload(&envelope.content);
        format!("EVENT {number} {:?} dated {}: {payload}", envelope.id(), envelope.created_at)
    }

    fn payload(&self, content: &[u8]) -> String {
        let control = &self.script.address.control;
        match control.open(content) {
            Ok(Payload::Control(event)) => self.control(&event),
            Ok(payload) => format!("{payload:?}").chars().take_while(|&c| c != '(').collect(),
            Err(_) => {
                let epoch =
                    KeyRef::of(content, control).map(|key| key.community).unwrap_or_default();
                format!(
                    "chat under {:08x}",
                    epoch.first_chunk().copied().map_or(0, u32::from_be_bytes)
                )
            }
        }
    }
}
