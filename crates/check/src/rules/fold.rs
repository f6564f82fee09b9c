//! Rules 1 to 8 over one set of events. Each function is one sentence of the rules, and the recursion ends because
//! every verdict asks only about higher ranks.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;

use folkmoot_protocol::control::{Action, Field, Permissions, Rank};
use folkmoot_protocol::ids::{MemberKey, Scope};

use super::{Events, Log, accounts, removes};
use crate::short;

#[derive(Debug)]
pub struct Fold<'a> {
    log: &'a Log,
    /// Holds the past of each of its events.
    pub held: Events,
    /// The genesis, and the successions that count.
    line: Vec<usize>,
    authorised: Vec<OnceCell<bool>>,
    endings: Vec<OnceCell<Vec<usize>>>,
    survivors: Vec<OnceCell<Option<Events>>>,
}

#[derive(Clone, Copy)]
struct Term {
    holder: MemberKey,
    rank: Rank,
    permissions: Permissions,
}

impl<'a> Fold<'a> {
    pub fn new(log: &'a Log, held: Events) -> Self {
        fn cells<T>(log: &Log) -> Vec<OnceCell<T>> {
            log.events.iter().map(|_| OnceCell::new()).collect()
        }
        let line = log.line(&held);
        Self { log, held, line, authorised: cells(log), endings: cells(log), survivors: cells(log) }
    }

    /// The fold of an event's past alone. For a rotation, its roster is the audience.
    pub fn before(log: &'a Log, event: usize) -> Self {
        Self::new(log, log.past(event).clone())
    }

    fn naming(&self, account: MemberKey) -> impl Iterator<Item = usize> {
        self.log.naming(account).iter().copied().filter(|&event| self.held.contains(event))
    }

    /// The links of the line that made an account the owner.
    fn reigns(&self, account: MemberKey) -> impl Iterator<Item = usize> {
        self.line.iter().copied().filter(move |&link| self.log.heir(link) == Some(account))
    }

    /// The events that give an account a term, if they are authorised.
    fn grants(&self, account: MemberKey) -> impl Iterator<Item = usize> {
        let is_grant = |&event: &usize| matches!(self.log.action(event), Action::Grant { .. });
        self.naming(account).filter(is_grant).chain(self.reigns(account))
    }

    /// The term that a grant, the genesis or a succession would start.
    fn term(&self, grant: usize) -> Option<Term> {
        match *self.log.action(grant) {
            Action::Grant { to, rank, permissions, .. } => {
                Some(Term { holder: to, rank, permissions })
            }
            _ => {
                let holder = self.log.heir(grant)?;
                Some(Term { holder, rank: Rank::OWNER, permissions: Permissions::all() })
            }
        }
    }

    /// The founder acts under the genesis, unless the event names a succession to the founder.
    fn grant_of(&self, event: usize) -> Option<usize> {
        let signed = &self.log.events[event];
        let named = signed.under().and_then(|under| self.log.number(short(&under.0)));
        let is_own_reign = |&reign: &usize| {
            self.log.heir(reign) == Some(signed.signer()) && self.log.in_past(reign, event)
        };
        match signed.action() {
            Action::Genesis { .. } | Action::Succeed { .. } => None,
            _ if Some(signed.signer()) == self.log.founder() => {
                named.filter(is_own_reign).or(Some(0))
            }
            _ => named,
        }
    }

    /// The term that an event claims to act under. The genesis and a succession have the one that they start.
    fn power(&self, event: usize) -> Option<Term> {
        self.term(self.grant_of(event).or(self.log.heir(event).map(|_| event))?)
    }

    pub fn rank_of(&self, event: usize) -> Rank {
        self.power(event).map_or(Rank::MEMBER, |term| term.rank)
    }

