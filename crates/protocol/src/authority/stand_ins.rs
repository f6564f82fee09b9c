//! A checkpoint as a short chain of events that ends in its base, which the rules take for the past of a young community.
//!
//! One **stand-in** admits every entitled account and one for each rank bans the banned. They name nobody but the owners:
//! the graph finds them by [`Covered::mentions`].

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Authority;
use super::event_set::{EventSet, Slot};
use super::graph::{Node, Slots, Traced};
use super::provisional::{Covered, StandIns};
use super::verdict::{Power, Void};
use crate::checkpoint::{Checked, Checkpoint, Edition, Standing};
use crate::codec::DecodeError;
use crate::control::{Action, Admission, ControlEvent, Draft, Edit, Field, Rank, Unverified};
use crate::crypto;
use crate::ids::{EventId, MemberKey, Scope};
use crate::limits::MAX_CHECKPOINT_OFFSET;

/// The chain so far. Each event has all before it in its past, but for editions that raced.
struct Chain {
    log: Authority,
    base: EventId,
    /// The checkpoint's. Folds of two that differ then never [hold](Authority::held) the same.
    digest: [u8; 32],
    /// What is not in `log` yet.
    nodes: Vec<Node>,
    past: EventSet,
    len: Slot,
    last: EventId,
    /// The owner and the slot of her term, which all that the voucher says acts under.
    reign: (MemberKey, Slot),
}

fn require(is_so: bool, what: &'static str) -> Result<(), DecodeError> {
    is_so.then_some(()).ok_or(DecodeError::Invalid(what))
}

impl Authority {
    /// The fold of a checkpoint, to which the events after its base can be added. It fails if the checkpoint contradicts itself.
    pub fn provisional(checkpoint: &Checked) -> Result<Self, DecodeError> {
        let it: &Checkpoint = checkpoint;
        require(it.offset <= MAX_CHECKPOINT_OFFSET, "the offset of a base")?;
        let mut chain = Chain::begin(it)?;
        let owners = chain.add_owners(it)?;
        let stand_ins = chain.add_accounts(it, &owners)?;
        chain.place();

        let rest = it.editions.len() + it.ended_grants.len() + it.grants.len();
        let base = chain.len + (rest + it.renewal.iter().len()) as Slot;
        chain.log.graph.covered = Some(Arc::new(Covered::new(it, base, stand_ins)));
        chain.log.update_accounts(owners.iter().map(|&key| (Scope::Community, key)).collect());
        it.editions.iter().try_for_each(|each| chain.add_edition(each, &owners, it.offset))?;
        chain.part_rivals(it)?;
        chain.add_grants(it)?;
        chain.end(it)
    }
}

impl Chain {
    fn begin(checkpoint: &Checkpoint) -> Result<Self, DecodeError> {
        let genesis = &checkpoint.genesis;
        require(matches!(genesis.action(), Action::Genesis { .. }), "a checkpoint's genesis")?;
        let mut log = Authority::new(genesis.community());
        log.restore_all([Arc::new(genesis.clone().checked_before())]);
        Ok(Self {
            log,
            base: checkpoint.base.id(),
            digest: checkpoint.digest(),
            nodes: Vec::new(),
            past: EventSet::from_iter([0]),
            len: 1,
            last: genesis.id(),
            reign: (genesis.signer(), 0),
        })
    }

    /// Returns all who have owned the community, in the order of their keys.
    fn add_owners(&mut self, checkpoint: &Checkpoint) -> Result<Vec<MemberKey>, DecodeError> {
        let successions = &checkpoint.successions;
        require(successions.is_sorted_by(|a, b| a.claim() < b.claim()), "a line of owners")?;
        let mut owners = vec![self.reign.0];
        for event in successions {
            let mut action = event.action().clone();
            let is_signed = Some(event.signer()) == self.log.graph.recovery_key;
            let (Action::Succeed { heir, bans, .. }, true) = (&mut action, is_signed) else {
                return Err(DecodeError::Invalid("a checkpoint's succession"));
            };
            // Those that have not been lifted are in the table of accounts.
            bans.clear();
            owners.push(*heir);
            self.reign = (*heir, self.len);
            let stand_in = self.stand_in(event.id(), (event.signer(), None), event.at(), action);
            self.add(stand_in, 0, self.acting_as(Rank::OWNER));
        }
        owners.sort_unstable();
        owners.dedup();
        Ok(owners)
    }

    /// Admissions come last, so that they follow every removal.
    fn add_accounts(
        &mut self,
        checkpoint: &Checkpoint,
        owners: &[MemberKey],
    ) -> Result<StandIns, DecodeError> {
        let (accounts, base) = (&checkpoint.accounts, self.base);
        let standing = |key| accounts.find(base, key).map(|it| it.0).unwrap_or_default();
        let owners_who = |test: &dyn Fn(Standing) -> bool| {
            Vec::from_iter(owners.iter().copied().filter(|&key| test(standing(key))))
        };
        let owner = standing(self.reign.0);
        require(owner.is_entitled && owner.ban.is_none(), "a checkpoint without its owner")?;

        let (scope, targets) = (Scope::Community, owners_who(&|it| !it.is_entitled));
        self.make_up(Rank::OWNER, Action::Kick { scope, targets, left: false, reason: None });
        let mut bans = BTreeMap::new();
        for rank in accounts.standings().filter_map(|standing| standing.ban) {
            let targets = owners_who(&|it| it.ban == Some(rank));
            let ban = Action::Ban { targets, purge: false, reason: None };
            bans.entry(rank).or_insert_with(|| self.make_up(rank, ban));
        }
        let mut admit = |scope, keys: Vec<MemberKey>| {
            let members = keys.into_iter().map(|key| Admission::new(key, None)).collect();
            self.make_up(Rank::OWNER, Action::Admit { scope, invite: None, members, names: None })
        };
        let admission = admit(scope, owners_who(&|it| it.is_entitled));
        let community = accounts.standings().map(|standing| {
            let ban = standing.ban.map(|rank| bans[&rank]);
            (standing, ban.into_iter().chain(standing.is_entitled.then_some(admission)).collect())
        });
        let scopes = accounts.channels().map(Scope::Channel);
        let private = scopes.map(|scope| (scope, Slots::from([admit(scope, Vec::new())])));
        Ok(StandIns { community: community.collect(), private: private.collect() })
    }

