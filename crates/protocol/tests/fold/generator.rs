//! Random histories among a small cast, so that their events collide.

use folkmoot_protocol::control::{Action, Admission, Edit, Field, Permissions, Rank, Value};
use folkmoot_protocol::ids::{EventId, IdentityTag, InviteId, MemberKey, Scope};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cast::*;
use crate::openings::OPENINGS;

pub const KEYS: [MemberKey; 6] = [OWNER, ANN, ART, MEG, XAN, YUL];
pub const SCOPES: [Scope; 3] = [ALL, VAULT, ATTIC];
pub const FIELDS: [Field; 3] = [Field::Name, Field::Relays, Field::Lockdown];
pub const INVITES: [InviteId; 2] = [InviteId([1; 16]), InviteId([2; 16])];
pub const IDENTITIES: [IdentityTag; 2] = [IdentityTag([1; 16]), IdentityTag([2; 16])];

/// Each history has a temper of its own. One even mix would rarely reach the corners of any rule.
struct Generator {
    rng: ChaCha8Rng,
    /// How often each kind of action is taken.
    weights: [u32; 10],
    cast: usize,
    forking: f64,
    private: f64,
    restricted: f64,
}

pub fn history(seed: u64) -> Log {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let usual = [5, 2, 3, 2, 4, 2, 4, 1, 1, 1];
    let mut generator = Generator {
        weights: usual.map(|weight| weight * [1, 1, 4].choose(&mut rng).unwrap()),
        cast: rng.random_range(3..=KEYS.len()),
        forking: rng.random_range(0.1..0.8),
        private: *[0.0, 0.2, 0.6].choose(&mut rng).unwrap(),
        restricted: *[0.0, 0.2, 0.6].choose(&mut rng).unwrap(),
        rng,
    };
    let mut log = Log::new();
    match generator.rng.random_range(0..10) {
        0..3 => generator.race(&mut log),
        3..5 => generator.pick(&OPENINGS)(&mut log),
        _ => {}
    }
    for _ in 0..generator.rng.random_range(2..40) {
        generator.step(&mut log);
    }
    log
}

impl Generator {
    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.rng).unwrap()
    }

    fn key(&mut self) -> MemberKey {
        if self.rng.random_bool(0.04) { OWNER } else { self.pick(&KEYS[1..self.cast]) }
    }

    fn keys(&mut self) -> Vec<MemberKey> {
        let keys: Vec<_> = (0..self.pick(&[1, 1, 1, 2, 3])).map(|_| self.key()).collect();
        sorted(&keys)
    }

    fn scope(&mut self) -> Scope {
        if self.rng.random_bool(self.private) {
            self.pick(&[VAULT, VAULT, VAULT, ATTIC])
        } else {
            ALL
        }
    }

    /// Opens with a moderator's act that races her demotion, and rotations that each saw some of the two.
    fn race(&mut self, log: &mut Log) {
        let ann = log.appoint(ANN, Rank::ADMIN, Permissions::all());
        let meg = log.appoint(MEG, Rank::MODERATOR, Permissions::all());
        log.then(ann, admit(ALL, &[XAN, YUL]));
        let start = log.then(ann, admit(VAULT, &[XAN, MEG]));
        let act = if self.rng.random() {
            kick(self.scope(), &[XAN])
        } else {
            self.action(Rank::MODERATOR)
        };
        let (act, ending) = (log.fork(meg, &[start], act), log.fork(ann, &[start], demote(MEG)));
        for _ in 0..self.rng.random_range(0..6) {
            let seen = [self.pick(&[act, act, log.last()]), self.pick(&[start, ending])];
            log.fork(self.pick(&[BY_OWNER, ann]), &seen, rotate(self.scope()));
        }
    }

    fn step(&mut self, log: &mut Log) {
        let ids: Vec<EventId> = log.events.iter().map(|event| event.id()).collect();
        let mut parents = Vec::new();
        for _ in 0..self.pick(&[1, 1, 2, 3]) {
            let reach = if self.rng.random_bool(self.forking) { self.pick(&[3, 6, 50]) } else { 1 };
            parents.push(self.pick(&ids[ids.len().saturating_sub(reach)..]));
        }
        let terms = log.events.iter().filter_map(|event| match *event.action() {
            Action::Grant { to, rank, .. } => Some((Actor(to, Some(event.id())), rank)),
            _ => None,
        });
        let terms: Vec<_> = terms.collect();
        let (actor, rank) = match self.rng.random_range(0..100) {
            0..3 => {
                (Actor(self.key(), self.rng.random_bool(0.7).then(|| self.pick(&ids))), Rank::ADMIN)
            }
            3..72 if !terms.is_empty() => self.pick(&terms),
            _ => (BY_OWNER, Rank::OWNER),
        };
        if self.rng.random_bool(0.93) {
            parents.extend(actor.1);
        }
        let action = self.action(rank);
        log.fork(actor, &parents, action);
    }

    fn action(&mut self, own_rank: Rank) -> Action {
        let kinds: Vec<_> =
            (0..10).flat_map(|kind| vec![kind; self.weights[kind] as usize]).collect();
        match self.pick(&kinds) {
            0 => {
                let lower = [10, 30, 50, 70].map(Rank).into_iter().filter(|&rank| rank < own_rank);
                let mut ranks: Vec<_> = lower.flat_map(|rank| [rank; 4]).collect();
                ranks.push(own_rank);
                let mut permissions = Permissions::all();
                if self.rng.random_bool(self.restricted) {
                    permissions -= Permissions::from_bits_truncate(
                        self.rng.random::<u32>() & self.rng.random::<u32>(),
                    );
                }
                grant(self.key(), self.pick(&ranks), permissions)
            }
            1 => demote(self.key()),
            2 => {
                let mut members = Vec::new();
                for member in self.keys() {
                    let identity = self.rng.random_bool(0.5).then(|| self.pick(&IDENTITIES));
                    members.push(Admission::new(member, identity));
                }
                let invite = self.rng.random_bool(0.7).then(|| self.pick(&INVITES));
                Action::Admit { scope: self.scope(), invite, members, names: None }
            }
            3 => kick(self.scope(), &self.keys()),
            4 => ban(&self.keys()),
            5 => Action::Unban { targets: self.keys() },
            6 => rotate(self.scope()),
            7 => {
                let fields = sorted(&[self.pick(&FIELDS), self.pick(&FIELDS)]);
                let value = Value::Number(self.rng.random_range(0..3));
                Action::Edit {
                    edits: fields
                        .into_iter()
                        .map(|field| Edit { field, value: value.clone() })
                        .collect(),
                }
            }
            8 => Action::Resign,
            _ => Action::Merge { packed: self.rng.random() },
        }
    }
}
