//! The bells that senders ring for devices whose app is closed, and the notes that go with them.
//!
//! None of this needs an epoch's secret, so a device that has slept through any number of rotations can open a note.

use folkmoot_feeds::Address;
use folkmoot_feeds::push::{Body, Peal, Signal, Sounding, Stamp, own_bell, shared_bell};
use rand::CryptoRng;

use crate::codec::Codec;
use crate::crypto::{CryptoError, Secret, SecretKey};
use crate::direct::Pair;
use crate::ids::{ChannelId, CommunityId, MemberKey, MessageId, PublicKey, Scope};
use crate::keys::TextKey;
use crate::request::RequestKey;
use crate::wire::{ControlKey, Tag};
use crate::{codec_enum, codec_struct};

/// Why a bell was rung. The first three ring a member's own bell.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    Mention,
    Reply,
    Direct,
    /// A mention of a role that anyone may mention, by its [key](crate::roles::Crowd::key).
    Role(MemberKey),
    /// A mention by staff of everyone, or of any other role.
    Call(MemberKey),
    Thread,
    Channel,
}

codec_enum!(Cause { 0 => Mention, 1 => Reply, 2 => Direct, 3 => Role(crowd), 4 => Call(crowd), 5 => Thread, 6 => Channel });

/// Says where a post is, and nothing of its words: a device that is asleep cannot tell whether they may be shown.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Note {
    pub cause: Cause,
    pub channel: ChannelId,
    pub post: MessageId,
    pub at_ms: u64,
    pub thread: Option<MessageId>,
}

codec_struct!(Note { cause, channel, post, at_ms, thread });

/// Nobody else can make one, so no watcher can tell a device to sound again.
pub fn stamp(me: &SecretKey, second: u64) -> Stamp {
    Stamp { second, tag: me.secret().tag("folkmoot/1/awake", &[&second.to_le_bytes()]) }
}

/// A member's side of the bells of one community.
#[derive(Debug, Clone)]
pub struct Ringer {
    control: ControlKey,
    member: MemberKey,
    /// The member's bell key.
    pub key: SecretKey,
}

impl Ringer {
    pub fn new(me: &SecretKey, control: &ControlKey) -> Result<Self, CryptoError> {
        let key = me.tweaked(&control.bell_tweak(me.public()))?;
        Ok(Self { control: control.clone(), member: me.public(), key })
    }

    /// Only the two members can make it, and it opens only as from `from` to `to`.
    fn pair_key(&self, from: PublicKey, to: PublicKey) -> Result<Secret, CryptoError> {
        let other = if from == self.key.public() { to } else { from };
        Ok(self.key.agree(&other)?.derive("folkmoot/1/bell-note", &[&from.0, &to.0]))
    }

    pub fn peal_for(
        &self,
        member: MemberKey,
        note: &Note,
        rng: &mut impl CryptoRng,
    ) -> Result<Peal, CryptoError> {
        let to = self.control.bell_key(member)?;
        let key = self.pair_key(self.key.public(), to)?;
        let note = key.seal(&(self.member, *note).to_bytes(), &[], rng);
        Ok(Peal { bell: own_bell(to.into()), note })
    }

    pub fn peal_for_staff(&self, at_ms: u64, rng: &mut impl CryptoRng) -> Peal {
        let note = self.control.staff_note_key().seal(&at_ms.to_bytes(), &[], rng);
        Peal { bell: self.control.staff_bell(), note }
    }
}

/// The secret of the bells that a scope's members share. Former members have it too, so their notes name no author.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Belfry {
    secret: Secret,
}

codec_struct!(Belfry { secret });

impl Belfry {
    /// `first` is of the scope's first epoch, to which all later ones lead.
    pub fn new(first: &TextKey) -> Self {
        Self { secret: first.0.derive("folkmoot/1/belfry", &[]) }
    }

    fn bell(&self, kind: u8, names: [&[u8]; 2]) -> Address {
        shared_bell(self.secret.tag("folkmoot/1/bell", &[&[kind], names[0], names[1]]))
    }

    pub fn topic(&self, channel: ChannelId) -> Address {
        self.bell(0, [&channel.0, &[]])
    }

    pub fn channel(&self, channel: ChannelId) -> Address {
        self.bell(1, [&channel.0, &[]])
    }

    pub fn thread(&self, channel: ChannelId, root: MessageId) -> Address {
        self.bell(2, [&channel.0, &root.0])
    }

    pub fn role(&self, crowd: MemberKey) -> Address {
        self.bell(3, [&crowd.0, &[]])
    }

    pub fn call(&self, crowd: MemberKey) -> Address {
        self.bell(4, [&crowd.0, &[]])
    }

    fn bell_of(&self, note: &Note) -> Option<Address> {
        match note.cause {
            Cause::Mention | Cause::Reply | Cause::Direct => None,
            Cause::Role(crowd) => Some(self.role(crowd)),
            Cause::Call(crowd) => Some(self.call(crowd)),
            Cause::Thread => note.thread.map(|root| self.thread(note.channel, root)),
            Cause::Channel => Some(self.channel(note.channel)),
        }
    }

    fn note_key(&self) -> Secret {
        self.secret.derive("folkmoot/1/belfry-note", &[])
    }

    /// `None` for a note that belongs at a member's own bell.
    pub fn peal(&self, by: &Ringer, note: &Note, rng: &mut impl CryptoRng) -> Option<Peal> {
        let bell = self.bell_of(note)?;
        Some(Peal { bell, note: self.note_key().seal(&note.to_bytes(), &by.key.public().0, rng) })
    }

