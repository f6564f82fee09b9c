//! The rules of `docs/reference/protocol.md`, word for word and with no thought for speed. Shares no logic with the fold.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Field, Permissions, Rank};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};

use crate::cast::{Event, OWNER};

/// The fold of a set of events. An event is named by its position in `events`.
pub struct Reference {
    /// Those whose whole past is present, parents first.
    pub events: Vec<Event>,
    pasts: Vec<BTreeSet<usize>>,
    authorised: RefCell<BTreeMap<usize, bool>>,
}

impl Reference {
    /// `held` must be in signing order.
    pub fn new<'a>(held: impl IntoIterator<Item = &'a Event>) -> Self {
        let mut fold =
            Self { events: Vec::new(), pasts: Vec::new(), authorised: RefCell::default() };
        for event in held {
            let parents: Option<Vec<_>> = event.parents().iter().map(|&id| fold.find(id)).collect();
            if let Some(parents) = parents {
                let past =
                    parents.iter().flat_map(|&p| &fold.pasts[p]).chain(&parents).copied().collect();
                fold.pasts.push(past);
                fold.events.push(event.clone());
            }
        }
        fold
    }

    pub fn find(&self, id: EventId) -> Option<usize> {
        self.events.iter().position(|event| event.id() == id)
    }

    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.events.len()
    }

    pub fn id(&self, e: usize) -> EventId {
        self.events[e].id()
    }

    pub fn action(&self, e: usize) -> &Action {
        self.events[e].action()
    }

    pub fn before(&self, earlier: usize, later: usize) -> bool {
        self.pasts[later].contains(&earlier)
    }

    pub fn offset(&self, e: usize) -> u64 {
        let mut offsets: Vec<u64> = Vec::new();
        for e in 0..=e {
            let before = self.pasts[e].iter().map(|&p| offsets[p]).max().unwrap_or(0);
            offsets.push(before + self.events[e].size() as u64);
        }
        offsets[e]
    }

    pub fn granted(&self, g: usize) -> Option<(MemberKey, Rank, Permissions)> {
        match *self.action(g) {
            Action::Grant { to, rank, permissions, .. } => Some((to, rank, permissions)),
            _ => None,
        }
    }

    fn term_of(&self, e: usize) -> Option<usize> {
        let event = &self.events[e];
        let g = self.find(event.under()?)?;
        (self.before(g, e) && self.granted(g)?.0 == event.signer()).then_some(g)
    }

    fn power(&self, e: usize) -> (Rank, Permissions) {
        if self.events[e].signer() == OWNER {
            return (Rank::OWNER, Permissions::all());
        }
        let term = self.term_of(e).and_then(|g| self.granted(g));
        term.map_or((Rank::MEMBER, Permissions::empty()), |(_, rank, may)| (rank, may))
    }

    pub fn rank(&self, e: usize) -> Rank {
        self.power(e).0
    }

    fn permitted(&self, e: usize) -> bool {
        let (own_rank, may) = self.power(e);
        match self.action(e) {
            Action::Succeed { .. } => unreachable!("written histories cover successions"),
            Action::Unknown(_) => !may.is_empty(),
            Action::Genesis { .. } | Action::Resign | Action::Merge { .. } => true,
            Action::Grant { to, rank, permissions, .. } => {
                may.contains(Permissions::GRANT | *permissions) && *rank < own_rank && *to != OWNER
            }
            Action::Demote { .. } => may.contains(Permissions::DEMOTE),
            Action::Admit { scope: Scope::Channel(_), .. }
            | Action::Kick { scope: Scope::Channel(_), .. } => may.contains(Permissions::CHANNELS),
            Action::Admit { .. } => may.contains(Permissions::ADMIT),
            Action::Kick { .. } => may.contains(Permissions::KICK),
            Action::Ban { .. } => may.contains(Permissions::BAN),
            Action::Unban { .. } => may.intersects(Permissions::UNBAN | Permissions::GRANT),
            Action::Rotate { scope, .. } => {
                may.contains(Permissions::ROTATE)
                    && (*scope == Scope::Community || may.contains(Permissions::CHANNELS))
            }
            Action::Edit { edits } => edits.iter().all(|edit| {
                edit.field
                    .permission()
                    .map_or(own_rank == Rank::OWNER, |needed| may.contains(needed))
            }),
        }
    }

    /// What the section on member roles adds to rule 1.
    fn meets_its_roles(&self, e: usize) -> bool {
        let (rank, may) = self.power(e);
        let managers = |id: [u8; 16]| id.strip_prefix(b"\xffrole\0").map(|rest| rest[0].min(100));
        match self.action(e) {
            Action::Admit { scope: Scope::Channel(id), .. }
            | Action::Kick { scope: Scope::Channel(id), .. } => managers(id.0)
                .is_none_or(|least| rank.0 >= least && may.contains(Permissions::ROLES)),
            Action::Rotate { scope: Scope::Channel(id), .. } => managers(id.0) <= Some(rank.0),
            Action::Edit { edits } => edits.iter().all(|edit| match edit.field.to_bytes()[..] {
                [16..=21 | 23 | 32..=38, ref id @ ..] => {
                    managers(id.try_into().unwrap()) <= Some(rank.0)
                }
                _ => true,
            }),
            _ => true,
        }
    }

    /// Rules 1 and 3.
    pub fn authorised(&self, e: usize) -> bool {
        if let Some(&known) = self.authorised.borrow().get(&e) {
            return known;
        }
        let in_term =
            |g| self.authorised(g) && self.endings(g).iter().all(|&d| self.survives(e, d, g));
        let verdict = self.permitted(e)
            && self.meets_its_roles(e)
            && (self.events[e].signer() == OWNER || self.term_of(e).is_some_and(in_term));
        self.authorised.borrow_mut().insert(e, verdict);
        verdict
    }

    fn survives(&self, e: usize, d: usize, g: usize) -> bool {
        self.before(e, d)
            || self.rotations(Scope::Community).any(|r| {
                self.before(e, r)
                    && self.rank(r) >= self.rank(d)
                    && !self.before(d, r)
                    && self.power(r).1.contains(self.granted(g).unwrap().2)
                    && self.authorised(r)
            })
    }

    pub fn bans(&self, e: usize, key: MemberKey) -> bool {
        matches!(self.action(e), Action::Ban { targets, .. } if targets.contains(&key))
    }

    fn removes(&self, e: usize, from: Scope, key: MemberKey) -> bool {
        self.bans(e, key)
            || matches!(self.action(e), Action::Kick { scope, targets, .. }
                if targets.contains(&key) && (*scope == from || *scope == Scope::Community))
    }

    fn grants(&self, e: usize, key: MemberKey) -> bool {
        self.granted(e).is_some_and(|(to, ..)| to == key)
    }

    /// Rule 2.
    pub fn endings(&self, g: usize) -> Vec<usize> {
        let (holder, rank, _) = self.granted(g).unwrap();
        let spent = |d| {
            if self.bans(d, holder) && self.counts(d, holder) {
                self.all().any(|l| (l == g || self.before(l, g)) && self.lifts(l, d, holder))
            } else {
                self.before(d, g)
            }
        };
        let aimed = |d| {
            *self.action(d) == Action::Demote { target: holder }
                || self.removes(d, Scope::Community, holder)
        };
        self.all()
            .filter(|&d| aimed(d) && self.rank(d) > rank && self.authorised(d) && !spent(d))
            .collect()
    }

    /// Rule 4, for a demotion or removal.
    pub fn shielded(&self, e: usize, target: MemberKey) -> bool {
        if matches!(self.action(e), Action::Kick { scope: Scope::Channel(_), .. })
            && self.events[e].signer() == target
        {
            return false;
        }
        target == OWNER
            || self.all().any(|g| {
                self.granted(g).is_some_and(|(to, rank, _)| to == target && rank >= self.rank(e))
                    && self.authorised(g)
                    && !self.before(e, g)
                    && !self.endings(g).iter().any(|&d| self.before(d, e))
            })
    }

    fn counts(&self, e: usize, target: MemberKey) -> bool {
        self.authorised(e) && !self.shielded(e, target)
    }

    /// Rule 5.
    fn lifts(&self, l: usize, ban: usize, key: MemberKey) -> bool {
        let unbans = matches!(self.action(l), Action::Unban { targets } if targets.contains(&key));
        (unbans || self.grants(l, key))
            && self.before(ban, l)
            && self.rank(ban) <= self.rank(l)
            && self.authorised(l)
    }

    pub fn unlifted_ban(&self, e: usize, key: MemberKey) -> bool {
        self.bans(e, key) && self.counts(e, key) && !self.all().any(|l| self.lifts(l, e, key))
    }

    pub fn banned(&self, key: MemberKey) -> bool {
        self.all().any(|e| self.unlifted_ban(e, key))
    }

    pub fn admissions(&self, to: Scope, key: MemberKey) -> Vec<usize> {
        let admits = |e| match self.action(e) {
            Action::Admit { scope, members, .. } => {
                *scope == to && members.iter().any(|new| new.member == key)
            }
            _ => to == Scope::Community && self.grants(e, key),
        };
        self.all().filter(|&e| admits(e) && self.authorised(e)).collect()
    }

    pub fn removals(&self, scope: Scope, key: MemberKey) -> Vec<usize> {
        let concerned = scope == Scope::Community || !self.admissions(scope, key).is_empty();
        self.all()
            .filter(|&e| concerned && self.removes(e, scope, key) && self.counts(e, key))
            .collect()
    }

    /// Rule 6.
    pub fn member(&self, scope: Scope, key: MemberKey) -> bool {
        let removals = self.removals(scope, key);
        let admitted = self
            .admissions(scope, key)
            .iter()
            .any(|&a| removals.iter().all(|&r| self.before(r, a)));
        match scope {
            Scope::Community => key == OWNER || admitted && !self.banned(key),
            Scope::Channel(_) => admitted && self.member(Scope::Community, key),
        }
    }

    pub fn standing(&self, scope: Scope, key: MemberKey) -> Vec<usize> {
        let admissions = self.admissions(scope, key);
        let stands = |&r: &usize| {
            self.unlifted_ban(r, key) || !admissions.iter().any(|&a| self.before(r, a))
        };
        self.removals(scope, key).into_iter().filter(stands).collect()
    }

    pub fn terms(&self) -> impl Iterator<Item = usize> {
        self.all().filter(|&g| self.granted(g).is_some() && self.authorised(g))
    }

    pub fn sitting(&self, key: MemberKey) -> Vec<usize> {
        self.terms().filter(|&g| self.grants(g, key) && self.endings(g).is_empty()).collect()
    }

    /// The community's begin with the genesis.
    pub fn rotations(&self, of: Scope) -> impl Iterator<Item = usize> {
        self.all().filter(move |&e| match self.action(e) {
            Action::Rotate { scope, .. } => *scope == of,
            _ => e == 0 && of == Scope::Community,
        })
    }

    pub fn heights(&self, scope: Scope) -> BTreeMap<usize, u32> {
        let mut heights = BTreeMap::new();
        for r in self.rotations(scope) {
            let below = self.pasts[r].iter().filter_map(|p| heights.get(p)).max().unwrap_or(&0);
            heights.insert(r, if r == 0 { 0 } else { below + 1 });
        }
        heights
    }

    /// Rule 7.
    pub fn epoch(&self, scope: Scope) -> Option<usize> {
        let heights = self.heights(scope);
        let counting = self.rotations(scope).filter(|&r| self.authorised(r));
        counting.max_by_key(|&r| (heights[&r], self.rank(r), Reverse(self.id(r))))
    }

    pub fn own_past(&self, rotation: usize) -> Self {
        Self::new(self.pasts[rotation].iter().map(|&e| &self.events[e]))
    }

    /// Rule 8. `keys` must hold every account that any event names.
    pub fn sendable(&self, scope: Scope, keys: &[MemberKey]) -> bool {
        let Some(epoch) = self.epoch(scope) else { return false };
        let audience = self.own_past(epoch);
        let matters = |&g: &usize| {
            scope == Scope::Community || self.granted(g).unwrap().2.contains(Permissions::CHANNELS)
        };
        let endings_seen = self.terms().filter(matters).all(|g| {
            let endings = self.endings(g);
            endings.is_empty() || endings.iter().any(|&d| self.before(d, epoch))
        });
        let acted_on = |&removal: &usize| {
            self.rotations(scope).any(|r| self.authorised(r) && self.before(removal, r))
        };
        endings_seen
            && keys.iter().all(|&key| {
                let mut removals = self.standing(scope, key).into_iter().filter(acted_on);
                removals.all(|removal| self.before(removal, epoch) && !audience.member(scope, key))
            })
    }

    /// Those authorised events that pass `filter` and that no other such has in its past.
    pub fn newest(&self, filter: impl Fn(&Action) -> bool) -> Vec<usize> {
        let all: Vec<_> =
            self.all().filter(|&e| filter(self.action(e)) && self.authorised(e)).collect();
        all.iter().copied().filter(|&e| !all.iter().any(|&later| self.before(e, later))).collect()
    }

    pub fn edition(&self, field: Field) -> Option<usize> {
        let sets = |action: &Action| matches!(action, Action::Edit { edits } if edits.iter().any(|e| e.field == field));
        self.newest(sets).into_iter().max_by_key(|&e| (self.rank(e), Reverse(self.id(e))))
    }
}
