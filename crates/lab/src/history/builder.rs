//! The history's control log and keys.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, ensure};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{
    Action, Admission, ControlEvent, Draft, Edit, Field, Permissions, Rank, SealedText, Value,
};
use folkmoot_protocol::crypto::{self, Secret, SecretKey};
use folkmoot_protocol::ids::{EventId, PublicKey, Scope};
use folkmoot_protocol::invite::{Address, Invite};
use folkmoot_protocol::keys::{
    self, Forest, Keyring, Piece, PieceName, Prefix, Repairs, ScopeRoster, Tail,
};
use folkmoot_protocol::limits::{MAX_BATCH, MAX_EDITS};
use folkmoot_protocol::request::RequestKey;
use folkmoot_protocol::text;
use folkmoot_protocol::wire::ControlKey;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::plan::{MemberNo, OWNER, Origin, Plan, Standing, channel_id, member_name};
use crate::scenario::Quorum;

/// Far enough apart that a lying relay can cut the history by date.
const EPOCH_SECONDS: u64 = 600;

/// Stewards pack the log once this many events or bytes are loose, and move the channels every so many epochs.
const PACK_AT: (usize, usize) = (128, 40_000);
const EPOCHS_PER_ADDRESS: u32 = 64;

/// Something for the relays, with its publisher and date.
pub type Dated<T> = (T, MemberNo, u64);

pub struct Epoch {
    pub id: EventId,
    pub at: u64,
    pub log_length: u64,
}

pub struct BuiltHistory {
    pub invite: Invite,
    /// Every account's member key, and the identity behind it.
    pub accounts: Vec<(SecretKey, PublicKey)>,
    pub authority: Authority,
    /// Holds every epoch's secret.
    pub keyring: Keyring,
    /// From the one that follows the admissions.
    pub epochs: Vec<Epoch>,
    pub events: Vec<Dated<Arc<ControlEvent>>>,
    pub packs: Vec<Dated<Vec<Arc<ControlEvent>>>>,
    pub pieces: Vec<Dated<(Option<Prefix>, Piece)>>,
}

struct HistoryBuilder<'a> {
    plan: &'a Plan,
    built: BuiltHistory,
    request_key: RequestKey,
    forest: Forest,
    pieces: HashMap<PieceName, Piece>,
    now: u64,
    rng: ChaCha8Rng,
}

pub fn write(plan: &Plan, until: u64) -> anyhow::Result<BuiltHistory> {
    let history = &plan.scenario.history;
    let first_epoch = until - (u64::from(history.epochs) + 1) * EPOCH_SECONDS;
    let mut builder = HistoryBuilder::found(plan, first_epoch - EPOCH_SECONDS)?;
    let with = |wanted: Standing| -> Vec<MemberNo> {
        (0..).zip(&plan.members).filter(|(_, m)| m.standing == wanted).map(|(n, _)| n).collect()
    };
    let (admins, moderators) = (with(Standing::Admin), with(Standing::Moderator));
    let seniors = if admins.is_empty() { vec![OWNER] } else { admins.clone() };
    let juniors = if moderators.is_empty() { &seniors } else { &moderators };
    let in_turn = |staff: &[MemberNo], turn: usize| staff[turn % staff.len()];

    builder.built.keyring.learn_request_key(&builder.built.authority, builder.request_key.clone());
    builder.describe()?;
    let admitted = (0..).zip(&plan.members).skip(1).filter(|(_, m)| m.origin != Origin::New);
    let admitted: Vec<MemberNo> = admitted.map(|(number, _)| number).collect();
    admitted.chunks(MAX_BATCH).try_for_each(|batch| builder.admit(batch))?;
    for &admin in &admins {
        builder.grant(OWNER, admin, Rank::ADMIN, Permissions::ADMIN)?;
    }
    for (turn, &moderator) in moderators.iter().enumerate() {
        builder.grant(
            in_turn(&seniors, turn),
            moderator,
            Rank::MODERATOR,
            Permissions::MODERATOR,
        )?;
    }

    // Each pair of role changes promotes a member and demotes them again, so the staff end up as the scenario says.
    let mut ordinary = with(Standing::Member);
    ordinary.retain(|&member| member < plan.scenario.population.members);
    ordinary.sort_by_key(|&member| plan.members[member as usize].runs);
    ensure!(history.role_changes == 0 || !ordinary.is_empty(), "there is nobody to promote");
    let due_by = |all: u32, epoch: u32| match history.epochs {
        0 => all as usize,
        epochs => (u64::from(all) * u64::from(epoch) / u64::from(epochs)) as usize,
    };
    let (mut bans, mut changes) = (0, 0);
    for epoch in 0..=history.epochs {
        let start = first_epoch + u64::from(epoch) * EPOCH_SECONDS;
        let due = due_by(history.bans, epoch);
        for left in (1..=due - bans).rev() {
            builder.now = start - (left as u64).min(EPOCH_SECONDS - 1);
            let target = builder.key(plan.scenario.population.members + bans as u32);
            let ban = Action::Ban { targets: vec![target], purge: false, reason: None };
            builder.sign(in_turn(juniors, bans), ban)?;
            bans += 1;
        }
        builder.now = start;
        while changes < due_by(history.role_changes.next_multiple_of(2), epoch) {
            let (by, member) = (in_turn(&seniors, changes / 2), in_turn(&ordinary, changes / 2));
            match changes % 2 {
                0 => builder.grant(by, member, Rank::MODERATOR, Permissions::MODERATOR)?,
                _ => _ = builder.sign(by, Action::Demote { target: builder.key(member) })?,
            }
            changes += 1;
        }
        let rotator = match &plan.past_rotators[..] {
            [] if epoch == 0 => OWNER,
            [] => in_turn(&seniors, epoch as usize),
            named => in_turn(named, epoch as usize),
        };
        let renew = (epoch + 1).is_multiple_of(EPOCHS_PER_ADDRESS);
        builder.rotate(rotator, renew).context("`past_rotations_by` must name staff")?;
    }
    let staff = admins.iter().map(|&admin| builder.key(admin)).collect();
    builder.built.invite.address.staff = staff;
    Ok(builder.built)
}

