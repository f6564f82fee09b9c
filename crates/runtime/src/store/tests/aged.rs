//! The log of a community that has run for long, in the proportions of `old-harbour`. Its events are not signed, but its key headers
//! are real.

use std::sync::Arc;

use folkmoot_client::Write;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{
    Action, Admission, ControlEvent, Draft, Edit, Field, Permissions, Rank, Unverified, Value,
};
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::ids::{
    ChannelId, EventId, IdentityTag, InviteId, MemberKey, MessageId, PublicKey, Scope,
};
use folkmoot_protocol::invite::Address;
use folkmoot_protocol::keys::{EpochSecret, Header, Keyring, PieceName, Renewal, Tail};
use folkmoot_protocol::text;
use folkmoot_protocol::wire::ControlKey;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const ALL: Scope = Scope::Community;
pub const OWNER: Actor = (PublicKey([1; 32]), None);

/// Who signs, and under which grant.
pub type Actor = (MemberKey, Option<EventId>);

pub struct Aged {
    pub address: Address,
    pub events: Vec<Arc<ControlEvent>>,
    pub epochs: Vec<(EventId, EpochSecret)>,
    pub members: Vec<MemberKey>,
    admins: Vec<Actor>,
    pub moderators: Vec<Actor>,
    address_secret: Secret,
    rng: StdRng,
}

fn unsigned(by: MemberKey, draft: Draft) -> Arc<ControlEvent> {
    Arc::new(Unverified::new(by, draft, [7; 64]).unwrap().checked_before())
}

impl Aged {
    /// It has `staff` at a time, and six channels for each of them. The test's identity is a member.
    pub fn new(events: usize, staff: usize) -> Self {
        let action = Action::Genesis { salt: [0; 16], request_key: OWNER.0, keys: [].into() };
        let genesis = unsigned(
            OWNER.0,
            Draft { community: None, under: None, parents: Vec::new(), at: 0, action },
        );
        let address = Address {
            community: genesis.community(),
            control: ControlKey(Secret([2; 32])),
            owner: OWNER.0,
            staff: Vec::new(),
            relays: vec!["ws://relay.invalid".into()],
            epoch: None,
        };
        let (epochs, members, admins, moderators) = Default::default();
        let (address_secret, rng) = (Secret([3; 32]), StdRng::seed_from_u64(0));
        let mut it = Self {
            address,
            events: vec![genesis],
            epochs,
            members,
            admins,
            moderators,
            address_secret,
            rng,
        };
        (0..staff).for_each(|number| it.appoint(number % 8 == 0));
        it.admit(OWNER, vec![it.address.member_key(&super::identity()).public()]);
        it.members.clear();
        it.rotate(OWNER, false);
        for position in 0..6 * staff as u64 {
            let id = ChannelId::random(false, &mut it.rng);
            let edits = vec![
                Edit { field: Field::ChannelName(id), value: Value::Text(it.text()) },
                Edit { field: Field::ChannelTopic(id), value: Value::Text(it.text()) },
                Edit { field: Field::ChannelPosition(id), value: Value::Number(position) },
            ];
            it.act(OWNER, Action::Edit { edits });
        }
        while it.events.len() < events {
            it.step(events - it.events.len());
        }
        it
    }

    fn step(&mut self, room: usize) {
        let [admin, moderator] =
            [&self.admins, &self.moderators].map(|all| *all.choose(&mut self.rng).unwrap());
        let (count, key) = (self.rng.random_range(1..3), PublicKey(self.rng.random()));
        match self.rng.random_range(0..100) {
            0..20 => self.rotate(admin, false),
            20..49 if self.members.len() > 10 => {
                let leaver =
                    |_| self.members.swap_remove(self.rng.random_range(0..self.members.len()));
                let mut targets = Vec::from_iter((0..count).map(leaver));
                targets.sort();
                let action = match self.rng.random_bool(0.4) {
                    true => Action::Ban { targets, purge: false, reason: Some(self.text()) },
                    false => Action::Kick { scope: ALL, targets, left: true, reason: None },
                };
                self.act(admin, action);
            }
            49 if room >= 3 => {
                let (target, _) =
                    self.moderators.swap_remove(self.rng.random_range(0..self.moderators.len()));
                self.act(admin, Action::Demote { target });
                self.appoint(false);
                self.rotate(admin, true);
            }
            50 => _ = self.act(admin, Action::Merge { packed: true }),
            51..61 => {
                let field = Field::MessageRemoved(key, MessageId(self.rng.random()));
                self.act(
                    moderator,
                    Action::Edit { edits: vec![Edit { field, value: Value::Flag(true) }] },
                );
            }
            61 if !self.members.is_empty() => {
                let again = *self.members.choose(&mut self.rng).unwrap();
                self.admit(admin, vec![again]);
                self.members.pop();
            }
            _ => {
                let keys = Vec::from_iter((0..count).map(|_| PublicKey(self.rng.random())));
                self.admit(admin, keys);
            }
        }
    }