    fn open(&self, Sounding { ringer, peal }: &Sounding) -> Option<Note> {
        let note = Note::from_bytes(&self.note_key().open(&peal.note, &ringer.0).ok()?).ok()?;
        (self.bell_of(&note) == Some(peal.bell)).then_some(note)
    }
}

/// What a push has turned out to say.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Heard {
    /// Only a note at the member's own bell proves who it is `from`.
    Post { note: Note, from: Option<MemberKey> },
    /// Something has waited for the staff since this Unix millisecond.
    Work { at_ms: u64 },
}

/// All that it takes to open a member's pushes.
#[derive(Debug, Clone)]
pub struct Opener {
    pub me: SecretKey,
    pub community: CommunityId,
    pub control: Secret,
    pub belfries: Vec<(Scope, Belfry)>,
}

codec_struct!(Opener { me, community, control, belfries });

impl Opener {
    /// `None` for junk, and for the member's own rings.
    pub fn open(&self, sounding: &Sounding) -> Option<Heard> {
        let (control, Sounding { ringer, peal }) = (ControlKey(self.control.clone()), sounding);
        let (own, ringer) = (Ringer::new(&self.me, &control).ok()?, PublicKey(ringer.0));
        if ringer == own.key.public() {
            None
        } else if peal.bell == own_bell(own.key.public().into()) {
            let opened = own.pair_key(ringer, own.key.public()).ok()?.open(&peal.note, &[]).ok()?;
            let (from, note) = <(MemberKey, Note)>::from_bytes(&opened).ok()?;
            let is_in_place = match note.cause {
                Cause::Mention | Cause::Reply => true,
                Cause::Direct => {
                    Pair::new(&self.me, from, self.community).ok()?.channel() == note.channel
                }
                _ => false,
            };
            (is_in_place && control.bell_key(from) == Ok(ringer))
                .then_some(Heard::Post { note, from: Some(from) })
        } else if peal.bell == control.staff_bell() {
            let opened = control.staff_note_key().open(&peal.note, &[]).ok()?;
            Some(Heard::Work { at_ms: u64::from_bytes(&opened).ok()? })
        } else {
            let open = |(scope, belfry): &(Scope, Belfry)| {
                belfry.open(sounding).filter(|note| note.channel.scope() == *scope)
            };
            self.belfries.iter().find_map(open).map(|note| Heard::Post { note, from: None })
        }
    }
}

impl ControlKey {
    fn bell_tweak(&self, member: MemberKey) -> Secret {
        self.0.derive("folkmoot/1/bell-key", &[&member.0])
    }

    pub fn bell_key(&self, member: MemberKey) -> Result<PublicKey, CryptoError> {
        member.tweaked(&self.bell_tweak(member))
    }

    pub fn staff_bell(&self) -> Address {
        shared_bell(self.0.tag("folkmoot/1/staff-bell", &[]))
    }

    fn staff_note_key(&self) -> Secret {
        self.0.derive("folkmoot/1/staff-note", &[])
    }

    fn herald_tweak(&self) -> Secret {
        self.0.derive("folkmoot/1/herald", &[])
    }

    /// The key by which relays know the staff who hold this request key.
    pub fn herald(&self, request_key: PublicKey) -> Result<PublicKey, CryptoError> {
        request_key.tweaked(&self.herald_tweak())
    }

    pub fn herald_secret(&self, request_key: &RequestKey) -> Result<SecretKey, CryptoError> {
        request_key.0.tweaked(&self.herald_tweak())
    }

    /// The address and the content of an envelope that tells a relay this.
    pub fn signal(&self, body: Body) -> ([Tag; 1], Vec<u8>) {
        let community = Address(self.0.tag("folkmoot/1/watched-community", &[]));
        ([Tag(folkmoot_feeds::push::ADDRESS.0)], Signal { community, body }.to_content())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    #[test]
    fn a_note_opens_only_for_its_member_and_as_from_its_sender() {
        let [ann, bo, cy] = [1, 2, 3].map(|seed| SecretKey::from_seed(&Secret([seed; 32])));
        let (control, rng) = (ControlKey(Secret([7; 32])), &mut ChaCha20Rng::seed_from_u64(0));
        let opener = |me: &SecretKey| Opener {
            me: me.clone(),
            community: CommunityId([1; 32]),
            control: control.0.clone(),
            belfries: Vec::new(),
        };
        let (channel, post) = (ChannelId([1; 16]), MessageId([2; 20]));
        let note = Note { cause: Cause::Mention, channel, post, at_ms: 3, thread: None };
        let mut ring = |by: &Ringer, note: Note| Sounding {
            ringer: by.key.public().into(),
            peal: by.peal_for(bo.public(), &note, rng).unwrap(),
        };
        let [from_ann, from_cy] = [&ann, &cy].map(|key| Ringer::new(key, &control).unwrap());

        let sound = ring(&from_ann, note);
        assert_eq!(opener(&bo).open(&sound), Some(Heard::Post { note, from: Some(ann.public()) }));
        assert_eq!(opener(&cy).open(&sound), None);
        for forged in [
            Sounding { ringer: from_cy.key.public().into(), ..sound },
            ring(&Ringer { member: ann.public(), ..from_cy.clone() }, note),
            ring(&from_cy, Note { cause: Cause::Direct, ..note }),
            ring(&from_cy, Note { cause: Cause::Call(PublicKey([0; 32])), ..note }),
        ] {
            assert_eq!(opener(&bo).open(&forged), None);
        }
    }
}