impl<'a> HistoryBuilder<'a> {
    fn found(plan: &'a Plan, now: u64) -> anyhow::Result<Self> {
        let mut rng = plan.seed().rng("chronicle", 0);
        let control = ControlKey(Secret::random(&mut rng));
        let owner = plan.seed().identity(OWNER).owner_key(&control.salt());
        let (request_key, epoch) = (RequestKey::of_owner(&owner), keys::genesis(&owner, &mut rng));
        let action = Action::Genesis {
            salt: control.salt(),
            request_key: request_key.public(),
            keys: epoch.keys(),
        };
        let draft = Draft { community: None, under: None, parents: Vec::new(), at: now, action };
        let genesis = Arc::new(draft.sign(&owner)?);

        let address = Address {
            community: genesis.community(),
            control,
            owner: owner.public(),
            staff: Vec::new(),
            epoch: None,
            relays: plan.relay_urls.clone(),
        };
        let accounts = (0..plan.members.len() as MemberNo).into_par_iter().map(|number| {
            let identity = plan.seed().identity(number);
            (address.member_key(&identity), identity.public())
        });
        let mut built = BuiltHistory {
            accounts: accounts.collect(),
            authority: Authority::new(address.community),
            invite: Invite {
                address,
                secret: crypto::random(&mut rng),
                name: "Lab Commons".into(),
            },
            keyring: Keyring::default(),
            epochs: Vec::new(),
            events: vec![(genesis.clone(), OWNER, now)],
            packs: Vec::new(),
            pieces: Vec::new(),
        };
        built.authority.insert(genesis.clone())?;
        built.keyring.accept(&built.authority, genesis.id(), &epoch.secret)?;
        Ok(Self {
            plan,
            built,
            request_key,
            forest: Forest::default(),
            pieces: HashMap::new(),
            now,
            rng,
        })
    }

    fn key(&self, member: MemberNo) -> PublicKey {
        self.built.accounts[member as usize].0.public()
    }

    fn sign(&mut self, by: MemberNo, action: Action) -> anyhow::Result<Arc<ControlEvent>> {
        let BuiltHistory { accounts, authority, events, .. } = &mut self.built;
        let signer = &accounts[by as usize].0;
        let draft = Draft {
            community: Some(authority.community()),
            under: authority.term_for(signer.public(), &action)?,
            parents: authority.heads().collect(),
            at: self.now,
            action,
        };
        let event = Arc::new(draft.sign(signer)?);
        authority.insert(event.clone())?;
        events.push((event.clone(), by, self.now));
        Ok(event)
    }

    fn seal(&mut self, context: &[u8], text: &[u8]) -> anyhow::Result<SealedText> {
        let BuiltHistory { authority, keyring, .. } = &self.built;
        let epoch = authority.epoch(Scope::Community).context("there is no epoch")?;
        Ok(keyring.seal_text(epoch, context, text, &mut self.rng)?)
    }

