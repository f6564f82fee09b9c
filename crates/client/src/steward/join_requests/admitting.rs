//! Signing the admissions and removals that requests call for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Admission, Permissions};
use folkmoot_protocol::ids::{EventId, InviteId, MemberKey, Scope};
use folkmoot_protocol::limits::{MAX_ADMITTED_NAMES_BYTES, MAX_BATCH};
use folkmoot_protocol::text;
use tracing::warn;

use super::{Join, JoinRequests, judge, uses_left};
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::request_keys::RequestKeys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::rules;
use crate::net::batching::Batches;
use crate::signing::{Pen, Reread, seal_text};
use crate::steward::invite_limits::Places;
use crate::steward::key_delivery::KeyDelivery;
use crate::steward::presence::Presence;
use crate::steward::{Tools, oldest_request};
use crate::{Joining, Refusal};

impl JoinRequests {
    /// Admits all of `members` or none. `None` while that has to wait for the relays or for a key.
    pub fn approve(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        keys: &Keys,
        pen: &mut Pen<'_>,
        key_delivery: &mut KeyDelivery,
        members: BTreeSet<MemberKey>,
    ) -> Option<Result<Vec<EventId>, Refusal>> {
        let (room, wanted) = (self.check_room(fold, &members), self.places_for(fold, &members));
        if room.is_err() || self.approval.as_ref().is_some_and(|ours| !ours.covers(&wanted)) {
            self.abandon_approval(core, fold);
        }
        if let Err(refusal) = room {
            return Some(Err(refusal));
        }
        let surplus = match &self.approval {
            Some(ours) => ours.is_read().then(|| self.limits.surplus(fold, ours, &wanted))?,
            None if wanted.is_empty() => Places::new(),
            None => {
                self.approval = Some(self.limits.reserve(core, wanted, true));
                return None;
            }
        };
        if let Some((&invite, surplus)) = surplus.first_key_value() {
            self.abandon_approval(core, fold);
            let applicants = wanted[&invite].len() as u64;
            let left = applicants.saturating_sub(surplus.len() as u64);
            return Some(Err(Refusal::TooFewUses { invite, left, applicants }));
        }
        let events = self.admit(core, fold, keys, pen, key_delivery, &members)?;
        if let Some(approval) = self.approval.take() {
            self.limits.settle(core, fold, approval, &members);
        }
        Some(events)
    }

    /// Admits those who need no approval and have a place, once the other claims have been read.
    fn admit_batch(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        keys: &Keys,
        pen: &mut Pen<'_>,
        delivery: &mut KeyDelivery,
    ) {
        let Some(batch) = self.batch.take_if(|batch| batch.is_read()) else { return };
        let mut members = BTreeSet::from_iter(self.joiners(core, fold).into_keys());
        let surplus = self.limits.surplus(fold, &batch, &self.places_for(fold, &members));
        surplus.values().flatten().for_each(|member| _ = members.remove(member));
        if members.is_empty() || self.admit_unasked(core, fold, keys, pen, delivery, &members) {
            self.limits.settle(core, fold, batch, &members);
        } else {
            self.batch = Some(batch);
        }
    }

    /// Says whether it has, and counts them toward a burst of joins.
    fn admit_unasked(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        keys: &Keys,
        pen: &mut Pen<'_>,
        delivery: &mut KeyDelivery,
        members: &BTreeSet<MemberKey>,
    ) -> bool {
        let joins = members.iter().filter_map(|member| self.joins.get(member));
        let fresh = joins.filter(|join| join.is_fresh && join.approved_by.is_none()).count();
        let is_done = self.admit(core, fold, keys, pen, delivery, members).is_some();
        self.fresh_joins = self.fresh_joins.saturating_add(if is_done { fresh as u64 } else { 0 });
        is_done
    }

