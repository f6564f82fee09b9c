//! The history's control log and keys.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, ensure};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::checkpoint::Warrant;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{
    Action, Admission, ControlEvent, Draft, Edit, Extension, Field, Permissions, Rank, SealedText,
    Value,
};
use folkmoot_protocol::crypto::{self, Secret, SecretKey};
use folkmoot_protocol::ids::{EventId, PublicKey, Scope};
use folkmoot_protocol::invite::{Address, Invite};
use folkmoot_protocol::keys::{
    self, EpochSecret, Forest, Groundwork, Inheritance, Keyring, Piece, Prefix, Repairs,
    ScopeRoster, Tail,
};
use folkmoot_protocol::limits::{MAX_BATCH, MAX_EDITS};
use folkmoot_protocol::recovery::Paper;
use folkmoot_protocol::request::RequestKey;
use folkmoot_protocol::text;
use folkmoot_protocol::wire::ControlKey;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::offers::{self, Offers};
use super::schedule::{Change, Schedule};
use crate::plan::{MemberNo, OWNER, Plan, Standing, channel_id, member_name};
use crate::scenario::{Checkpoints, Quorum};

const NOT_STAFF: &str = "`past_rotations_by` must name staff";

/// Stewards pack the log once this many events or bytes are loose, and move the channels every so many epochs.
const PACK_AT: (usize, usize) = (128, 40_000);
const EPOCHS_PER_ADDRESS: usize = 64;

/// Something for the relays, with its publisher and date.
pub type Dated<T> = (T, MemberNo, u64);

pub struct Epoch {
    pub id: EventId,
    pub secret: EpochSecret,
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
    /// The rotations that their signers attest to, which are all but the owner's.
    pub attested: Vec<Dated<Arc<ControlEvent>>>,
    /// Those who were admitted singly, each with the epoch whose secret it was sent.
    pub welcomed: Vec<Dated<(MemberNo, EventId)>>,
    pub offers: Offers,
}

struct HistoryBuilder<'a> {
    plan: &'a Plan,
    built: BuiltHistory,
    /// The current one.
    request_key: RequestKey,
    forest: Forest,
    now: u64,
    rng: ChaCha8Rng,
}

pub fn write(plan: &Plan, until: u64) -> anyhow::Result<BuiltHistory> {
    let schedule = Schedule::new(plan, until)?;
    let mut builder = HistoryBuilder::found(plan, schedule.founded_at)?;
    let with = |wanted: Standing| -> Vec<MemberNo> {
        (0..).zip(&plan.members).filter(|(_, m)| m.standing == wanted).map(|(n, _)| n).collect()
    };
    let (admins, moderators) = (with(Standing::Admin), with(Standing::Moderator));
    let seniors = if admins.is_empty() { vec![OWNER] } else { admins.clone() };
    let juniors = if moderators.is_empty() { &seniors } else { &moderators };
    let in_turn = |staff: &[MemberNo], turn: usize| staff[turn % staff.len()];

    builder.built.keyring.learn_request_key(&builder.built.authority, builder.request_key.clone());
    builder.describe()?;
    schedule.founders.chunks(MAX_BATCH).try_for_each(|batch| builder.admit(OWNER, batch))?;
    for &admin in &admins {
        builder.grant(OWNER, admin, Rank::ADMIN, Permissions::ADMIN)?;
    }
    for (turn, &moderator) in moderators.iter().enumerate() {
        builder.promote(in_turn(&seniors, turn), moderator)?;
    }
    let (checkpoints, base) = (plan.scenario.history.checkpoints(), offers::base_period(&schedule));
    let liar = offers::liar(plan)?;
    if let Some(liar) = liar {
        builder.grant(OWNER, liar, Rank::ADMIN, Permissions::ADMIN)?;
    }
    if checkpoints != Checkpoints::Off {
        builder.name_vouchers(&[])?;
    }

    for (epoch, period) in schedule.periods.iter().enumerate() {
        // Whoever rotates next is the steward on duty until then.
        let steward = match &plan.past_rotators[..] {
            [] if epoch == 0 => OWNER,
            [] => in_turn(&seniors, epoch),
            named => in_turn(named, epoch),
        };
        for &(at, change) in &period.changes {
            builder.now = at;
            match change {
                Change::Admit(member) => builder.welcome(steward, member)?,
                Change::Leave(member) => {
                    let (scope, targets) = (Scope::Community, vec![builder.key(member)]);
                    let leave = Action::Kick { scope, targets, left: true, reason: None };
                    builder.sign(steward, leave).context(NOT_STAFF)?;
                }
                Change::Ban(member) => {
                    let targets = vec![builder.key(member)];
                    let ban = Action::Ban { targets, purge: false, reason: None };
                    builder.sign(in_turn(juniors, member as usize), ban)?;
                }
                Change::Promote(member) => {
                    builder.promote(in_turn(&seniors, member as usize), member)?
                }
                Change::Demote(member) => {
                    let target = builder.key(member);
                    builder.sign(in_turn(&seniors, member as usize), Action::Demote { target })?;
                }
            }
        }
        builder.now = period.rotated_at;
        let renews_addresses = (epoch + 1).is_multiple_of(EPOCHS_PER_ADDRESS);
        let mut renews_key = period.changes.iter().any(|(_, it)| matches!(it, Change::Demote(_)));
        let is_last = epoch + 1 == schedule.periods.len();
        if let Some(liar) = liar.filter(|_| is_last && checkpoints == Checkpoints::Removed) {
            let target = builder.key(liar);
            builder.name_vouchers(&[target])?;
            builder.sign(OWNER, Action::Demote { target })?;
            renews_key = true;
        }
        if is_last && checkpoints == Checkpoints::Spoiled {
            let BuiltHistory { authority, epochs, .. } = &builder.built;
            let base = epochs.get(base).and_then(|base| authority.event(base.id));
            let parents = base.context("checkpoints need more epochs")?.parents().to_vec();
            builder.sign_after(parents, juniors[0], Action::Merge { packed: false })?;
        }
        builder.rotate(steward, renews_addresses, renews_key).context(NOT_STAFF)?;
    }
    builder.built.offers = offers::make(plan, &builder.built, base)?;
    let staff = admins.iter().map(|&admin| builder.key(admin)).collect();
    builder.built.invite.address.staff = staff;
    Ok(builder.built)
}