    /// Names, relays, channels and the invite.
    fn describe(&mut self) -> anyhow::Result<()> {
        let (population, invite) = (&self.plan.scenario.population, self.built.invite.clone());
        let mut edits = vec![
            Edit { field: Field::Relays, value: Value::Plain(invite.address.relays.join("\n")) },
            Edit { field: Field::InviteExpiry(invite.id()), value: Value::Number(0) },
            Edit {
                field: Field::InviteKey(invite.id()),
                value: Value::Plain(invite.key().public().to_string()),
            },
        ];
        if let Some(Quorum::Relays(relays)) = population.send_quorum {
            edits.push(Edit { field: Field::SendQuorum, value: Value::Number(relays as u64) });
        }
        let names = (0..population.channels).map(|channel| format!("channel-{channel}"));
        let channels = (0..).zip(names.chain(["announcements", "stage"].map(String::from)));
        let channels =
            channels.map(|(number, name)| (Field::ChannelName(channel_id(number)), name));
        for (field, name) in
            channels.chain([(Field::Name, invite.name), (Field::OwnerName, member_name(OWNER))])
        {
            edits.push(Edit {
                field,
                value: Value::Text(self.seal(&text::of_field(field), name.as_bytes())?),
            });
        }
        edits.sort_by_key(|edit| edit.field);
        for batch in edits.chunks(MAX_EDITS) {
            self.sign(OWNER, Action::Edit { edits: batch.to_vec() })?;
        }
        Ok(())
    }

    fn admit(&mut self, batch: &[MemberNo]) -> anyhow::Result<()> {
        let mut batch = batch.to_vec();
        batch.sort_by_key(|&member| self.key(member));
        let names: Vec<String> = batch.iter().copied().map(member_name).collect();
        let admission = |&member: &MemberNo| {
            let (key, identity) = &self.built.accounts[member as usize];
            Admission {
                member: key.public(),
                identity: Some(self.request_key.identity_tag(*identity)),
                picked_at: None,
            }
        };
        let action = Action::Admit {
            scope: Scope::Community,
            invite: Some(self.built.invite.id()),
            members: batch.iter().map(admission).collect(),
            names: Some(self.seal(text::NAMES, &names.to_bytes())?),
        };
        self.sign(OWNER, action).map(drop)
    }

    fn grant(
        &mut self,
        by: MemberNo,
        to: MemberNo,
        rank: Rank,
        permissions: Permissions,
    ) -> anyhow::Result<()> {
        let to = self.key(to);
        let keys = [self.built.authority.first_request_key(), self.built.authority.request_key()];
        let mut keys =
            Vec::from_iter(keys.iter().filter_map(|&key| self.built.keyring.request_key(key?)));
        keys.dedup_by_key(|key| key.public());
        let request_key =
            RequestKey::for_grant(&keys, to, self.built.authority.community(), &mut self.rng)?;
        self.sign(by, Action::Grant { to, rank, permissions, role: None, request_key }).map(drop)
    }

    fn rotate(&mut self, by: MemberNo, renew_addresses: bool) -> anyhow::Result<()> {
        let scope = Scope::Community;
        let BuiltHistory { accounts, authority, keyring, .. } = &self.built;
        let renewal = authority
            .is_request_key_stale()
            .then(|| keyring.renew_request_key(authority, &mut self.rng));
        let mut epoch = self.forest.rotate(
            &ScopeRoster(authority, scope),
            &accounts[by as usize].0,
            &Repairs::default(),
            &keyring.inheritance(authority, scope, renew_addresses),
            &mut self.rng,
        )?;
        epoch.header.tail = renewal.as_ref().map(|(renewal, _)| Tail::Renewal(renewal.clone()));
        let rotation = self.sign(by, Action::Rotate { scope, keys: epoch.keys() })?;

        let BuiltHistory { accounts, authority, keyring, pieces, packs, .. } = &mut self.built;
        keyring.accept(authority, rotation.id(), &epoch.secret)?;
        self.pieces.extend(epoch.pieces.iter().map(|(_, piece)| (piece.name(), piece.clone())));
        pieces.extend(
            epoch.pieces.into_iter().map(|(route, piece)| ((Some(route), piece), by, self.now)),
        );
        if let Some((renewal, piece)) = renewal {
            let key = renewal
                .open(&accounts[by as usize].0, &piece)
                .context("the rotator is not staff")?;
            keyring.learn_request_key(authority, key);
            pieces.push(((None, piece), by, self.now));
        }
        self.forest.load(&rotation, &ScopeRoster(authority, scope), &self.pieces);
        if authority.unpacked_count() >= PACK_AT.0 || authority.unpacked_bytes() >= PACK_AT.1 {
            packs.push((authority.unpacked(), by, self.now));
            self.sign(by, Action::Merge { packed: true })?;
        }
        let log_length = self.built.events.len() as u64;
        self.built.epochs.push(Epoch { id: rotation.id(), at: self.now, log_length });
        Ok(())
    }
}