    fn add_edition(
        &mut self,
        edition: &Edition,
        owners: &[MemberKey],
        before: u64,
    ) -> Result<(), DecodeError> {
        let edits = Vec::<Edit>::from_iter(edition.edits().into_iter().flatten().cloned());
        let is_for_staff = edits.iter().all(|edit| edit.field.permission().is_some());
        let (offset, id, actor, rank, at, may_set) = match *edition {
            Edition::Vouched { offset, id, signer, rank, at, .. } => {
                (offset, id, (signer, None), rank, at, is_for_staff)
            }
            Edition::Signed { offset, ref event, .. } => {
                let actor = (event.signer(), event.under());
                (offset, event.id(), actor, Rank::OWNER, event.at(), owners.contains(&actor.0))
            }
        };
        let is_sorted = !edits.is_empty() && edits.is_sorted_by(|a, b| a.field < b.field);
        require(may_set && is_sorted && rank <= Rank::OWNER && offset < before, "an edition")?;
        let stand_in = self.stand_in(id, actor, at, Action::Edit { edits });
        self.add(stand_in, offset, self.acting_as(rank));
        Ok(())
    }

    /// Takes editions that raced out of each other's past. No event has been added since them, and all before them are placed.
    fn part_rivals(&mut self, checkpoint: &Checkpoint) -> Result<(), DecodeError> {
        let first = self.len - self.nodes.len() as Slot;
        for &(later, earlier) in &checkpoint.races {
            let node = self.nodes.get_mut(later as usize).filter(|_| earlier < later);
            node.ok_or(DecodeError::Invalid("a race of editions"))?
                .past
                .set(first + earlier, false);
        }
        Ok(())
    }

    /// An ended term is void here. That gives the same verdict on whatever acts under it after the base.
    fn add_grants(&mut self, checkpoint: &Checkpoint) -> Result<(), DecodeError> {
        let ended = checkpoint.ended_grants.iter().map(|grant| (grant, Err(Void::GrantIsVoid)));
        let sitting = self.acting_as(Rank::OWNER);
        for (grant, traced) in ended.chain(checkpoint.grants.iter().map(|grant| (grant, sitting))) {
            let is_permitted = Power::OWNER.permits(grant.action(), checkpoint.genesis.signer());
            require(grant.appointee().is_some() && is_permitted.is_ok(), "a checkpoint's grant")?;
            self.add(grant.clone().checked_before(), 0, traced);
        }
        Ok(())
    }

    fn end(mut self, checkpoint: &Checkpoint) -> Result<Authority, DecodeError> {
        if let Some(renewal) = &checkpoint.renewal {
            require(renewal.action().renewal().is_some(), "a checkpoint's renewal")?;
            self.add(renewal.clone().checked_before(), 0, self.acting_as(Rank::OWNER));
        }
        let base = checkpoint.base.clone().checked_before();
        let is_rotation = matches!(base.action(), Action::Rotate { scope: Scope::Community, .. });
        require(is_rotation, "a base that is no rotation")?;
        self.place();
        let traced = self.log.graph.trace(&base, &self.past);
        self.add(base, checkpoint.offset, traced);
        self.place();

        let log = self.log;
        require(log.graph.slots.len() == self.len as usize, "an event that is there twice")?;
        // Or a voucher could put an earlier list of the owner's after her last.
        require(log.all_edits(Field::Relays).nth(1).is_none(), "a second list of relays")?;
        require(log.epoch(Scope::Community) == Some(self.base), "a void base")?;
        Ok(log)
    }

    fn acting_as(&self, rank: Rank) -> Result<Traced, Void> {
        Ok(Traced { term: self.reign.1, power: Power { rank, ..Power::OWNER } })
    }

    fn stand_in(
        &self,
        id: EventId,
        (signer, under): (MemberKey, Option<EventId>),
        at: u64,
        action: Action,
    ) -> ControlEvent {
        let (community, parents) = (Some(self.log.community), vec![self.last]);
        Unverified::stand_in(id, signer, Draft { community, under, parents, at, action })
    }

    /// Adds a stand-in for many events.
    fn make_up(&mut self, rank: Rank, action: Action) -> Slot {
        let id = crypto::hash("folkmoot/1/stand-in", &[&self.digest, &self.len.to_le_bytes()]);
        let stand_in = self.stand_in(EventId(id), (self.reign.0, None), 0, action);
        self.add(stand_in, 0, self.acting_as(rank));
        self.len - 1
    }

    fn add(&mut self, event: ControlEvent, offset: u64, traced: Result<Traced, Void>) {
        self.last = event.id();
        self.nodes.push(Node { event: Arc::new(event), past: self.past.clone(), offset, traced });
        self.past.insert(self.len);
        self.len += 1;
    }

    fn place(&mut self) {
        self.log.place_given(std::mem::take(&mut self.nodes));
    }
}
