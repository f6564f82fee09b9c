//! A community with everything that its staff have published. Clone it to fork its history.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Admission, Draft, Permissions, Rank};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::keys::{
    self, Forest, Keyring, NewEpoch, Opening, Piece, PieceName, PrecomputedCohorts, Repairs,
    Roster, ScopeRoster,
};
use folkmoot_protocol::limits::MAX_BATCH;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub const COMMUNITY: Scope = Scope::Community;

pub type Store = HashMap<PieceName, Piece>;

#[derive(Clone)]
pub struct World {
    pub rng: ChaCha8Rng,
    /// The date that events claim.
    pub at: u64,
    pub owner: SecretKey,
    pub authority: Authority,
    pub pieces: Store,
    pub deliveries: Vec<Vec<u8>>,
    /// What each rotator made, whether or not it counts.
    pub epochs: BTreeMap<EventId, (SecretKey, NewEpoch)>,
    pub keyrings: BTreeMap<MemberKey, Keyring>,
    pub forests: BTreeMap<Scope, Forest>,
    /// Cohorts dealt since each scope's last rotation. Anyone may build on them.
    pub ahead: BTreeMap<Scope, Forest>,
}

pub fn sorted<'a>(accounts: impl IntoIterator<Item = &'a SecretKey>) -> Vec<MemberKey> {
    let mut keys: Vec<_> = accounts.into_iter().map(SecretKey::public).collect();
    keys.sort_unstable();
    keys
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let owner = SecretKey::random(&mut rng);
        let first = keys::genesis(&owner, &mut rng);
        let action =
            Action::Genesis { salt: [0; 16], request_key: owner.public(), keys: first.keys() };
        let draft = Draft { community: None, under: None, parents: Vec::new(), at: 0, action };
        let genesis = draft.sign(&owner).unwrap();
        let epochs = BTreeMap::from([(genesis.id(), (owner.clone(), first))]);
        let mut authority = Authority::new(genesis.community());
        authority.insert(Arc::new(genesis)).unwrap();
        let (pieces, deliveries, keyrings, forests, ahead) = Default::default();
        Self { rng, at: 0, owner, authority, pieces, deliveries, epochs, keyrings, forests, ahead }
    }

    pub fn sign(&mut self, by: &SecretKey, action: Action) -> EventId {
        let draft = Draft {
            community: Some(self.authority.community()),
            under: self.authority.term_for(by.public(), &action).unwrap(),
            parents: self.authority.heads().collect(),
            at: self.at,
            action,
        };
        let event = Arc::new(draft.sign(by).unwrap());
        self.authority.insert(event.clone()).unwrap();
        event.id()
    }

    pub fn decree(&mut self, action: Action) -> EventId {
        self.sign(&self.owner.clone(), action)
    }

    pub fn admit(&mut self, scope: Scope, keys: &[MemberKey]) {
        for batch in keys.chunks(MAX_BATCH) {
            let members = batch.iter().map(|&member| Admission::new(member, None)).collect();
            self.decree(Action::Admit { scope, invite: None, members, names: None });
        }
    }

    pub fn join(&mut self, count: usize) -> Vec<SecretKey> {
        let accounts: Vec<_> = (0..count).map(|_| SecretKey::random(&mut self.rng)).collect();
        self.admit(COMMUNITY, &sorted(&accounts));
        accounts
    }

    pub fn appoint(&mut self, account: &SecretKey, rank: Rank) {
        let (to, permissions) = (account.public(), Permissions::all());
        self.decree(Action::Grant {
            to,
            rank,
            permissions,
            role: None,
            request_key: Box::default(),
        });
    }

    pub fn ban<'a>(&mut self, by: &SecretKey, accounts: impl IntoIterator<Item = &'a SecretKey>) {
        for batch in sorted(accounts).chunks(MAX_BATCH) {
            self.sign(by, Action::Ban { targets: batch.to_vec(), purge: false, reason: None });
        }
    }

    pub fn roster(&self, scope: Scope) -> ScopeRoster<'_> {
        ScopeRoster(&self.authority, scope)
    }

    /// The cohorts of the current epoch, as far as they were published.
    pub fn forest(&mut self, scope: Scope) -> Forest {
        let forest = self.forests.entry(scope).or_default();
        if let Some(epoch) = self.authority.epoch(scope) {
            let rotation = self.authority.event(epoch).unwrap();
            forest.load(rotation, &ScopeRoster(&self.authority, scope), &self.pieces);
        }
        forest.clone()
    }

    pub fn open(&mut self, account: &SecretKey, epoch: EventId) -> Opening {
        let keyring = self.keyrings.entry(account.public()).or_default();
        keyring.open(account, &self.authority, epoch, &self.pieces)
    }

    /// Opens `epoch` by fetching what is asked for, which takes a round for each piece returned.
    pub fn fetch_and_open(
        &self,
        account: &SecretKey,
        keyring: &mut Keyring,
        epoch: EventId,
    ) -> Store {
        let mut fetched = Store::new();
        loop {
            match keyring.open(account, &self.authority, epoch, &fetched) {
                Opening::Needs(name) => {
                    assert!(fetched.insert(name, self.pieces[&name].clone()).is_none())
                }
                outcome => break assert_eq!(outcome, self.opened(epoch)),
            }
        }
        fetched
    }

    /// The pieces of `epoch` on the routes of `account`.
    pub fn pushed(&self, account: &SecretKey, epoch: EventId) -> Store {
        let routes = keys::routes(&account.public());
        let pieces =
            self.epochs[&epoch].1.pieces.iter().filter(|(route, _)| routes.contains(route));
        pieces.map(|(_, piece)| (piece.name(), piece.clone())).collect()
    }

    /// Makes a rotation's keys as a steward would, but for any roster.
    pub fn prepare(
        &mut self,
        by: &SecretKey,
        roster: &impl Roster,
        repairs: &Repairs,
        renew: bool,
    ) -> NewEpoch {
        let scope = roster.scope();
        self.authority.epoch(scope).map(|current| self.open(by, current));
        let keyring = self.keyrings.entry(by.public()).or_default();
        let inheritance = keyring.inheritance(&self.authority, scope, renew);
        let forest = self.ahead.remove(&scope).unwrap_or_else(|| self.forest(scope));
        forest.rotate(roster, by, repairs, &inheritance, &mut self.rng).unwrap()
    }

    /// Returns what it publishes.
    pub fn precompute_cohorts(&mut self, by: &SecretKey, scope: Scope, most: usize) -> Store {
        let forest = self.ahead.remove(&scope).unwrap_or_else(|| self.forest(scope));
        let roster = ScopeRoster(&self.authority, scope);
        let dealt = forest.precompute_cohorts(&roster, by, most, &mut self.rng);
        let dealt = dealt.unwrap_or(PrecomputedCohorts { pieces: Vec::new(), forest });
        self.ahead.insert(scope, dealt.forest);
        let pieces: Store =
            dealt.pieces.into_iter().map(|(_, piece)| (piece.name(), piece)).collect();
        self.pieces.extend(pieces.clone());
        pieces
    }

    pub fn prepare_honestly(
        &mut self,
        by: &SecretKey,
        scope: Scope,
        repairs: &Repairs,
    ) -> NewEpoch {
        self.prepare(by, &ScopeRoster(&self.authority.clone(), scope), repairs, false)
    }

    pub fn publish(&mut self, by: &SecretKey, scope: Scope, epoch: NewEpoch) -> EventId {
        self.pieces.extend(epoch.pieces.iter().map(|(_, piece)| (piece.name(), piece.clone())));
        let id = self.sign(by, Action::Rotate { scope, keys: epoch.keys() });
        self.epochs.insert(id, (by.clone(), epoch));
        self.open(by, id);
        id
    }

    pub fn rotate(&mut self, by: &SecretKey, scope: Scope) -> EventId {
        let epoch = self.prepare_honestly(by, scope, &Repairs::default());
        self.publish(by, scope, epoch)
    }

    /// The epochs whose secrets a steward may hand to `member`: the current one first, then newest first.
    pub fn deliverable(&self, scope: Scope, member: MemberKey, history: bool) -> Vec<EventId> {
        let authority = &self.authority;
        let allowed = |epoch: &EventId| {
            let audience = authority.audience(*epoch);
            audience
                .is_some_and(|audience| keys::may_deliver(authority, &audience, member, history))
        };
        let all = authority.rotations(scope).rev().map(|rotation| rotation.event.id());
        let mut epochs: Vec<_> = all.filter(allowed).collect();
        epochs.sort_by_key(|epoch| Some(*epoch) != authority.epoch(scope));
        epochs
    }

    /// Publishes every key that the rules let `account` have, as the most generous steward would.
    pub fn deliver(&mut self, account: &SecretKey, scope: Scope) -> Vec<Vec<u8>> {
        let epochs = self.deliverable(scope, account.public(), true);
        let secrets: Vec<_> =
            epochs.iter().map(|id| (*id, self.epochs[id].1.secret.clone())).collect();
        let community = self.authority.community();
        let payloads =
            keys::deliver(community, &account.public(), &secrets, &mut self.rng).unwrap();
        self.deliveries.extend(payloads.clone());
        payloads
    }

    /// A branch that does not see what happens here until it is merged.
    pub fn fork(&mut self) -> Self {
        Self { rng: ChaCha8Rng::from_rng(&mut self.rng), ..self.clone() }
    }

    pub fn merge(&mut self, branch: Self) {
        for event in branch.authority.events() {
            self.authority.insert(event.clone()).unwrap();
        }
        self.pieces.extend(branch.pieces);
        self.deliveries.extend(branch.deliveries);
        self.epochs.extend(branch.epochs);
    }

    pub fn opened(&self, epoch: EventId) -> Opening {
        Opening::Opened(self.epochs[&epoch].1.secret.clone())
    }
}
