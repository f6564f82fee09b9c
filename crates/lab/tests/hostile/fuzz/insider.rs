//! Whoever holds the keys of all the cast, and signs well-formed things that hold extreme numbers.

use folkmoot_protocol::checkpoint::{Checkpoint, Manifest, Offer, Warrant};
use folkmoot_protocol::codec::{Codec, Reader};
use folkmoot_protocol::control::{Action, Draft, Edit, Extension, Field, Subject, Value};
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::direct::{Beckon, Choice, Note, Pair, Stance, Voucher};
use folkmoot_protocol::ids::{ChannelId, RoleId, Scope};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::message::{Body, epoch_ref};
use folkmoot_protocol::publish::{Destination, Publisher};
use folkmoot_protocol::request::{Ask, Endorsement, Request};
use folkmoot_protocol::tally::{Read, Source, Tally, TallyKey};
use folkmoot_protocol::wire::{Envelope, KIND, Payload, Place, Received, ShortId, Tag};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::moot::*;

/// The relay that takes envelopes of any date.
pub const LAX: usize = 0;
/// How many places are tried before a value is taken to hold no number.
const DISTORTIONS: usize = 400;

/// Gives a name for what it signed, or nothing if there was no occasion.
type Forgery = fn(&mut Insider) -> Option<&'static str>;

pub const FORGERIES: [Forgery; 13] = [
    Insider::edit,
    Insider::edit,
    Insider::resets,
    Insider::channel,
    Insider::relay_list,
    Insider::action,
    Insider::payload,
    Insider::payload,
    Insider::message,
    Insider::request,
    Insider::tally,
    Insider::direct,
    Insider::checkpoint,
];

/// The edit that makes a channel.
pub fn naming(moot: &mut Moot, channel: ChannelId) -> Option<Edit> {
    let (field, view) = (Field::ChannelName(channel), moot.members[OWNER].client.view());
    let context = [&b"field"[..], &field.to_bytes()].concat();
    let sealed = view.keyring().seal_text(moot.epoch(), &context, b"late", &mut moot.rng);
    Some(Edit { field, value: Value::Text(sealed.ok()?) })
}

pub struct Insider {
    pub moot: Moot,
    pub rng: ChaCha20Rng,
    pub invite: Invite,
    pub role: RoleId,
    /// Who waits for approval.
    pub applicant: usize,
}

impl Insider {
    pub fn new(moot: Moot, seed: u64, invite: Invite, role: RoleId, applicant: usize) -> Self {
        Self { moot, rng: ChaCha20Rng::seed_from_u64(seed), invite, role, applicant }
    }

    pub fn pick<T: Clone>(&mut self, among: &[T]) -> T {
        among.choose(&mut self.rng).unwrap().clone()
    }

    fn number(&mut self) -> u64 {
        match self.rng.random_range(0..4) {
            0 | 1 => u64::MAX,
            2 => u64::MAX - self.rng.random_range(0..100),
            _ => super::number(&mut self.rng),
        }
    }

    fn or_extreme(&mut self, honest: u64) -> u64 {
        if self.rng.random() { honest } else { self.number() }
    }

    fn date(&mut self) -> u64 {
        self.or_extreme(self.moot.unix_s())
    }

    fn date_ms(&mut self) -> u64 {
        self.or_extreme(self.moot.now().unix_ms)
    }

    /// The same with one of its numbers replaced. It works on the encoding, so it reaches fields that are added later.
    fn distort<T: Codec>(&mut self, value: &T) -> Option<T> {
        let bytes = value.to_bytes();
        (0..DISTORTIONS).find_map(|_| {
            let (before, from) = bytes.split_at(self.rng.random_range(0..bytes.len()));
            let mut after = Reader::new(from);
            after.read::<u64>().ok()?;
            let number = [self.number(), u32::MAX.into()][usize::from(self.rng.random_ratio(1, 4))];
            let changed = [before, &number.to_bytes(), after.rest()].concat();
            // With the same length it may be part of a key.
            T::from_bytes(&changed).ok().filter(|_| changed.len() != bytes.len())
        })
    }

    fn destination(&mut self) -> Destination {
        self.moot.seal(OWNER, "", 0).2
    }

