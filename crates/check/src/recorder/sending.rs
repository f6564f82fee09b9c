//! What a client published and which relays acknowledged it, taken from the frames and not from its word.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use folkmoot_client::{Accepted, Frame, Progress, Refusal};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::MessageId;
use folkmoot_protocol::message::{Body, Decrypted, EpochRef, KeyRef, Proof};
use folkmoot_protocol::tally::ANNOUNCEMENT;
use folkmoot_protocol::wire::{FromRelay, Payload, Received};
use memchr::memmem;
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::privacy::{Telltales, is_clock_probe};
use crate::limits::{CLOCK_ERROR, MAX_EVENT_BYTES, SAVED_ACKS};
use crate::promise::{Promise, Tally};
use crate::record::{Record, Witness};
use crate::{Short, Stage, Time, seconds, short};

/// The epochs of a chat key: the community's, and a private channel's.
pub type Epochs = (EpochRef, Option<EpochRef>);

/// Bit `n` for relay `n`.
type Relays = u16;

/// What became of a message that the client was asked to send.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Sent {
    pub fate: Fate,
    /// The Nostr id of each envelope that carried it, and who acknowledged that.
    pub envelopes: Vec<([u8; 8], Relays)>,
    /// The key of its latest sealing.
    pub key: Option<Epochs>,
    /// The date on that, which orders a channel, as far as it is true to when it left the client.
    pub sealed: Option<Time>,
    /// When a reliable relay first acknowledged it.
    pub first_kept: Option<Time>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Queued,
    Refused(Box<str>),
    /// `secured` is how long after it was due it was both called saved and acknowledged by a reliable relay.
    Saved {
        secured: Option<Time>,
    },
}

/// Messages sealed one after another under one key, with no news of ranks or rotations in between.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Run {
    pub key: Epochs,
    pub count: u64,
    pub last: Time,
    /// What the client knew at the last of them.
    pub heads: Vec<Short>,
}

/// A ciphertext that stands for all under its key: the recorder has seen that one key opens every one of them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Sample {
    pub content: Vec<u8>,
    pub count: u64,
}

/// Something under the control key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Publication {
    pub payload: Vec<u8>,
    pub addresses: Vec<[u8; 16]>,
    pub by: u32,
    pub at: Time,
    pub acks: Relays,
    /// When a majority of the relays had acknowledged it.
    pub saved: Option<Time>,
}

pub struct Context<'a> {
    pub now: Time,
    pub stage: &'a Stage,
    pub disk: &'a Disk,
    pub heads: &'a [Short],
    /// It went in bulk, as nothing does that has just been sealed.
    pub is_copy: bool,
}

#[derive(Debug, Clone, Copy)]
enum PayloadKind {
    Message(u32),
    Publication(usize),
    Other,
}

#[derive(Debug)]
pub struct Sending {
    me: u32,
    telltales: Telltales,
    envelopes: HashMap<Short, PayloadKind>,
    numbers: HashMap<MessageId, u32>,
    messages: BTreeMap<u32, Sent>,
    publications: Vec<Publication>,
    keys: HashMap<KeyRef, (Secret, Sample)>,
    runs: Vec<Run>,
    run_is_open: bool,
}

impl Sending {
    pub fn new(stage: &Stage, me: u32, identity: &SecretKey) -> Self {
        Self {
            me,
            telltales: Telltales::new(stage, me, identity),
            envelopes: HashMap::default(),
            numbers: HashMap::default(),
            messages: BTreeMap::new(),
            publications: Vec::new(),
            keys: HashMap::default(),
            runs: Vec::new(),
            run_is_open: false,
        }
    }

    pub fn end_run(&mut self) {
        self.run_is_open = false;
    }

    pub fn pressed(&mut self, stage: &Stage, body: &Body, answer: &Result<Accepted, Refusal>) {
        let Body::Post { text, .. } = body else { return };
        let Some(number) = stage.number_of(text) else { return };
        if let Ok(Accepted::Message(id)) = answer {
            self.numbers.insert(*id, number);
        }
        let fate = answer
            .as_ref()
            .map_or_else(|why| Fate::Refused(why.to_string().into()), |_| Fate::Queued);
        let sent = Sent { fate, envelopes: Vec::new(), key: None, sealed: None, first_kept: None };
        self.messages.insert(number, sent);
    }

