//! Rules 5 and 6: who is in, who is banned, and which removals stand.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Authority;
use super::event_set::{EventSet, Slot};
use super::graph::{Effect, Graph, Slots, extended};
use super::trie::Trie;
use super::view::View;
use crate::control::{Action, ControlEvent, Rank};
use crate::ids::{EventId, IdentityTag, InviteId, MemberKey, PublicKey, Scope};
use crate::paged::{Map, stored};

/// A counting kick or ban of one account.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Removal<'a> {
    pub event: &'a Arc<ControlEvent>,
    pub target: MemberKey,
    pub stands: bool,
}

/// What the counting events say of one account in one scope. Lists put children before parents.
#[derive(Debug, Default)]
pub(super) struct Account {
    pub member: bool,
    pub admissions: Vec<Slot>,
    pub removals: Vec<Slot>,
    pub standing: Vec<Slot>,
    pub unlifted_bans: Vec<Slot>,
}

impl View<'_> {
    pub fn account(&self, scope: Scope, key: MemberKey) -> Account {
        let graph = self.graph;
        let (mut account, target) = (Account::default(), self.target(key));
        // For each rank that has lifted bans of this account, what it had seen.
        let mut lifted: Vec<(Rank, EventSet)> = Vec::new();
        for &slot in
            graph.mentions(scope, key).iter().rev().filter(|&&slot| target.is_reached_by(slot))
        {
            let (node, effect) = (&graph[slot], graph[slot].effect(key));
            let is_lifted =
                || lifted.iter().any(|(by, seen)| *by >= node.rank() && seen.contains(slot));
            match effect {
                Effect::Admit | Effect::Grant => account.admissions.push(slot),
                Effect::Kick(_) | Effect::Ban => account.removals.push(slot),
                _ => {}
            }
            match effect {
                Effect::Ban if !is_lifted() => account.unlifted_bans.push(slot),
                Effect::Unban | Effect::Grant if !is_lifted() => {
                    match lifted.iter_mut().find(|(by, _)| *by == node.rank()) {
                        Some((_, seen)) => *seen = seen.or(&node.past),
                        None => lifted.push((node.rank(), node.past.clone())),
                    }
                }
                _ => {}
            }
        }
        let mut eligible = account.unlifted_bans.is_empty();
        if scope != Scope::Community {
            if account.admissions.is_empty() {
                return Account::default();
            }
            let outer = self.account(Scope::Community, key);
            account.removals.extend(outer.removals);
            (eligible, account.unlifted_bans) = (outer.member, outer.unlifted_bans);
        }
        let (newest, answered) = graph.newest(account.admissions.iter().copied());
        let after_all =
            |&admission: &Slot| account.removals.iter().all(|&r| graph.in_past(r, admission));
        account.member = eligible && newest.iter().any(after_all);
        let unanswered = account.removals.iter().filter(|&&removal| !answered.contains(removal));
        account.standing = unanswered.chain(&account.unlifted_bans).copied().collect();
        account.standing.sort_unstable();
        account.standing.dedup();
        account
    }
}

/// One scope's members and standing removals.
#[derive(Debug, Clone, Default)]
pub(super) struct Roster {
    pub members: Trie,
    /// Those who were admitted, and are out.
    former: Trie,
    /// The removals that stand against at least one target.
    pub standing: EventSet,
    against: Removals,
}

stored!(Roster { members, former, standing, against });

/// Removals, each with one of its targets.
type Removals = Map<(Slot, MemberKey), ()>;

fn targets_in(pairs: &Removals, removal: Slot) -> impl Iterator<Item = MemberKey> {
    let all = (removal, PublicKey([0; 32]))..=(removal, PublicKey([0xff; 32]));
    pairs.range(all).map(|((_, target), ())| *target)
}

impl Roster {
    pub fn targets(&self, removal: Slot) -> impl Iterator<Item = MemberKey> {
        targets_in(&self.against, removal)
    }

    /// The same for each of some recent removals, in the order of their slots. A wave has hundreds, and this is one walk.
    pub fn targets_of(&self, removals: &EventSet) -> Vec<(Slot, MemberKey)> {
        if removals.is_empty() {
            return Vec::new();
        }
        let mut slots = removals.iter().peekable();
        let pairs = self.against.keys().rev().map_while(|&(slot, target)| {
            while slots.next_if(|&wanted| wanted > slot).is_some() {}
            Some((*slots.peek()? == slot).then_some((slot, target)))
        });
        let mut pairs = Vec::from_iter(pairs.flatten());
        pairs.reverse();
        pairs
    }

    /// Returns the removals that began or ceased to stand.
    pub fn update(
        &mut self,
        graph: &Graph,
        scope: Scope,
        key: MemberKey,
        account: &Account,
    ) -> Vec<Slot> {
        self.members.set(key.0, account.member);
        self.former.set(key.0, !account.member && !account.admissions.is_empty());
        let outer =
            if scope == Scope::Community { &[] } else { graph.mentions(Scope::Community, key) };
        let mut changed = Vec::new();
        for &slot in graph.mentions(scope, key).iter().chain(outer) {
            let stands = account.standing.binary_search(&slot).is_ok();
            if stands == (self.standing.contains(slot) && self.against.contains(&(slot, key))) {
                continue;
            }
            let _ = if stands {
                self.against.insert((slot, key), ())
            } else {
                self.against.remove(&(slot, key))
            };
            let stands_at_all = stands || self.targets(slot).next().is_some();
            self.standing.set(slot, stands_at_all);
            changed.push(slot);
        }
        changed
    }
}