    fn permits(&self, term: Term, action: &Action) -> bool {
        let has = |permissions| term.permissions.contains(permissions);
        match action {
            Action::Genesis { .. } | Action::Succeed { .. } => false,
            Action::Unknown(_) => !term.permissions.is_empty(),
            Action::Resign | Action::Merge { .. } => true,
            Action::Grant { to, rank, permissions, .. } => {
                has(Permissions::GRANT | *permissions)
                    && *rank < term.rank
                    && Some(*to) != self.log.founder()
            }
            Action::Demote { .. } => has(Permissions::DEMOTE),
            Action::Admit { scope: Scope::Community, .. } => has(Permissions::ADMIT),
            Action::Kick { scope: Scope::Community, .. } => has(Permissions::KICK),
            Action::Admit { .. } | Action::Kick { .. } => has(Permissions::CHANNELS),
            Action::Ban { .. } => has(Permissions::BAN),
            Action::Unban { .. } => has(Permissions::UNBAN) || has(Permissions::GRANT),
            Action::Rotate { scope: Scope::Community, .. } => has(Permissions::ROTATE),
            Action::Rotate { .. } if action.dealer().is_some() => has(Permissions::ROTATE),
            Action::Rotate { .. } => has(Permissions::ROTATE | Permissions::CHANNELS),
            Action::Edit { edits } => edits
                .iter()
                .all(|edit| edit.field.permission().map_or(term.rank == Rank::OWNER, has)),
        }
    }

    /// Rules 1 and 3.
    pub fn is_authorised(&self, event: usize) -> bool {
        *self.authorised[event].get_or_init(|| {
            let signed = &self.log.events[event];
            let fits =
                |term: Term| term.holder == signed.signer() && self.permits(term, signed.action());
            self.line.contains(&event)
                || self.held.contains(event)
                    && self.power(event).is_some_and(fits)
                    && self.grant_of(event).is_some_and(|grant| {
                        self.log.in_past(grant, event)
                            && self.is_authorised(grant)
                            && self.survivors(grant).is_none_or(|events| events.contains(event))
                    })
        })
    }

    /// Whether an event is authorised whichever other events a client holds with it, because every attempt to end a
    /// term that it rests on came after it.
    pub fn is_firm(&self, event: usize) -> bool {
        let reign = self.grant_of(event).unwrap_or(event);
        let spares = |other: usize| {
            other == reign || self.log.in_past(other, reign) || self.log.in_past(event, other)
        };
        self.is_authorised(event)
            && (self.log.heir(reign).is_none() || self.log.reigns().all(spares))
            && self.grant_of(event).is_none_or(|grant| {
                let threatens = |other: usize| {
                    let (action, signer) =
                        (self.log.action(other), self.log.events[other].signer());
                    (matches!(action, Action::Demote { .. }) || removes(action, Scope::Community))
                        && self.power(other).is_some_and(|term| term.holder == signer)
                        && self.rank_of(other) > self.rank_of(event)
                        && !self.log.in_past(other, grant)
                        && !self.log.in_past(event, other)
                };
                self.is_firm(grant) && !self.naming(self.log.events[event].signer()).any(threatens)
            })
    }

    /// Rule 2, for a counting grant.
    pub fn endings(&self, grant: usize) -> &[usize] {
        self.endings[grant].get_or_init(|| {
            let Some(Term { holder, rank, .. }) = self.term(grant) else { return Vec::new() };
            if let Some(link) = self.line.iter().position(|&link| link == grant) {
                return Vec::from_iter(self.line.get(link + 1).copied());
            }
            let spent = |ending: usize| match self.log.action(ending) {
                action if action.is_ban() && self.counts_against(ending, holder) => self
                    .liftings(ending, holder)
                    .any(|event| event == grant || self.log.in_past(event, grant)),
                _ => self.log.in_past(ending, grant),
            };
            let ends = |&event: &usize| {
                let action = self.log.action(event);
                (matches!(action, Action::Demote { .. }) || removes(action, Scope::Community))
                    && self.rank_of(event) > rank
                    && self.is_authorised(event)
                    && !spent(event)
            };
            self.naming(holder).filter(ends).collect()
        })
    }