    /// Admits those of `members` who have asked. `None` if that has to wait for a key.
    fn admit(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        keys: &Keys,
        pen: &mut Pen<'_>,
        key_delivery: &mut KeyDelivery,
        members: &BTreeSet<MemberKey>,
    ) -> Option<Result<Vec<EventId>, Refusal>> {
        let mut by_invite: BTreeMap<InviteId, Vec<(MemberKey, &Join)>> = BTreeMap::new();
        for (member, join) in members.iter().filter_map(|member| self.joins.get_key_value(member)) {
            by_invite.entry(join.invite).or_default().push((*member, join));
        }
        let mut actions = Vec::new();
        for (&invite, joins) in &by_invite {
            let longest = joins.iter().map(|(_, join)| join.name.len()).fold(1, usize::max);
            for batch in joins.chunks(MAX_BATCH.min(MAX_ADMITTED_NAMES_BYTES / longest)) {
                let names: Vec<String> = batch.iter().map(|(_, join)| join.name.clone()).collect();
                let names = Some(seal_text(core, fold, keys, text::NAMES, &names.to_bytes()).ok()?);
                let key = RequestKeys::newest(fold, keys)?;
                let members = batch
                    .iter()
                    .map(|&(member, join)| Admission {
                        member,
                        identity: Some(key.identity_tag(join.identity)),
                        picked_at: None,
                    })
                    .collect();
                let scope = Scope::Community;
                let admit = Action::Admit { scope, invite: Some(invite), members, names };
                actions.push((admit, Vec::from_iter(batch.iter().map(|&(member, _)| member))));
            }
        }
        let events = actions.into_iter().map(|(admit, members)| {
            let admission = pen.sign(core, fold, admit)?;
            key_delivery.welcome(Scope::Community, members);
            Ok(admission)
        });
        let events = events.collect();
        self.keep_joins(|member, _| !members.contains(&member));
        self.version = self.version.saturating_add(1);
        Some(events)
    }