/// What admissions to the community say beside who is in.
#[derive(Debug, Clone, Default)]
pub(super) struct Entries {
    /// Every admission that was ever authorised.
    by_identity: Trie<Slots, 16>,
    invite_uses: Map<InviteId, u64>,
    counted: EventSet,
    /// The unlifted bans of accounts that were once admitted, each with such an account.
    banned_members: Removals,
    /// The same bans alone.
    bans_of_members: EventSet,
}

stored!(Entries { by_identity, invite_uses, counted, banned_members, bans_of_members });

impl Entries {
    /// Takes in what the counting events now say of one account in the community.
    pub fn update_bans(&mut self, graph: &Graph, key: MemberKey, account: &Account) {
        let mentions = graph.mentions(Scope::Community, key);
        for &ban in mentions.iter().filter(|&&slot| graph[slot].is_ban(key)) {
            if account.unlifted_bans.contains(&ban) && !account.admissions.is_empty() {
                self.banned_members.insert((ban, key), ());
            } else {
                self.banned_members.remove(&(ban, key));
            }
            self.bans_of_members.set(ban, targets_in(&self.banned_members, ban).next().is_some());
        }
    }

    pub fn update(&mut self, graph: &Graph, slot: Slot, authorised: bool) {
        let Action::Admit { scope: Scope::Community, invite, members, .. } =
            graph[slot].event.action()
        else {
            return;
        };
        let only = Slots::from([slot]);
        for identity in members.iter().filter_map(|new| new.identity) {
            let earlier = self.by_identity.get(&identity.0);
            if !earlier.is_some_and(|earlier| earlier.contains(&slot)) {
                self.by_identity.insert(identity.0, extended(earlier, &only));
            }
        }
        let Some(invite) = *invite else { return };
        // Two stewards may answer the same request, which is still one use.
        let is_another_use = |&other: &Slot| {
            other != slot
                && self.counted.contains(other)
                && matches!(graph[other].event.action(), Action::Admit { invite: Some(by), .. } if *by == invite)
        };
        let sole = members
            .iter()
            .filter(|new| !graph.mentions(Scope::Community, new.member).iter().any(is_another_use));
        let sole = sole.count() as u64;
        let uses = self.invite_uses.or_default(invite);
        *uses = if authorised { uses.saturating_add(sole) } else { uses.saturating_sub(sole) };
        self.counted.set(slot, authorised);
    }
}

/// One scope's members at one moment. It shares its memory with the roster.
#[derive(Debug, Clone, Default)]
pub struct MemberSet(Trie);

impl MemberSet {
    /// Those who are in only one of the two. For two moments of one roster, it costs as much as has changed.
    pub fn differences(&self, other: &Self) -> Vec<MemberKey> {
        self.0.differences(&other.0).into_iter().map(PublicKey).collect()
    }
}

impl Authority {
    pub fn member_set(&self, scope: Scope) -> MemberSet {
        self.realms
            .get(scope)
            .map(|realm| MemberSet(realm.roster.members.clone()))
            .unwrap_or_default()
    }

    pub fn is_member(&self, scope: Scope, key: MemberKey) -> bool {
        if self.is_provisional() {
            return self.view().account(scope, key).member;
        }
        self.realms.get(scope).is_some_and(|realm| realm.roster.members.contains(&key.0))
    }

    /// In the order of their keys.
    pub fn members(&self, scope: Scope) -> impl Iterator<Item = MemberKey> {
        let members =
            self.realms.get(scope).into_iter().flat_map(|realm| realm.roster.members.iter());
        members.map(|(key, ())| PublicKey(*key)).inspect(|_| super::visits::count_one())
    }

    /// Those who were admitted to `scope`, and have left or been removed. In the order of their keys.
    pub fn former_members(&self, scope: Scope) -> impl Iterator<Item = MemberKey> {
        let former = self.realms.get(scope).into_iter().flat_map(|it| it.roster.former.iter());
        former.map(|(key, ())| PublicKey(*key)).inspect(|_| super::visits::count_one())
    }

    pub fn is_former_member(&self, scope: Scope, key: MemberKey) -> bool {
        self.realms.get(scope).is_some_and(|realm| realm.roster.former.contains(&key.0))
    }

    pub fn former_member_count(&self, scope: Scope) -> usize {
        self.realms.get(scope).map_or(0, |realm| realm.roster.former.len())
    }

