//! One message in the outbox: what the member meant to say, what she has been told of it, and its record on the disk.

use std::sync::Arc;

use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::ids::{MemberKey, MessageId};
use folkmoot_protocol::message::Content;
use folkmoot_protocol::{codec_enum, codec_struct};

use super::given_up::{Entry, GivenUp};
use super::never_sent::Copies;
use super::resending::Sealed;
use crate::chat::dates::Date;
use crate::core::Core;
use crate::io::Notice;
use crate::log::fold::Fold;
use crate::log::rules;
use crate::record::Key;
use crate::withdrawals::{self, Name};
use crate::{Event, Progress, Refusal};

/// A message in the outbox, as the disk has it.
#[derive(Debug)]
pub struct Stored {
    pub content: Content,
    /// The author's [`rules::round`] when this was stored.
    pub round: u32,
    pub stage: Stage,
    /// See [`Intent::mentioned`].
    pub mentioned: Vec<MemberKey>,
    pub sealed: Option<Arc<Sealed>>,
}

codec_struct!(Stored { content, round, stage, mentioned, sealed });

/// How far a stored message is known to have got. It may have got further since the disk was last written.
#[derive(Debug, Clone, Copy)]
pub enum Stage {
    Unsaved,
    /// The member has been told that it is saved, but no majority has it yet.
    Saved {
        acks: u32,
        relays: u32,
    },
    /// See [`super::at_risk`].
    AtRisk,
    /// See [`super::never_sent`].
    NeverSent,
}

codec_enum!(Stage { 0 => Unsaved, 1 => Saved { acks, relays }, 2 => AtRisk, 3 => NeverSent });

impl Stored {
    pub fn new(core: &Core, fold: &Fold, intent: &Intent, stage: Stage) -> Self {
        let (content, mentioned) = (intent.content.clone(), intent.mentioned.clone());
        let round = rules::round(&fold.authority, core.key());
        Self { content, round, stage, mentioned, sealed: intent.sealed.clone() }
    }

    pub fn into_intent(self) -> Intent {
        // A post is written after what it follows, too.
        let after_ms = self.content.written_ms.saturating_sub(1);
        let never_sent = matches!(self.stage, Stage::NeverSent);
        Intent {
            after_ms,
            copies: if never_sent { Copies::NoneOnRecord } else { Copies::MayBeOut },
            sealed: self.sealed,
            ..Intent::new(self.content, self.mentioned, Exposure::Restored { round: self.round })
        }
    }

    pub fn is_unsaved(&self) -> bool {
        matches!(self.stage, Stage::Unsaved | Stage::NeverSent)
    }

    /// Earlier versions did not store the sealing, and the first did not store who is mentioned.
    pub fn read(record: &[u8]) -> Result<Self, DecodeError> {
        let unsealed = || Self::from_bytes(&[record, &None::<Sealed>.to_bytes()].concat());
        Self::from_bytes(record).or_else(|_| unsealed()).or_else(|_| {
            let ((content, round), stage): ((Content, _), _) = Codec::from_bytes(record)?;
            let mentioned = content.body.mentions().to_vec();
            Ok(Self { content, round, stage, mentioned, sealed: None })
        })
    }
}

/// Whether a copy of a message may have left this device.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Exposure {
    NeverSealed,
    Sealed,
    /// Read back from the disk, which cannot say. Frames do not wait for it, and it may be an old backup.
    Restored {
        round: u32,
    },
}

#[derive(Debug, Clone)]
pub struct Intent {
    pub id: MessageId,
    pub content: Content,
    /// Who is sent it even if they do not follow its channel: those whom it mentions, or whom the post that it changes does.
    /// For a direct message it is the other member.
    pub mentioned: Vec<MemberKey>,
    /// It is to be listed after the posts of this Unix millisecond.
    pub after_ms: u64,
    /// That of its last sealing.
    pub date: Option<Date>,
    pub sealed: Option<Arc<Sealed>>,
    pub exposure: Exposure,
    pub copies: Copies,
    /// That of its item in the queue. One that was saved before this run has 0.
    pub place: u64,
    /// What the member was last told.
    pub told: Option<Progress>,
    /// How often its acknowledgements did not come in time, and how often it has been sealed since it was saved.
    pub timeouts: u32,
    pub reseals: u32,
    /// It is saved, but the relays that took its last copy may all be liars.
    pub is_at_risk: bool,
}

impl Intent {
    pub fn new(content: Content, mentioned: Vec<MemberKey>, exposure: Exposure) -> Self {
        Self {
            id: content.id(),
            after_ms: 0,
            date: None,
            sealed: None,
            content,
            mentioned,
            exposure,
            copies: if exposure == Exposure::NeverSealed { Copies::None } else { Copies::MayBeOut },
            place: 0,
            told: None,
            timeouts: 0,
            reseals: 0,
            is_at_risk: false,
        }
    }

    /// For a saved message, which is then offered no further.
    pub fn predates_a_removal(&self, core: &Core, fold: &Fold) -> bool {
        matches!(self.exposure, Exposure::Restored { round } if round < rules::round(&fold.authority, core.key()))
    }

    /// See [`Sealed::has_its_place`].
    pub fn note_place(&mut self, has_it: bool) {
        self.sealed.iter_mut().for_each(|sealed| Arc::make_mut(sealed).has_its_place = has_it);
    }

    pub fn acks(&self) -> Option<usize> {
        match self.told {
            Some(Progress::Saved { acks, .. }) => Some(acks),
            _ => None,
        }
    }

    /// Once saved, a message stays saved, whatever becomes of later copies.
    pub fn tell(&mut self, core: &mut Core, progress: Progress) {
        let news = self
            .acks()
            .is_none_or(|before| matches!(progress, Progress::Saved { acks, .. } if acks > before));
        if news && self.told.as_ref() != Some(&progress) {
            if self.acks().is_none()
                && !matches!(progress, Progress::Queued(_) | Progress::Sending { .. })
            {
                core.io.notify(Notice::Ended(self.id));
            }
            self.told = Some(progress.clone());
            core.io.emit(Event::Outbox { id: self.id, channel: self.content.channel, progress });
        }
    }

    pub fn name(&self, core: &Core) -> Name {
        withdrawals::name(core, &Key::Outbox(self.id))
    }

    pub fn refuse(self, core: &mut Core, given_up: &mut GivenUp, refusal: Refusal) {
        // Of the others the member is told that they may have been sent.
        if self.exposure == Exposure::NeverSealed || refusal == Refusal::Cancelled {
            withdrawals::withdraw(core, self.name(core));
        }
        self.give_up(core, given_up, refusal);
    }

    pub fn give_up(mut self, core: &mut Core, given_up: &mut GivenUp, refusal: Refusal) {
        let unconfirmed = self.exposure != Exposure::NeverSealed;
        if self.acks().is_none() && refusal != Refusal::Cancelled {
            let (content, reason) = (self.content.clone(), refusal.to_string());
            given_up.keep(core, self.id, Entry { content, reason, unconfirmed });
        }
        core.io.delete(Key::Outbox(self.id));
        let progress = if unconfirmed { Progress::Unconfirmed } else { Progress::Refused };
        self.tell(core, progress(refusal));
    }
}