    fn publish(&mut self, envelope: &Envelope) {
        (0..self.moot.relays.len()).for_each(|it| self.moot.publish_to(it, &envelope.frame));
    }

    fn publish_at(&mut self, by: &SecretKey, date: u64, address: Tag, content: &[u8]) {
        let write_key = self.destination().write_key;
        self.publish(&Envelope::under(Some(&write_key), by, KIND, date, &[address], content));
    }

    fn sign(&mut self, by: usize, action: Action) -> Option<()> {
        let mut draft = Draft { at: self.date(), ..self.moot.draft(by, action) };
        draft.under = draft.under.filter(|_| by != OWNER);
        let event = draft.sign(&self.moot.secret_key(by)).ok()?;
        self.moot.publish(by, |publisher, rng| publisher.control(&event, 0, rng));
        Some(())
    }

    fn set(&mut self, by: usize, values: impl IntoIterator<Item = (Field, Value)>) -> Option<()> {
        let mut edits =
            Vec::from_iter(values.into_iter().map(|(field, value)| Edit { field, value }));
        edits.sort_by_key(|edit| edit.field);
        self.sign(by, Action::Edit { edits })
    }

    fn subject(start: &[u8], numbers: [u64; 2]) -> Subject {
        let mut subject = [start, numbers.map(u64::to_be_bytes).as_flattened()].concat();
        subject.resize(size_of::<Subject>(), 0);
        subject.try_into().unwrap()
    }