    /// Rule 3: the events that outlive every ending of a term. `None` if it has none.
    fn survivors(&self, grant: usize) -> Option<&Events> {
        let outliving = |&ending: &usize| {
            let needed = self.term(grant).map_or(Permissions::all(), |term| term.permissions);
            let mut events = self.log.past(ending).clone();
            // No rotation saves what an owner did.
            for rotation in
                self.log.rotations(Scope::Community).filter(|_| self.log.heir(grant).is_none())
            {
                if self.rank_of(rotation) >= self.rank_of(ending)
                    && !self.log.in_past(ending, rotation)
                    && self.power(rotation).is_some_and(|term| term.permissions.contains(needed))
                    && self.is_authorised(rotation)
                {
                    events.union_with(self.log.past(rotation));
                }
            }
            events
        };
        let all = || self.endings(grant).iter().map(outliving).reduce(|a, b| &a & &b);
        self.survivors[grant].get_or_init(all).as_ref()
    }

    /// Rule 4.
    fn is_shielded(&self, event: usize, target: MemberKey) -> bool {
        let shields = |grant: usize| {
            self.term(grant).is_some_and(|term| term.rank >= self.rank_of(event))
                && !self.log.in_past(event, grant)
                && self.is_authorised(grant)
                && !self.endings(grant).iter().any(|&ending| self.log.in_past(ending, event))
        };
        let can_be = match self.log.action(event) {
            Action::Succeed { .. } => false,
            // Staff may put themselves out of a private channel.
            Action::Kick { scope: Scope::Channel(_), .. } => {
                self.log.events[event].signer() != target
            }
            action => matches!(action, Action::Demote { .. }) || removes(action, Scope::Community),
        };
        can_be && self.grants(target).any(shields)
    }

    pub fn counts_against(&self, event: usize, target: MemberKey) -> bool {
        self.is_authorised(event) && !self.is_shielded(event, target)
    }

    /// A batch counts if it reaches any of its targets.
    pub fn counts(&self, event: usize) -> bool {
        self.is_authorised(event) && {
            let targets = accounts(self.log.action(event));
            targets.is_empty() || targets.iter().any(|&target| !self.is_shielded(event, target))
        }
    }

    /// Rule 5: the events that lift a ban of an account.
    pub fn liftings(&self, ban: usize, account: MemberKey) -> impl Iterator<Item = usize> {
        let is_unban = |&event: &usize| matches!(self.log.action(event), Action::Unban { .. });
        self.naming(account).filter(is_unban).chain(self.grants(account)).filter(move |&event| {
            self.log.in_past(ban, event)
                && self.rank_of(event) >= self.rank_of(ban)
                && self.is_authorised(event)
        })
    }

    fn is_unlifted_ban(&self, event: usize, account: MemberKey) -> bool {
        self.log.action(event).is_ban()
            && self.counts_against(event, account)
            && self.liftings(event, account).next().is_none()
    }

    pub fn is_banned(&self, account: MemberKey) -> bool {
        self.naming(account).any(|event| self.is_unlifted_ban(event, account))
    }

    /// The counting admissions and grants of an account.
    pub fn admissions(&self, scope: Scope, account: MemberKey) -> impl Iterator<Item = usize> {
        let reigns = self.reigns(account).filter(move |_| scope == Scope::Community);
        reigns.chain(self.naming(account).filter(move |&event| {
            let admits = match *self.log.action(event) {
                Action::Admit { scope: into, .. } => into == scope,
                Action::Grant { .. } => scope == Scope::Community,
                _ => false,
            };
            admits && self.is_authorised(event)
        }))
    }

    /// The counting removals of an account. A private channel has none of an account that it never admitted.
    pub fn removals(&self, scope: Scope, account: MemberKey) -> impl Iterator<Item = usize> {
        let concerned =
            scope == Scope::Community || self.admissions(scope, account).next().is_some();
        self.naming(account).filter(move |&event| {
            concerned
                && removes(self.log.action(event), scope)
                && self.counts_against(event, account)
        })
    }

