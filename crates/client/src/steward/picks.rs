//! Giving members the open roles that they pick, and taking away those that they give up.
//!
//! Every member downloads what this signs. So requests share events, the events are paced, and each member has an allowance.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::control::{Action, Admission, Permissions};
use folkmoot_protocol::ids::{MemberKey, RoleId, Scope};
use folkmoot_protocol::limits::MAX_BATCH;
use folkmoot_protocol::request::{Ask, Request};

use super::Tools;
use super::key_delivery::KeyDelivery;
use super::presence::Presence;
use crate::core::Core;
use crate::io::Recent;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::{roles, rules};
use crate::net::batching::Batches;

type Asker = (RoleId, MemberKey);

/// Of one member's about one role, the greatest counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Pick {
    round: u32,
    at: u64,
    on: bool,
}

#[derive(Debug)]
pub struct Picks {
    latest: Recent<Asker, Pick>,
    /// Each with when its member's allowance lets it be answered.
    waiting: BTreeMap<Asker, (Pick, Duration)>,
    /// Until when each member's requests so far have used up their allowance.
    spent: Recent<MemberKey, Duration>,
    batches: Batches,
}

impl Default for Picks {
    fn default() -> Self {
        let (latest, spent) = (Recent::new(KEPT_REQUESTS), Recent::new(KEPT_REQUESTS));
        Self { latest, waiting: BTreeMap::new(), spent, batches: Batches::default() }
    }
}

impl Picks {
    /// Returns whether an honest client may have sent it just now.
    pub fn receive(
        &mut self,
        core: &Core,
        fold: &Fold,
        request: &Request,
        role: RoleId,
        on: bool,
    ) -> bool {
        let (&Request { member, round, at, .. }, now) = (request, core.io.now);
        let (asker, pick) = ((role, member), Pick { round, at, on });
        let is_known = fold.authority.is_member(Scope::Community, member)
            && roles::is_askable(&fold.authority, role);
        let latest = self.latest.get(&asker).copied();
        if fold.is_settled() && !is_known || latest > Some(pick) {
            return false;
        }
        self.latest.insert(asker, pick);
        if self.waiting.get(&asker).is_some_and(|&(waiting, _)| waiting == pick) {
            return true;
        }
        self.waiting.remove(&asker);
        let spent = self.spent.get(&member).map_or(now, |&spent| spent.max(now));
        let is_modest = spent <= now + 2 * PICK_BURST;
        // Whoever is left out asks again.
        if is_modest
            && self.waiting.len() < KEPT_REQUESTS
            && rules::may_in(&fold.authority, core.key(), role.scope(), roles::to_change(role))
        {
            self.spent.insert(member, spent + PICK_COST);
            self.waiting.insert(asker, (pick, spent.saturating_sub(PICK_BURST).max(now)));
        }
        is_modest
    }

    pub fn unanswered(&self) -> impl Iterator<Item = Request> {
        self.waiting.iter().map(|(&(role, member), &(Pick { round, at, on }, _))| Request {
            member,
            round,
            at,
            ask: Ask::Role { role, on },
        })
    }

    /// Whether a request that we could answer now has yet to be looked at.
    pub fn is_busy(&self, core: &Core) -> bool {
        self.waiting.values().any(|&(_, allowed)| allowed <= core.io.now)
    }

    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        tools: &mut Tools<'_>,
        presence: &Presence,
        key_delivery: &mut KeyDelivery,
    ) {
        if self.waiting.is_empty()
            || !fold.is_settled()
            || !core.io.due(self.batches.next(&core.net, PICK_INTERVAL))
        {
            return;
        }
        let due = self.due(core, fold, presence);
        if due.is_empty() {
            return;
        }
        core.net.attend(&core.io);
        if !tools.ready {
            return;
        }
        for ((role, on), mut members) in due {
            members.iter().for_each(|&(member, _)| _ = self.waiting.remove(&(role, member)));
            members.sort_unstable();
            match tools.pen.sign(core, fold, action(fold, role.scope(), on, &members)) {
                Ok(_) if on => key_delivery
                    .welcome(role.scope(), Vec::from_iter(members.iter().map(|it| it.0))),
                Ok(_) => {}
                Err(refusal) => tracing::warn!(%refusal, "cannot answer a request for a role"),
            }
        }
        self.batches.published(core.io.now);
    }

    /// The next few events to sign, for those who have waited longest. Each member comes with the date of her request.
    fn due(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        presence: &Presence,
    ) -> BTreeMap<(RoleId, bool), Vec<(MemberKey, u64)>> {
        let (authority, me) = (fold.authority.clone(), core.key());
        let is_able = |key, (role, member): Asker, on| match on {
            true => rules::may_in(&authority, key, role.scope(), Permissions::GIVE_ROLES),
            false => roles::may_take(&authority, key, role, member),
        };
        let (mut turns, mut ripe) = (BTreeMap::new(), Vec::new());
        for (&asker @ (role, member), &(pick, allowed)) in &self.waiting {
            let alike = (role, pick.on, authority.rank(member));
            let turn = *turns.entry(alike).or_insert_with(|| match is_able(me, asker, pick.on) {
                true => presence.turn_among(core, fold, |key| is_able(key, asker, pick.on)),
                false => Some(0),
            });
            if turn.is_some_and(|turn| core.io.due(allowed + (PICK_INTERVAL + TURN) * turn)) {
                ripe.push((allowed, asker, pick));
            }
        }
        ripe.sort_unstable();
        let mut due = BTreeMap::<_, Vec<_>>::new();
        for (_, asker @ (role, member), pick) in ripe {
            let has_room = match due.get(&(role, pick.on)) {
                Some(members) => members.len() < MAX_BATCH,
                None => due.len() < PICK_EVENTS,
            };
            let applies = || {
                roles::is_listed(&authority, member, role) != pick.on
                    && roles::is_pick_current(&authority, asker, pick.round, pick.at, pick.on)
            };
            if has_room && is_able(me, asker, pick.on) && applies() {
                due.entry((role, pick.on)).or_default().push((member, pick.at));
            } else if has_room {
                self.waiting.remove(&asker);
            }
        }
        due
    }
}

fn action(fold: &Fold, scope: Scope, on: bool, members: &[(MemberKey, u64)]) -> Action {
    if on {
        let is_switched = crate::log::format::is_switched(&fold.authority);
        let answer = |&(member, at): &(_, _)| Admission::of_pick(member, at, is_switched);
        let members = members.iter().map(answer).collect();
        Action::Admit { scope, invite: None, members, names: None }
    } else {
        Action::Kick {
            scope,
            targets: members.iter().map(|it| it.0).collect(),
            left: true,
            reason: None,
        }
    }
}
