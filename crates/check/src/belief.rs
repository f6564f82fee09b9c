//! What a client takes the community to be, in a form that the checker's own fold can give too.

use std::hash::{BuildHasher, Hash};

use foldhash::HashSet;
use foldhash::quality::FixedState;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::Scope;
use serde::{Deserialize, Serialize};

use crate::rules::{Fold, Log};
use crate::{Short, Time, short};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Belief {
    pub at: Time,
    /// Goes up whenever the client is opened.
    pub life: u32,
    /// With their pasts, the events that it holds.
    pub heads: Vec<Short>,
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
    pub fn of(at: Time, life: u32, authority: &Authority) -> Self {
        let cited = authority.events().flat_map(|event| event.parents());
        let cited: HashSet<Short> = cited.map(|parent| short(&parent.0)).collect();
        let held = authority.events().map(|event| short(&event.id().0));
        let mut heads: Vec<Short> = held.filter(|id| !cited.contains(id)).collect();
        heads.sort_unstable();
        Self { at, life, heads, state: State::believed(authority) }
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

/// The same in whatever order the items come, and in every process of one build.
fn digest(items: impl Iterator<Item = impl Hash>) -> u64 {
    items.fold(0, |sum, item| sum.wrapping_add(FixedState::default().hash_one(item)))
}
