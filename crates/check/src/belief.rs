//! What a client takes the community to be, in a form that the checker's own fold can give too.

use std::hash::{BuildHasher, Hash};

use foldhash::HashSet;
use foldhash::quality::FixedState;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Extension, Field, Value};
use folkmoot_protocol::ids::{MemberKey, Scope};
use serde::{Deserialize, Serialize};

use crate::rules::{Fold, Log};
use crate::{Account, Short, Time, short};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Belief {
    pub at: Time,
    /// Goes up whenever the client is opened.
    pub life: u32,
    /// With their pasts, the events that it holds.
    pub heads: Vec<Short>,
    /// That of its checkpoint, if it has yet to verify. Its state then has only what a checkpoint promises.
    pub base: Option<Short>,
    pub state: State,
}

/// Each set is given by a digest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub counting: u64,
    pub roster: u64,
    pub ranks: u64,
    pub banlist: u64,
    pub editions: u64,
    pub epoch: Option<Short>,
    pub sendable: bool,
    pub private_rosters: u64,
    pub private_epochs: u64,
}

impl Belief {
    pub fn of(at: Time, life: u32, authority: &Authority, accounts: &[Account]) -> Self {
        let cited = authority.events().flat_map(|event| event.parents());
        let cited: HashSet<Short> = cited.map(|parent| short(&parent.0)).collect();
        let (ids, base) = (authority.events().map(|event| event.id()), authority.base());
        let held = ids.filter(|&id| Some(id) == base || !authority.is_vouched_for(id));
        let held = held.map(|id| short(&id.0));
        let mut heads: Vec<Short> = held.filter(|id| !cited.contains(id)).collect();
        heads.sort_unstable();
        let state = match base {
            Some(_) => State::believed_from_a_base(authority, accounts),
            None => State::believed(authority),
        };
        Self { at, life, heads, base: base.map(|id| short(&id.0)), state }
    }
}

impl State {
    fn believed(authority: &Authority) -> Self {
        let ids = authority.events().map(|event| event.id());
        let private = || authority.private_channels().map(Scope::Channel);
        let members = |scope| authority.members(scope).map(move |member| (scope, member));
        Self {
            counting: digest(ids.filter(|&id| authority.verdict(id).is_some_and(|v| v.counts()))),
            roster: digest(authority.members(Scope::Community)),
            ranks: digest(authority.staff().into_iter()),
            banlist: digest(authority.banned()),
            editions: digest(authority.editions().map(|(field, _, event)| (field, event))),
            epoch: authority.epoch(Scope::Community).map(|id| short(&id.0)),
            sendable: authority.sendable(Scope::Community).is_ok(),
            private_rosters: digest(private().flat_map(members)),
            private_epochs: digest(private().filter_map(|scope| authority.epoch(scope))),
        }
    }

    pub fn by_the_rules(log: &Log, fold: &Fold<'_>) -> Self {
        let id = |event: usize| log.events[event].id();
        let scopes = log.scopes();
        let private = || scopes.iter().copied().filter(|&scope| scope != Scope::Community);
        let members = |scope| fold.members(scope).map(move |member| (scope, member));
        Self {
            counting: digest(fold.held.ones().filter(|&event| fold.counts(event)).map(id)),
            roster: digest(fold.members(Scope::Community)),
            ranks: digest(log.named().filter_map(|key| Some((key, fold.rank(key)?)))),
            banlist: digest(log.named().filter(|&key| fold.is_banned(key))),
            editions: digest(fold.editions().into_iter().map(|(field, event)| (field, id(event)))),
            epoch: fold.epoch(Scope::Community).map(|epoch| log.id(epoch)),
            sendable: fold.is_sendable(),
            private_rosters: digest(private().flat_map(members)),
            private_epochs: digest(private().filter_map(|scope| fold.epoch(scope)).map(id)),
        }
    }