    /// Rule 6.
    pub fn is_member(&self, scope: Scope, account: MemberKey) -> bool {
        let admitted = || {
            self.admissions(scope, account).any(|admission| {
                self.removals(scope, account).all(|removal| self.log.in_past(removal, admission))
            })
        };
        match scope {
            Scope::Community => !self.is_banned(account) && admitted(),
            Scope::Channel(_) => self.is_member(Scope::Community, account) && admitted(),
        }
    }

    pub fn members(&self, scope: Scope) -> impl Iterator<Item = MemberKey> {
        self.log.named().filter(move |&account| self.is_member(scope, account))
    }

    fn sitting_terms(&self, account: MemberKey) -> impl Iterator<Item = Term> {
        let grants = self.grants(account).filter_map(|grant| Some((grant, self.term(grant)?)));
        grants
            .filter(|&(grant, _)| self.is_authorised(grant) && self.endings(grant).is_empty())
            .map(|(_, term)| term)
    }

    /// The highest term with no ending. Nothing for a plain member.
    pub fn rank(&self, account: MemberKey) -> Option<Rank> {
        self.sitting_terms(account).map(|term| term.rank).max()
    }

    pub fn may(&self, account: MemberKey, permissions: Permissions) -> bool {
        self.sitting_terms(account).any(|term| term.permissions.contains(permissions))
    }

    pub fn standing_removals(
        &self,
        scope: Scope,
        account: MemberKey,
    ) -> impl Iterator<Item = usize> {
        self.removals(scope, account).filter(move |&removal| {
            self.is_unlifted_ban(removal, account)
                || !self.admissions(scope, account).any(|later| self.log.in_past(removal, later))
        })
    }

    /// Rule 7: of two rotations of one scope, the greater is the later epoch.
    pub fn precedence(&self, rotation: usize) -> impl Ord + use<> {
        (self.log.height(rotation), self.rank_of(rotation), Reverse(self.log.events[rotation].id()))
    }

    pub fn counting_rotations(&self, scope: Scope) -> impl Iterator<Item = usize> {
        self.log.rotations(scope).filter(|&rotation| self.is_authorised(rotation))
    }

    pub fn epoch(&self, scope: Scope) -> Option<usize> {
        self.counting_rotations(scope).max_by_key(|&rotation| self.precedence(rotation))
    }

    /// Rule 8, for the community.
    pub fn is_sendable(&self) -> bool {
        let Some(epoch) = self.epoch(Scope::Community) else { return false };
        let grants = self.held.ones().filter(|&event| self.term(event).is_some());
        let terms_closed = grants.filter(|&grant| self.is_authorised(grant)).all(|grant| {
            let endings = self.endings(grant);
            endings.is_empty() || endings.iter().any(|&ending| self.log.in_past(ending, epoch))
        });
        let rotated = self.log.closure(self.counting_rotations(Scope::Community));
        let audience = Self::before(self.log, epoch);
        terms_closed
            && self.log.named().all(|account| {
                let standing = self.standing_removals(Scope::Community, account);
                standing.filter(|&removal| rotated.contains(removal)).all(|removal| {
                    self.log.in_past(removal, epoch)
                        && !audience.is_member(Scope::Community, account)
                })
            })
    }

    /// For each field, the event that sets it.
    pub fn editions(&self) -> BTreeMap<Field, usize> {
        let mut rivals: BTreeMap<Field, Vec<usize>> = BTreeMap::new();
        for event in self.held.ones().filter(|&event| self.is_authorised(event)) {
            if let Action::Edit { edits } = self.log.action(event) {
                edits.iter().for_each(|edit| rivals.entry(edit.field).or_default().push(event));
            }
        }
        let winner = |events: &[usize]| {
            let newest = self.log.newest(events).into_iter();
            newest.max_by_key(|&event| (self.rank_of(event), Reverse(self.log.events[event].id())))
        };
        rivals.iter().filter_map(|(field, events)| Some((*field, winner(events)?))).collect()
    }
}