    /// The members, former members and banned accounts whose keys begin so. One may come twice.
    pub fn accounts_starting_with(&self, start: &[u8]) -> impl Iterator<Item = MemberKey> {
        let roster = self.realms.get(Scope::Community).map(|realm| &realm.roster);
        let sets = roster.into_iter().flat_map(|it| [&it.members, &it.former]);
        let found = sets.chain([&self.banned]).flat_map(|set| set.starting_with(start));
        found.map(|(key, ())| PublicKey(*key))
    }

    /// The private channels and member roles that an account is in, in the order of their ids.
    pub fn scopes_of(&self, key: MemberKey) -> impl Iterator<Item = Scope> {
        self.graph
            .channels_mentioning(key)
            .map(Scope::Channel)
            .filter(move |&scope| self.is_member(scope, key))
    }

    pub fn member_count(&self, scope: Scope) -> usize {
        self.realms.get(scope).map_or(0, |realm| realm.roster.members.len())
            + self.named.others(&self.graph, scope)
    }

    pub fn is_banned(&self, key: MemberKey) -> bool {
        if self.is_provisional() {
            return !self.view().account(Scope::Community, key).unlifted_bans.is_empty();
        }
        self.banned.contains(&key.0)
    }

    /// In the order of their keys.
    pub fn banned(&self) -> impl Iterator<Item = MemberKey> {
        self.banned.iter().map(|(key, ())| PublicKey(*key))
    }

    pub fn banned_count(&self) -> usize {
        self.banned.len()
    }

    /// The counting removals of an account, oldest first. A private channel has none of an account that it never
    /// admitted, and otherwise the community's as well as its own.
    pub fn removals(&self, scope: Scope, key: MemberKey) -> Vec<Removal<'_>> {
        let account = self.view().account(scope, key);
        let removal = |slot| Removal {
            event: &self.graph[slot].event,
            target: key,
            stands: account.standing.binary_search(&slot).is_ok(),
        };
        self.sorted(account.removals.iter().copied()).map(removal).collect()
    }

    /// The counting bans of an account that nothing has lifted. One that has been lifted [stands](Removal::stands) until the account is back.
    pub fn unlifted_bans(&self, key: MemberKey) -> impl Iterator<Item = &Arc<ControlEvent>> {
        let bans = self.view().account(Scope::Community, key).unlifted_bans;
        self.sorted(bans).map(|slot| &self.graph[slot].event)
    }

    /// The latest date of a counting kick or ban that names an account in `scope`, whether or not it was ever admitted there.
    pub fn last_put_out(&self, scope: Scope, key: MemberKey) -> Option<u64> {
        let target = self.view().target(key);
        let counting =
            self.graph.mentions(scope, key).iter().filter(|&&slot| target.is_reached_by(slot));
        let events = counting.map(|&slot| &self.graph[slot].event);
        let is_forced = |action: &Action| action.is_removal() && action.removed().contains(&key);
        events.filter(|event| is_forced(event.action())).map(|event| event.at()).max()
    }

    /// The counting admissions, grants and successions of an account, oldest first.
    pub fn admissions(&self, scope: Scope, key: MemberKey) -> Vec<&Arc<ControlEvent>> {
        let admissions =
            self.view().account(scope, key).admissions.into_iter().filter(|&slot| slot > 0);
        self.sorted(admissions).map(|slot| &self.graph[slot].event).collect()
    }

    /// The accounts that counting admissions tie to an identity, in the order of their keys.
    pub fn accounts_of(&self, identity: IdentityTag) -> Vec<MemberKey> {
        let mut accounts = BTreeSet::new();
        let slots = self.entries.by_identity.get(&identity.0).map_or(&[][..], |slots| slots);
        for &slot in slots.iter().filter(|&&slot| self.view().is_authorised(slot)) {
            if let Action::Admit { members, .. } = self.graph[slot].event.action() {
                let tied = members.iter().filter(|new| new.identity == Some(identity));
                accounts.extend(tied.map(|new| new.member));
            }
        }
        accounts.into_iter().collect()
    }

    /// Whether an account that was once admitted has a ban, neither lifted nor withdrawn, that is not in the past of this placed event.
    pub fn has_banned_a_member_since(&self, id: EventId) -> bool {
        let bans = &self.entries.bans_of_members;
        let stands = |slot| self.withdrawals(self.graph[slot].event.id()).next().is_none();
        self.graph.node(id).is_some_and(|node| bans.minus(&node.past).iter().any(stands))
    }

    /// The unbans that name a ban's own id and rank as high. They lift nothing: by one, an undo takes back one of several bans.
    pub fn withdrawals(&self, ban: EventId) -> impl Iterator<Item = EventId> {
        let naming = self.graph.mentions(Scope::Community, PublicKey(ban.0)).iter();
        let unbans = (naming.map(|&slot| &self.graph[slot].event))
            .filter(|event| matches!(event.action(), Action::Unban { .. }));
        unbans
            .map(|event| event.id())
            .filter(move |&id| self.event_rank(id) >= self.event_rank(ban))
    }

    /// How many different accounts counting admissions have let in on this invite.
    pub fn invite_uses(&self, invite: InviteId) -> u64 {
        self.entries.invite_uses.get(&invite).copied().unwrap_or(0)
    }
}