    /// Exception 2. Such a fold cannot list the accounts, so it is asked about each, and how many members there are.
    fn believed_from_a_base(authority: &Authority, accounts: &[Account]) -> Self {
        let keys = || accounts.iter().map(|account| account.key);
        let is_later = |id| !authority.is_vouched_for(id);
        let later = authority.events().map(|event| event.id()).filter(|&id| is_later(id));
        let members = |scope| {
            keys().filter(move |&key| authority.is_member(scope, key)).map(move |key| (scope, key))
        };
        let base_at = authority.base().and_then(|id| authority.event(id)).map_or(0, |it| it.at());
        let has_stayed = |key| {
            authority.is_member(Scope::Community, key)
                && !authority.admissions(Scope::Community, key).iter().any(|it| is_later(it.id()))
        };
        let editions = authority.editions().filter(|&(field, value, id)| {
            is_later(id) || outlasts(field, value, base_at, has_stayed)
        });
        let count = authority.member_count(Scope::Community) as u64;
        Self {
            counting: digest(later.filter(|&id| authority.verdict(id).is_some_and(|v| v.counts()))),
            roster: digest(members(Scope::Community)) ^ count,
            ranks: digest(authority.staff().into_iter()),
            banlist: digest(keys().filter(|&key| authority.is_banned(key))),
            editions: digest(editions.map(|(field, _, id)| (field, id))),
            epoch: authority.epoch(Scope::Community).map(|id| short(&id.0)),
            sendable: authority.sendable(Scope::Community).is_ok(),
            private_rosters: digest(
                authority.private_channels().map(Scope::Channel).flat_map(members),
            ),
            private_epochs: 0,
        }
    }

    /// The same of the whole fold.
    pub fn by_the_rules_from(
        base: usize,
        log: &Log,
        fold: &Fold<'_>,
        accounts: &[Account],
    ) -> Self {
        let (id, covered) = (|event: usize| log.events[event].id(), log.closure([base]));
        let keys = || accounts.iter().map(|account| account.key);
        let members = |scope| {
            keys().filter(move |&key| fold.is_member(scope, key)).map(move |key| (scope, key))
        };
        let has_stayed = |key| {
            fold.is_member(Scope::Community, key)
                && fold.admissions(Scope::Community, key).all(|it| covered.contains(it))
        };
        let editions = fold.editions().into_iter().filter(|&(field, event)| {
            let Action::Edit { edits } = log.action(event) else { return true };
            let mut values = edits.iter().filter(|it| it.field == field).map(|it| &it.value);
            !covered.contains(event)
                || values.any(|value| outlasts(field, value, log.events[base].at(), has_stayed))
        });
        let private = log.scopes().into_iter().filter(|&scope| scope != Scope::Community);
        let count = fold.members(Scope::Community).count() as u64;
        Self {
            counting: digest(fold.held.difference(&covered).filter(|&it| fold.counts(it)).map(id)),
            roster: digest(members(Scope::Community)) ^ count,
            banlist: digest(keys().filter(|&key| fold.is_banned(key))),
            editions: digest(editions.map(|(field, event)| (field, id(event)))),
            private_rosters: digest(private.flat_map(members)),
            private_epochs: 0,
            ..Self::by_the_rules(log, fold)
        }
    }

    /// The parts in which two states differ, in words.
    pub fn differences(&self, other: &Self) -> String {
        let parts = [
            ("which events count", self.counting != other.counting),
            ("the roster", self.roster != other.roster),
            ("the ranks", self.ranks != other.ranks),
            ("the banlist", self.banlist != other.banlist),
            ("the editions", self.editions != other.editions),
            ("the epoch", self.epoch != other.epoch),
            ("whether the epoch is sendable", self.sendable != other.sendable),
            ("private channels' rosters", self.private_rosters != other.private_rosters),
            ("private channels' epochs", self.private_epochs != other.private_epochs),
        ];
        let differing = parts.iter().filter(|(_, differs)| *differs);
        differing.map(|(part, _)| *part).collect::<Vec<_>>().join(", ")
    }
}

/// Whether an edit from before a base of this Unix second still bears on anything that she can read.
fn outlasts(field: Field, value: &Value, at: u64, has_stayed: impl Fn(MemberKey) -> bool) -> bool {
    match (field, value) {
        // Those are about one message, from before the base.
        (Field::MessageRemoved(..) | Field::Call(..), _) => false,
        (Field::Timeout(_) | Field::Declined(_), &Value::Number(until)) => until >= at,
        (Field::Extension(Extension::PURGE_KEPT, _), &Value::Number(ms)) => ms / 1000 >= at,
        (Field::Pinned(..), &Value::Number(posted)) => posted > 0,
        _ => field.removes_posts_of().is_none_or(has_stayed),
    }
}

/// The same in whatever order the items come, and in every process of one build.
fn digest(items: impl Iterator<Item = impl Hash>) -> u64 {
    items.fold(0, |sum, item| sum.wrapping_add(FixedState::default().hash_one(item)))
}