impl<'a> HistoryBuilder<'a> {
    fn found(plan: &'a Plan, now: u64) -> anyhow::Result<Self> {
        let mut rng = plan.seed().rng("chronicle", 0);
        let control = ControlKey(Secret::random(&mut rng));
        let owner = plan.seed().identity(OWNER).owner_key(&control.salt());
        let request_key = RequestKey::of_owner(&owner);
        let mut epoch = keys::genesis(&owner, &mut rng).with_attestations();
        let paper = Paper::from_seed(&plan.seed().bytes("recovery", 0));
        epoch.header.tail = Some(Tail::Recovery(paper.recovery(&owner, &control.salt())));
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
            attested: Vec::new(),
            welcomed: Vec::new(),
            offers: Offers::default(),
        };
        built.authority.insert(genesis.clone())?;
        built.keyring.accept(&built.authority, genesis.id(), &epoch.secret)?;
        Ok(Self { plan, built, request_key, forest: Forest::default(), now, rng })
    }

    fn key(&self, member: MemberNo) -> PublicKey {
        self.built.accounts[member as usize].0.public()
    }

    fn sign(&mut self, by: MemberNo, action: Action) -> anyhow::Result<Arc<ControlEvent>> {
        self.sign_after(self.built.authority.heads().collect(), by, action)
    }

    fn sign_after(
        &mut self,
        parents: Vec<EventId>,
        by: MemberNo,
        action: Action,
    ) -> anyhow::Result<Arc<ControlEvent>> {
        let BuiltHistory { accounts, authority, events, .. } = &mut self.built;
        let signer = &accounts[by as usize].0;
        let draft = Draft {
            community: Some(authority.community()),
            under: authority.term_for(signer.public(), &action)?,
            parents,
            at: self.now,
            action,
        };
        let event = Arc::new(draft.sign(signer)?);
        authority.insert(event.clone())?;
        events.push((event.clone(), by, self.now));
        Ok(event)
    }

    fn epoch(&self) -> anyhow::Result<EventId> {
        self.built.authority.epoch(Scope::Community).context("there is no epoch")
    }

    fn seal(&mut self, context: &[u8], text: &[u8]) -> anyhow::Result<SealedText> {
        Ok(self.built.keyring.seal_text(self.epoch()?, context, text, &mut self.rng)?)
    }

    /// Names, relays, channels, the invite and the switch of format.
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
        let switch = Edit { field: Extension::SWITCHED.field(), value: Value::Flag(true) };
        self.sign(OWNER, Action::Edit { edits: vec![switch] }).map(drop)
    }

    /// `leaving` are about to lose their terms.
    fn name_vouchers(&mut self, leaving: &[PublicKey]) -> anyhow::Result<()> {
        let warrant = Warrant::due(&self.built.authority, true, leaving);
        self.sign(OWNER, Action::Edit { edits: vec![warrant.context("no warrant is due")?] })?;
        Ok(())
    }

    fn welcome(&mut self, by: MemberNo, member: MemberNo) -> anyhow::Result<()> {
        self.built.welcomed.push(((member, self.epoch()?), by, self.now));
        self.admit(by, &[member]).context(NOT_STAFF)
    }

    fn admit(&mut self, by: MemberNo, batch: &[MemberNo]) -> anyhow::Result<()> {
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
        self.sign(by, action).map(drop)
    }

    fn promote(&mut self, by: MemberNo, to: MemberNo) -> anyhow::Result<()> {
        self.grant(by, to, Rank::MODERATOR, Permissions::MODERATOR)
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

    /// What [`Keyring::inheritance`] gives after a line of honest rotations. That goes through every epoch to find it out.
    fn inheritance(&self, renews_addresses: bool) -> anyhow::Result<Inheritance> {
        let BuiltHistory { authority, keyring, .. } = &self.built;
        let epoch = self.epoch()?;
        let text_key = keyring.text_key(epoch).context("the last epoch has no key")?.clone();
        let address = keyring.address(authority, epoch).filter(|_| !renews_addresses);
        Ok(Inheritance { address, text_keys: vec![(epoch, text_key)] })
    }

    fn rotate(
        &mut self,
        by: MemberNo,
        renews_addresses: bool,
        renews_request_key: bool,
    ) -> anyhow::Result<()> {
        let (scope, inheritance) = (Scope::Community, self.inheritance(renews_addresses)?);
        let BuiltHistory { accounts, authority, keyring, .. } = &self.built;
        let renewal =
            renews_request_key.then(|| keyring.renew_request_key(authority, &mut self.rng));
        let (roster, repairs) = (ScopeRoster(authority, scope), Repairs::default());
        let groundwork = Groundwork::new(&accounts[by as usize].0, &mut self.rng);
        let mut groundwork = groundwork.planned(&self.forest, &roster, &repairs);
        // On several cores. It is most of a history's work.
        groundwork.advance(groundwork.left());
        let mut epoch =
            self.forest.rotate_after(groundwork, &roster, &repairs, &inheritance, &mut self.rng)?;
        epoch.header.tail = renewal.as_ref().map(|(renewal, _)| Tail::Renewal(renewal.clone()));
        let rotation = self.sign(by, Action::Rotate { scope, keys: epoch.keys() })?;

        let BuiltHistory { accounts, authority, keyring, pieces, packs, .. } = &mut self.built;
        keyring.accept(authority, rotation.id(), &epoch.secret)?;
        let new: HashMap<_, _> =
            epoch.pieces.iter().map(|(_, piece)| (piece.name(), piece.clone())).collect();
        let lacking = self.forest.load(&rotation, &ScopeRoster(authority, scope), &new);
        ensure!(lacking.is_empty(), "a rotation names cohorts that nobody made");
        pieces.extend(
            epoch.pieces.into_iter().map(|(route, piece)| ((Some(route), piece), by, self.now)),
        );
        if let Some((renewal, piece)) = renewal {
            self.request_key = renewal
                .open(&accounts[by as usize].0, &piece)
                .context("the rotator is not staff")?;
            keyring.learn_request_key(authority, self.request_key.clone());
            pieces.push(((None, piece), by, self.now));
        }
        if authority.unpacked_count() >= PACK_AT.0 || authority.unpacked_bytes() >= PACK_AT.1 {
            packs.push((authority.unpacked(), by, self.now));
            self.sign(by, Action::Merge { packed: true })?;
        }
        if by != OWNER {
            self.built.attested.push((rotation.clone(), by, self.now));
        }
        let (log_length, secret) = (self.built.events.len() as u64, epoch.secret);
        self.built.epochs.push(Epoch { id: rotation.id(), secret, at: self.now, log_length });
        Ok(())
    }
}