    fn admit(&mut self, by: Actor, mut keys: Vec<MemberKey>) {
        keys.sort();
        let tied = |&key| Admission::new(key, Some(IdentityTag(self.rng.random())));
        let members = keys.iter().map(tied).collect();
        let names = Vec::from_iter(keys.iter().map(|key| format!("Sam {key:.3}")));
        let names = Some(self.sealed(text::NAMES, &names.to_bytes()));
        let invite = Some(InviteId([self.rng.random(); 16]));
        self.act(by, Action::Admit { scope: ALL, invite, members, names });
        self.members.extend(keys);
    }

    fn text(&mut self) -> Box<[u8]> {
        self.sealed(&[], b"sixteen letters.")
    }

    /// Under the current epoch.
    fn sealed(&mut self, context: &[u8], text: &[u8]) -> Box<[u8]> {
        let (epoch, secret) =
            self.epochs.last().cloned().unwrap_or((EventId([0; 32]), EpochSecret(Secret([0; 32]))));
        let sealed = secret.text_key().sealing_key().seal(text, context, &mut self.rng);
        [&epoch.0[..6], &sealed].concat().into()
    }

    fn appoint(&mut self, is_admin: bool) {
        let (to, request_key) = (PublicKey(self.rng.random()), vec![0; 112].into());
        let (rank, permissions) = match is_admin {
            true => (Rank::ADMIN, Permissions::ADMIN),
            false => (Rank::MODERATOR, Permissions::MODERATOR),
        };
        let grant =
            self.act(OWNER, Action::Grant { to, rank, permissions, role: None, request_key });
        if is_admin { &mut self.admins } else { &mut self.moderators }.push((to, Some(grant)));
    }

    pub fn rotate(&mut self, by: Actor, renews: bool) {
        let secret = EpochSecret(Secret::random(&mut self.rng));
        if self.epochs.len().is_multiple_of(64) {
            self.address_secret = Secret::random(&mut self.rng);
        }
        let (text, piece) = (secret.text_key(), PieceName(self.rng.random()));
        let renewal = Renewal { key: PublicKey(self.rng.random()), piece, links: vec![[0; 32]] };
        let header = Header {
            salt: self.rng.random(),
            commitment: text.commitment(&by.0, ALL),
            proof: secret.proof(&by.0, ALL),
            top: Some(piece),
            address: text.wrap_address(&self.address_secret),
            links: Vec::from_iter(
                self.epochs.last().map(|(id, last)| text.link_to(*id, &last.text_key())),
            ),
            tail: renews.then_some(Tail::Renewal(renewal)),
        };
        let id = self.act(by, Action::Rotate { scope: ALL, keys: header.to_bytes().into() });
        self.epochs.push((id, secret));
    }

    pub fn act(&mut self, (by, under): Actor, action: Action) -> EventId {
        let (community, at) =
            (Some(self.address.community), 1_700_000_000 + 400 * self.events.len() as u64);
        let parents = vec![self.events[self.events.len() - 1].id()];
        self.events.push(unsigned(by, Draft { community, under, parents, at, action }));
        self.events[self.events.len() - 1].id()
    }

    pub fn fold(&self, events: usize) -> Authority {
        let mut log = Authority::new(self.address.community);
        log.restore_all(self.events[..events].iter().cloned());
        log
    }

    /// What a member stores who sees every event and opens every epoch: some writes for each event.
    pub fn writes(&self) -> Vec<Vec<Write>> {
        let (log, mut keyring) = (self.fold(self.events.len()), Keyring::default());
        let mut epochs = self.epochs.iter().peekable();
        let writes = self.events.iter().map(|event| {
            if let Some((id, secret)) = epochs.next_if(|(id, _)| *id == event.id()) {
                keyring.accept(&log, *id, secret).unwrap();
            }
            let records = keyring.take_records().into_iter().map(|record| {
                let key = (0_u8, Box::<[u8]>::from(record.key())).to_bytes();
                Write::Put { key, value: record.to_bytes() }
            });
            [Write::Control(event.clone())].into_iter().chain(records).collect()
        });
        writes.collect()
    }
}