    #[expect(clippy::too_many_arguments)]
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        keys: &Keys,
        tools: &mut Tools<'_>,
        presence: &Presence,
        key_delivery: &mut KeyDelivery,
        rotating: bool,
    ) {
        if tools.ready && !rotating {
            self.admit_batch(core, fold, keys, &mut tools.pen, key_delivery);
            self.let_go(core, fold, &mut tools.pen);
        }
        if self.joins.is_empty() && self.leaves.is_empty() {
            return;
        }
        // A removal can revoke invites, and any edit or admission can change what a request waits for.
        if !self.joins.is_empty()
            && fold
                .news
                .has(|action| !matches!(action, Action::Rotate { .. } | Action::Merge { .. }))
        {
            self.due = Some(core.io.now);
            self.version = self.version.saturating_add(1);
        }
        if !self.due.is_some_and(|due| core.io.due(due.max(self.rest_until)))
            || !presence.is_informed()
        {
            return;
        }
        self.rest_until = core.io.now + REST_PER_REQUEST * self.joins.len() as u32;
        self.keep_joins(|member, join| judge(core, fold, member, join).is_some());
        self.leaves.retain(|&member, leave| leave.is_open(fold, member));
        // Nothing is forgotten by looking again now and then, whoever's turn it has become.
        let mut next = core.io.now + TURN;
        let mut is_due =
            |core: &mut Core, needed, oldest: Option<Duration>, batches: Batches, spacing| {
                let (Some(oldest), Some(turn)) =
                    (oldest, presence.turn(core, fold, Scope::Community, needed))
                else {
                    return false;
                };
                let due = match turn {
                    0 => oldest,
                    turn => oldest + spacing + TURN * turn,
                };
                let due = due.max(batches.next(&core.net, spacing));
                if due <= core.io.now + TURN {
                    core.net.attend(&core.io);
                }
                next = next.min(due);
                due <= core.io.now && tools.ready && !rotating
            };
        let joiners = self.joiners(core, fold);
        let oldest = joiners.values().copied().min();
        let admit = is_due(core, Permissions::ADMIT, oldest, self.admissions, ADMISSION_INTERVAL);
        let leavers = self.leavers(core, fold);
        let oldest = leavers.iter().filter_map(|member| Some(self.leaves.get(member)?.seen)).min();
        let let_go = is_due(core, Permissions::KICK, oldest, self.departures, LEAVE_INTERVAL);
        self.due = Some(next);
        if core.io.due(next) {
            // Whatever holds it up wakes us when it ends.
            core.io.due_lazily(self.rest_until);
        }
        if admit && self.batch.is_none() {
            let members = joiners.into_keys().collect();
            let wanted = self.places_for(fold, &members);
            if !wanted.is_empty() {
                self.batch = Some(self.limits.reserve(core, wanted, false));
                self.admissions.published(core.io.now);
            } else if self.admit_unasked(core, fold, keys, &mut tools.pen, key_delivery, &members) {
                self.admissions.published(core.io.now);
            }
        }
        if let_go && self.departing.is_none() {
            self.departing = Some(Reread::begin(core));
        }
    }

    /// Lets go those who had asked when the relays were read for it.
    fn let_go(&mut self, core: &mut Core, fold: &mut Fold, pen: &mut Pen<'_>) {
        let Some(reread) = self.departing else { return };
        let Some(permit) = reread.permit(core) else { return };
        self.departing = None;
        let mut leavers = self.leavers(core, fold);
        leavers.retain(|member| reread.covers(self.leaves[member].seen));
        for targets in leavers.chunks(MAX_BATCH) {
            let (scope, targets) = (Scope::Community, targets.to_vec());
            let kick = Action::Kick { scope, targets, left: true, reason: None };
            if let Err(refusal) = pen.sign_all(core, fold, vec![kick], Some(&permit)) {
                warn!(%refusal, "cannot let go those who have asked to leave");
            }
            self.departures.published(core.io.now);
        }
    }

    /// Those who need no approval, as many as their invites have uses left, the first to ask first. Each comes with the time
    /// since which it could have been admitted.
    fn joiners(&self, core: &Core, fold: &Fold) -> BTreeMap<MemberKey, Duration> {
        // One audience serves every request. Its first answer folds the terms again.
        let authority = &fold.authority;
        let audience = authority.epoch(Scope::Community).and_then(|id| authority.audience(id));
        let needs_new_epoch = |member| {
            rules::round(authority, member) > 0
                && audience.as_ref().is_some_and(|audience| audience.left_out_by_removal(member))
        };
        let admissible_at = |member: MemberKey, join: &Join| match needs_new_epoch(member) {
            true if rules::last_removal_is_a_ban(&fold.authority, member) => {
                join.seen.max(self.invited_wait_until)
            }
            true => join.seen.max(self.returners_wait_until),
            false if rules::withholds_history(authority, Some(join.invite)) => {
                join.seen.max(self.invited_wait_until)
            }
            false => join.seen,
        };
        // Whoever needs a new epoch would otherwise be let in and miss all that is said until then.
        let may_rotate = rules::may(authority, core.key(), Permissions::ROTATE);
        let mut free: Vec<_> = self
            .joins
            .iter()
            .filter(|(member, join)| {
                judge(core, fold, **member, join) == Some(Joining::AwaitingSteward)
            })
            .filter(|(member, join)| admissible_at(**member, join) <= core.io.now)
            .filter(|(member, join)| {
                may_rotate
                    || !needs_new_epoch(**member)
                        && !rules::withholds_history(authority, Some(join.invite))
            })
            .filter(|(_, join)| self.has_read_backlog || join.at >= oldest_request(core))
            .filter(|(_, join)| !self.limits.is_resting(core, join.invite))
            .collect();
        free.sort_by_cached_key(|(member, join)| {
            (!self.limits.is_claimed(fold, join.invite, member), join.seen)
        });
        let mut uses: BTreeMap<InviteId, u64> = BTreeMap::new();
        free.retain(|&(&member, join)| {
            let Some(left) = uses_left(fold, member, join) else { return true };
            let taken = uses.entry(join.invite).or_default();
            *taken = taken.saturating_add(1);
            *taken <= left
        });
        free.into_iter().map(|(&member, join)| (member, admissible_at(member, join))).collect()
    }

    /// Staff who leave are let go by a senior.
    fn leavers(&self, core: &Core, fold: &Fold) -> Vec<MemberKey> {
        let (authority, rank) = (&fold.authority, fold.authority.rank(core.key()));
        let due = self.leaves.iter().filter(|(member, leave)| {
            (self.has_read_backlog || leave.at >= oldest_request(core))
                && authority.is_member(Scope::Community, **member)
                && leave.round == rules::round(authority, **member)
                && authority.rank(**member) < rank
        });
        due.map(|(member, _)| *member).collect()
    }
}