    pub fn progressed(
        &mut self,
        now: Time,
        stage: &Stage,
        id: MessageId,
        progress: &Progress,
        tally: &mut Tally,
    ) {
        let Some(&number) = self.numbers.get(&id) else { return };
        let Some(sent) = self.messages.get_mut(&number) else { return };
        match progress {
            _ if sent.fate != Fate::Queued => {}
            Progress::Refused(why) | Progress::Unconfirmed(why) => {
                sent.fate = Fate::Refused(why.to_string().into())
            }
            Progress::Saved { .. } => {
                let (me, acks) = (self.me, sent.acks().count_ones() as usize);
                tally.check(Promise::SavedAtThree, acks >= SAVED_ACKS.min(stage.majority()), || {
                    format!("account {me} called message {number} saved when {acks} relays had acknowledged it")
                });
                sent.fate = Fate::Saved { secured: None };
                sent.secure(now, stage, number);
            }
            Progress::Queued(_) | Progress::Sending { .. } => {}
        }
    }

    pub fn sent(&mut self, context: &Context<'_>, frame: &Frame, tally: &mut Tally) {
        let (bytes, json) = match frame {
            Frame::Text(text) => (
                text.as_bytes(),
                text.strip_prefix("[\"EVENT\",").and_then(|rest| rest.strip_suffix(']')),
            ),
            Frame::Binary(message) => (&message[..], None),
        };
        let id = json.and_then(|json| json.strip_prefix("{\"id\":\"")?.get(..16));
        let id = id.and_then(|hex| Short::from_str_radix(hex, 16).ok());
        if id.is_some_and(|id| self.envelopes.contains_key(&id)) {
            return;
        }
        let (me, at) = (self.me, seconds(context.now));
        let leak = match json {
            Some(json) => {
                tally.check(Promise::EventSize, json.len() <= MAX_EVENT_BYTES, || {
                    format!("account {me} sent an event of {} bytes at {at} s", json.len())
                });
                self.published(context, json)
            }
            None => self.telltales.in_bytes(bytes),
        };
        tally.check(Promise::RelayPrivacy, leak.is_none(), || {
            format!("account {me} showed a relay {} at {at} s", leak.unwrap_or_default())
        });
    }