    fn edit(&mut self) -> Option<&'static str> {
        let member = self.pick(&[XAN, YUL, self.applicant]);
        let (channel, key) = (self.moot.general(), self.moot.key(member));
        let view = self.moot.members[OWNER].client.view();
        let invite = view.invites().choose(&mut self.rng)?.id;
        let (post, span) = (self.moot.seal(XAN, "", 0).0.id(), [self.date(), self.date()]);
        let mut limit = Subject::default();
        limit[0] = self.rng.random_range(0..8);
        let field = self.pick(&[
            Field::SendQuorum,
            Field::Lockdown,
            Field::ChannelPosition(channel),
            Field::ChannelAnnouncementOnly(channel),
            Field::ChannelSlowMode(channel),
            Field::RoleRank(self.role),
            Field::RoleColour(self.role),
            Field::InviteExpiry(invite),
            Field::InviteMaxUses(invite),
            Field::Timeout(key),
            Field::Declined(key),
            Field::Pinned(channel, post),
            Field::Extension(Extension::ACCEPTED, Self::subject(&[], span)),
            Field::Extension(Extension::PURGE_KEPT, key.0),
            Field::Extension(Extension::LIMIT, limit),
            Extension::UNASKED.field(),
        ]);
        let value = Value::Number(self.number());
        self.set(OWNER, [(field, value)]).map(|()| "an edit")
    }

    fn resets(&mut self) -> Option<&'static str> {
        let url = self.pick(&self.moot.address.relays.clone());
        let relay: [u8; 16] = crypto::hash("folkmoot/1/relay", &[url.as_bytes()]);
        let resets = [(); 2].map(|()| Self::subject(&relay, [!self.date(), self.date()]));
        let resets = resets.map(|it| (Field::Extension(Extension::RESET, it), Value::Flag(true)));
        self.set(MEG, resets).map(|()| "resets")
    }

    fn channel(&mut self) -> Option<&'static str> {
        let edits = vec![naming(&mut self.moot, ChannelId::random(false, &mut self.rng))?];
        self.sign(ANN, Action::Edit { edits }).map(|()| "a channel")
    }

    /// Drops the last relay, or lists it again.
    fn relay_list(&mut self) -> Option<&'static str> {
        let listed = self.moot.relays.len() - self.rng.random_range(0..2);
        let urls = Value::Plain(crate::moves::urls(0..listed).join("\n"));
        self.set(OWNER, [(Field::Relays, urls)]).map(|()| "a list of relays")
    }

    /// Does again what the log has, or warrants vouchers.
    fn action(&mut self) -> Option<&'static str> {
        let fold = self.moot.fold(OWNER);
        let action = match self.rng.random_ratio(1, 4) {
            true => Action::Edit { edits: vec![Warrant::due(&fold, true, &[])?] },
            false => fold.events().skip(1).choose(&mut self.rng)?.action().clone(),
        };
        let is_kept = matches!(action, Action::Rotate { .. } | Action::Grant { .. });
        let action = self.distort(&action).filter(|_| !is_kept).unwrap_or(action);
        self.sign(OWNER, action).map(|()| "an action")
    }

    /// Publishes again something that honest staff have sealed under the control key, such as a mark.
    fn payload(&mut self) -> Option<&'static str> {
        let (control, community) = (self.moot.address.control.clone(), self.moot.address.community);
        let mut by_kind = std::collections::BTreeMap::<u8, Vec<_>>::new();
        for event in self.moot.relays[1].as_ref()?.events().map(|it| Received::parse(it).unwrap()) {
            if let Ok(payload) = control.open(&event.content) {
                by_kind.entry(payload.to_bytes()[0]).or_default().push((event, payload));
            }
        }
        let (event, payload) = by_kind.values().choose(&mut self.rng)?.choose(&mut self.rng)?;
        let cast = (OWNER..=YUL).map(|member| self.moot.secret_key(member));
        let mut keys = cast
            .flat_map(|key| [key.tweaked(&control.attestation_tweak(key.public())).unwrap(), key]);
        let key = keys.find(|key| key.public() == event.pubkey).unwrap_or(identity(99));
        let (name, payload) = match payload {
            Payload::Mark { .. } => ("a mark", self.distort(payload)?),
            Payload::Manifest(signed) => {
                let manifest = self.distort(&Manifest::open(signed, community).ok()?)?;
                ("a manifest", Payload::Manifest(manifest.sign(&key, community)))
            }
            Payload::Claim { .. } => ("a claim", payload.clone()),
            _ => ("a payload", payload.clone()),
        };
        let sealed = control.seal(&payload, &[], &key, 0, &mut self.rng);
        let content = Received::parse(sealed.json()).unwrap().content;
        let (date, write_key) = (self.date(), self.destination().write_key);
        let under = event.write_key().map(|_| &write_key);
        self.publish(&Envelope::under(under, &key, KIND, date, &event.addresses, &content));
        let claim_ms = self.number() as u32;
        let presence = Payload::Presence { device: [1; 8], claim_ms };
        self.moot.publish(MEG, |by, rng| by.payload(&presence, &[Place::Requests], rng));
        Some(name)
    }

    fn message(&mut self) -> Option<&'static str> {
        let (earlier_ms, sent_ms, date) = (self.date_ms(), self.date_ms(), self.date());
        let post = self.moot.seal(XAN, "", earlier_ms).0.id();
        let mentions = vec![self.moot.key(YUL)];
        let body = self.pick(&[
            Body::text("dated"),
            Body::Post { text: "dated".into(), reply_to: Some(post), mentions },
            Body::Edit { of: post, text: "dated".into() },
        ]);
        let (content, sealed, to) = self.moot.seal_body(XAN, body, sent_ms);
        let (control, key) = (self.moot.address.control.clone(), self.moot.secret_key(XAN));
        let envelope =
            Publisher { control: &control, key: &key, date }.message(&content, &sealed, &to);
        self.publish(&envelope);
        Some("a message")
    }

    fn request(&mut self) -> Option<&'static str> {
        let (community, stranger) = (self.moot.address.community, SecretKey::random(&mut self.rng));
        let endorse = |by: &SecretKey| Box::new(Endorsement::new(by, community, stranger.public()));
        let (invite, identity) = (endorse(&self.invite.key()), endorse(&stranger));
        let [meg, xan, applicant] = [MEG, XAN, self.applicant].map(|it| self.moot.secret_key(it));
        let (key, ask) = self.pick(&[
            (stranger, Ask::Join { invite, identity, name: "Zed".into() }),
            (meg, Ask::Approve { members: vec![applicant.public()] }),
            (applicant, Ask::Retract),
            (xan.clone(), Ask::Role { role: self.role, on: true }),
            (xan.clone(), Ask::Keys { epochs: vec![self.moot.epoch()], rubbish: false }),
            (xan, Ask::Word),
        ]);
        let round = self.or_extreme(0) as u32;
        let request = Request { member: key.public(), round, at: self.date(), ask };
        let Action::Genesis { request_key, .. } = *self.moot.fold(OWNER).genesis()?.action() else {
            return None;
        };
        let sealed = request.seal(&key, community, request_key, &mut self.rng).ok()?;
        self.moot.publish(XAN, |publisher, rng| publisher.request(sealed, None, rng));
        Some("a request")
    }

    fn tally(&mut self) -> Option<&'static str> {
        let mut dates = [self.or_extreme(0), self.date(), self.date()];
        dates.sort_unstable();
        let ([from, second, until], to) = (dates, self.destination());
        let relays = self.moot.address.relays.iter();
        let read = relays.map(|url| Read { source: Source::of(url), from, until }).collect();
        let ids = vec![(second, ShortId(self.rng.random()))];
        let kept_s = Some(self.number()).filter(|_| self.rng.random());
        let tally = Tally { kept_s, ..Tally::new(self.moot.general(), from..=until, read, ids) };
        let tallier =
            TallyKey(to.address_secret).tallier(&self.moot.secret_key(MEG), &to.write_key);
        let (tallier, date) = (tallier.ok()?, self.date());
        let envelope = match self.rng.random() {
            true => tallier.seal(tally, &mut self.rng),
            false => tallier.announce(tally, &self.moot.address.control, date, &mut self.rng),
        };
        self.publish(&envelope);
        Some("a tally")
    }

    /// As another device of Yul's, or as Xan, who has written to her.
    fn direct(&mut self) -> Option<&'static str> {
        let (yul, xan, date) = (self.moot.secret_key(YUL), self.moot.secret_key(XAN), self.date());
        let (community, control) = (self.moot.address.community, self.moot.address.control.clone());
        let stance = self.pick(&[Stance::Standing, Stance::Closed, Stance::Open]);
        let peer = self.pick(&[xan.public(), self.moot.key(ANN)]);
        let (at_ms, as_of_ms, made_ms) = (self.date_ms(), self.date_ms(), self.date_ms());
        let choice = Choice { peer, stance, at_ms, as_of_ms, made_ms }.seal(&yul, &mut self.rng);
        let beckon = Beckon { named_ms: self.date_ms() }.seal(&yul, &mut self.rng);
        for sealed in [choice, beckon] {
            self.publish_at(&xan, date, Choice::address(&yul), &sealed);
        }

        let fold = self.moot.fold(OWNER);
        let change = fold.edition(Field::Relays).filter(|_| self.rng.random());
        let change = change.map_or(community.genesis(), |(_, edit)| edit);
        let pair = Pair::new(&xan, yul.public(), community).ok()?;
        let voucher = Voucher { author: xan.public(), change, from: self.date() };
        let sealed = voucher.seal(&pair, &mut self.rng);
        self.publish_at(&Voucher::publisher(&pair), date, Voucher::address(&pair), &sealed);

        let (ends, here) = ((&xan, yul.public()), (community, &control));
        let (sent_ms, epoch) = (self.date_ms(), epoch_ref(fold.epoch(Scope::Community)?));
        let note = Note::seal(ends, sent_ms, xan.public(), here, epoch, &mut self.rng).ok()?;
        let address = Tag::mentions(&self.destination().address_secret, yul.public());
        self.publish_at(&xan, date, address, &note);
        Some("a choice, a voucher and a note")
    }

    /// Ann vouches for one, and a newcomer comes to begin from it.
    fn checkpoint(&mut self) -> Option<&'static str> {
        let honest = self.moot.fold(OWNER).checkpoint(self.moot.epoch()).ok()?;
        let checkpoint: Checkpoint = self.distort(&honest).unwrap_or(honest);
        let (offer, parts) = Offer::new(&checkpoint, &[])?;
        parts.iter().for_each(|it| self.moot.publish(ANN, |by, rng| by.part(it, rng)));
        let (voucher, community) = (self.moot.key(ANN), self.moot.address.community);
        let manifest =
            Manifest { voucher, number: self.date(), offer: Some(offer), objections: vec![] };
        self.moot.publish(ANN, |by, rng| by.manifest(&manifest, community, rng));
        let newcomer = self.moot.arrive(&self.invite);
        self.moot.members[newcomer].lag = TICK * 5;
        Some("a checkpoint")
    }
}