    /// Returns what the event gives away, if anything.
    fn published(&mut self, context: &Context<'_>, json: &str) -> Option<&'static str> {
        let Ok(event) = Received::parse(json) else {
            return match is_clock_probe(context.stage, json) {
                true => self.telltales.in_bytes(json.as_bytes()),
                false => Some("an event that is no envelope"),
            };
        };
        let (mut payload_kind, mut anonymous, mut leak) = (PayloadKind::Other, true, None);
        match context.stage.script().address.control.open(&event.content) {
            Ok(Payload::Request(_)) => {}
            Ok(Payload::Presence { .. }) => anonymous = false,
            Ok(payload) => {
                (payload_kind, anonymous) =
                    (PayloadKind::Publication(self.publications.len()), false);
                self.publications.push(Publication {
                    payload: payload.to_bytes(),
                    addresses: event.addresses.iter().map(|address| address.0).collect(),
                    by: self.me,
                    at: context.now,
                    acks: 0,
                    saved: None,
                });
            }
            Err(_) => {
                if let Some((key, message)) = self.open(context, &event) {
                    payload_kind = self.sealed(context, key, &message, short(&event.id.0));
                    if let (PayloadKind::Message(_), Body::Post { text, .. }) =
                        (payload_kind, &message.content().body)
                    {
                        leak = memmem::find(&event.content, text.as_bytes())
                            .map(|_| "a message's text");
                    }
                }
            }
        }
        self.envelopes.insert(short(&event.id.0), payload_kind);
        leak.or_else(|| self.telltales.in_event(context.stage, json, &event, anonymous))
    }

    /// Opens a chat envelope with the secrets on the client's own disk. The signature is left to the readers: if it is
    /// wrong, they never show the message.
    fn open(&mut self, context: &Context<'_>, event: &Received) -> Option<(Epochs, Proof)> {
        let content = &event.content;
        let (address, disk) = (&context.stage.script().address, context.disk);
        let key = KeyRef::of(content, &address.control).ok()?;
        let open = |secret: &Secret| Decrypted::open(content, (key, secret)).ok();
        if let Entry::Vacant(unknown) = self.keys.entry(key) {
            // A guess goes through the whole disk, on the member's own thread, and one that fails is made again each time.
            if context.is_copy || key == ANNOUNCEMENT {
                return None;
            }
            let secret = disk.guesses(key.community).find_map(|community| match key.channel {
                None => Some(community.chat_key()).filter(|secret| open(secret).is_some()),
                Some(channel) => {
                    let mut secrets =
                        disk.guesses(channel).map(|own| own.private_chat_key(&community));
                    secrets.find(|secret| open(secret).is_some())
                }
            })?;
            unknown.insert((secret, Sample { content: content.to_vec(), count: 0 }));
        }
        let (secret, sample) = self.keys.get_mut(&key)?;
        let message = open(secret)?.into_proof(event.pubkey);
        sample.count += 1;
        Some(((key.community, key.channel), message))
    }

    /// Passing on what someone else sealed, or what is already out under that key, is not sealing.
    fn sealed(
        &mut self,
        context: &Context<'_>,
        key: Epochs,
        message: &Proof,
        envelope: Short,
    ) -> PayloadKind {
        let Body::Post { text, .. } = &message.content().body else { return PayloadKind::Other };
        let Some(number) = context.stage.number_of(text) else { return PayloadKind::Other };
        let Some(sent) = self.messages.get_mut(&number) else { return PayloadKind::Other };
        sent.envelopes.push((envelope.to_be_bytes(), 0));
        if sent.key.replace(key) != Some(key) {
            let dated_ms =
                message.sent_ms().wrapping_sub(context.stage.script().start_unix_ms) as Time;
            let true_enough = (context.now - CLOCK_ERROR, context.now + CLOCK_ERROR);
            sent.sealed = Some(dated_ms.saturating_mul(1000).clamp(true_enough.0, true_enough.1));
            let run = self.runs.pop_if(|run| self.run_is_open && run.key == key);
            let count = run.map_or(0, |run| run.count) + 1;
            self.runs.push(Run { key, count, last: context.now, heads: context.heads.to_vec() });
            self.run_is_open = true;
        }
        PayloadKind::Message(number)
    }

    pub fn answered(&mut self, now: Time, stage: &Stage, relay: usize, frame: &str) {
        let Some(FromRelay::Ok { id, accepted, reason }) = FromRelay::parse(frame) else { return };
        let envelope = short(&id.0);
        // Some relays answer false to an event that they already hold.
        match self.envelopes.get(&envelope).filter(|_| accepted || reason.starts_with("duplicate:"))
        {
            Some(&PayloadKind::Message(number)) => {
                let Some(sent) = self.messages.get_mut(&number) else { return };
                let ours = sent.envelopes.iter_mut().filter(|(id, _)| short(id) == envelope);
                ours.for_each(|(_, acks)| *acks |= 1 << relay);
                sent.first_kept = sent.first_kept.or(stage.is_reliable(relay).then_some(now));
                sent.secure(now, stage, number);
            }
            Some(&PayloadKind::Publication(index)) => {
                let publication = &mut self.publications[index];
                publication.acks |= 1 << relay;
                if publication.acks.count_ones() as usize >= stage.majority() {
                    publication.saved.get_or_insert(now);
                }
            }
            Some(PayloadKind::Other) | None => {}
        }
    }

    pub fn reduce(&mut self, stage: &Stage, witness: &mut Witness, record: &mut Record) {
        record.publications.append(&mut self.publications);
        if stage.account(self.me).insider {
            return;
        }
        witness.runs = std::mem::take(&mut self.runs);
        record.sent.extend(std::mem::take(&mut self.messages));
        for (key, (_, sample)) in self.keys.drain() {
            let kept = record.samples.entry((key.community, key.channel));
            kept.and_modify(|kept| kept.count += sample.count).or_insert(sample);
        }
    }
}

impl Sent {
    fn acks(&self) -> Relays {
        self.envelopes.iter().fold(0, |all, (_, acks)| all | acks)
    }

    fn secure(&mut self, now: Time, stage: &Stage, number: u32) {
        let acks = self.acks();
        if self.fate == (Fate::Saved { secured: None })
            && (0..stage.relays()).any(|relay| acks >> relay & 1 == 1 && stage.is_reliable(relay))
        {
            self.fate = Fate::Saved { secured: Some(now - stage.planned(number).at) };
        }
    }
}
