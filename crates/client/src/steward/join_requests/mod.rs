//! Requests to join and to leave, answered in batches and each only once.

mod admitting;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Field, Permissions};
use folkmoot_protocol::ids::{IdentityTag, InviteId, MemberKey, PublicKey, Scope};
use folkmoot_protocol::request::{Ask, Request, RequestKey};

use super::invite_limits::{InviteLimits, Places, Reservation};
use crate::core::Core;
use crate::io::Recent;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::{invites, rules};
use crate::net::batching::Batches;
use crate::signing::Reread;
use crate::{Applicant, Joining, Refusal};

#[derive(Debug)]
struct Join {
    invite: InviteId,
    identity: PublicKey,
    /// What admissions may call that identity, under one request key or another.
    tags: Vec<IdentityTag>,
    name: String,
    /// As it came, to be stored.
    ask: Ask,
    round: u32,
    at: u64,
    seen: Duration,
    /// We received it during a lockdown, so it needs approval whatever date it claims.
    in_lockdown: bool,
    /// It did not pile up while we were away.
    is_fresh: bool,
    /// See [`Ask::Approve`].
    approved_by: Option<MemberKey>,
}

#[derive(Debug)]
struct Leave {
    round: u32,
    at: u64,
    seen: Duration,
}

impl Leave {
    fn is_open(&self, fold: &Fold, member: MemberKey) -> bool {
        fold.authority.is_member(Scope::Community, member)
            && self.round >= rules::round(&fold.authority, member)
    }
}

/// A request's date and hash.
type Stamp = (u64, [u8; 8]);

#[derive(Debug, Default)]
pub struct JoinRequests {
    joins: BTreeMap<MemberKey, Join>,
    /// The names that the latest requests gave, also of those that have been answered.
    names: Option<Recent<(String, MemberKey), ()>>,
    /// How many of the waiting requests name each invite, at most.
    by_invite: BTreeMap<InviteId, usize>,
    leaves: BTreeMap<MemberKey, Leave>,
    /// The round and the date up to which each account has taken its requests back. They may still come, in any order.
    retracted: Option<Recent<MemberKey, (u32, u64)>>,
    /// The date of each member's last request of another kind, so that a replay is not answered again.
    last_asked: Option<Recent<(MemberKey, bool), Stamp>>,
    pub limits: InviteLimits,
    /// The places that we have claimed for those who need no approval, and for those whom the member is approving.
    batch: Option<Reservation>,
    approval: Option<Reservation>,
    admissions: Batches,
    departures: Batches,
    /// Begun when the next departures fell due. Anyone may have been made staff since the last answers.
    departing: Option<Reread>,
    /// Until when those who would need a new epoch are not let back in.
    returners_wait_until: Duration,
    /// The same for those whom staff have asked in: by lifting a ban, or by an invite without history.
    invited_wait_until: Duration,
    /// When to look through the requests again.
    due: Option<Duration>,
    /// But not before this, since every request and every control event asks for a look at all of them.
    rest_until: Duration,
    /// Until then, nobody is let in or let go whose request is older than the stream, since its retraction may be too.
    pub has_read_backlog: bool,
    pub version: u64,
    /// How many have been let in without approval as soon as they asked, until the guard takes the count.
    pub fresh_joins: u64,
}

impl JoinRequests {
    pub fn receive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        request: Request,
        live: bool,
    ) {
        self.receive_as_of(core, fold, keys, request, live, core.io.now);
    }

    /// Our turn to answer it counts from when it was `seen`.
    pub fn receive_as_of(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        Request { member, round, at, ask }: Request,
        live: bool,
        seen: Duration,
    ) {
        if self.is_retracted(member, round, at) {
            return;
        }
        match &ask {
            Ask::Join { invite, identity, name } => {
                let (invite, identity, name) =
                    (InviteId::of(invite.key), identity.key, name.clone());
                let names = self.names.get_or_insert_with(|| Recent::new(KEPT_REQUESTS));
                names.insert((name.clone(), member), ());
                let repeated = self.joins.get(&member).filter(|known| known.at == at);
                // An honest applicant asked before the invite expired or was revoked, so is known by now or is in the backlog.
                let late_by = core.io.unix_s().saturating_sub(LATE_REQUESTS.as_secs());
                if live
                    && repeated.is_none()
                    && (invites::has_expired(&fold.authority, invite, late_by)
                        || invites::is_revoked(&fold.authority, invite))
                {
                    return;
                }
                let in_lockdown = repeated.is_some_and(|known| known.in_lockdown)
                    || fold.is_settled() && rules::number(&fold.authority, Field::Lockdown) > 0;
                let tags = tags(fold, identity, keys.keyring.request_keys());
                let known =
                    self.joins.get(&member).filter(|it| (it.round, it.invite) == (round, invite));
                let approved_by = known.and_then(|known| known.approved_by);
                let is_recent = at.saturating_add(JOIN_BURST.as_secs()) >= core.io.unix_s();
                let is_fresh = known.map_or(live || is_recent, |known| known.is_fresh);
                let join = Join {
                    is_fresh,
                    invite,
                    identity,
                    tags,
                    name,
                    ask,
                    round,
                    at,
                    seen,
                    in_lockdown,
                    approved_by,
                };
                // Of two made in one second, one that can never be granted gives way.
                let replayed = self.joins.get(&member).is_some_and(|known| {
                    (known.round, known.at, judge(core, fold, member, known).is_some())
                        > (round, at, false)
                });
                // No invite takes more room than it leaves for the others. Those who find none ask again.
                let taken = self.by_invite.get(&invite).copied().unwrap_or(0);
                let room = self.joins.len() + taken < KEPT_REQUESTS;
                if !replayed
                    && room
                    && (!fold.is_settled() || judge(core, fold, member, &join).is_some())
                {
                    let seen = self
                        .joins
                        .get(&member)
                        .filter(|known| known.round == round)
                        .map_or(seen, |known| known.seen);
                    let known = self.joins.insert(member, Join { seen, ..join });
                    if known.is_none_or(|known| known.invite != invite) {
                        self.by_invite.insert(invite, taken + 1);
                    }
                    self.version = self.version.saturating_add(1);
                }
            }
            _ if self.leaves.len() < KEPT_REQUESTS
                && (!fold.is_settled() || fold.authority.is_member(Scope::Community, member)) =>
            {
                let leave = self.leaves.entry(member).or_insert(Leave { round, at, seen });
                (leave.round, leave.at) = (leave.round, leave.at).max((round, at));
            }
            _ => {}
        }
        self.due = Some(seen);
    }

    pub fn unanswered(&self, core: &Core, fold: &Fold) -> Vec<Request> {
        let joins =
            self.joins.iter().filter(|(member, join)| judge(core, fold, **member, join).is_some());
        let leaves = self.leaves.iter().filter(|(member, leave)| leave.is_open(fold, **member));
        let joins = joins.map(|(&member, it)| (member, it.round, it.at, it.ask.clone()));
        let leaves = leaves.map(|(&member, it)| (member, it.round, it.at, Ask::Leave));
        joins
            .chain(leaves)
            .map(|(member, round, at, ask)| Request { member, round, at, ask })
            .collect()
    }

    pub fn learn_keys(&mut self, fold: &Fold, keys: &[RequestKey]) {
        for join in self.joins.values_mut() {
            join.tags.extend(tags(fold, join.identity, keys.iter()));
        }
        self.version = self.version.saturating_add(1);
    }

    fn is_retracted(&self, member: MemberKey, round: u32, at: u64) -> bool {
        let until = self.retracted.as_ref().and_then(|retracted| retracted.get(&member));
        until.is_some_and(|&until| (round, at) <= until)
    }

    pub fn retractions(&self) -> Vec<super::backlog::Retraction> {
        let Some(all) = &self.retracted else { return Vec::new() };
        all.keys().filter_map(|member| Some((*member, *all.get(member)?))).collect()
    }

    /// Returns whether that has ended a request.
    pub fn retract(&mut self, Request { member, round, at, .. }: Request) -> bool {
        if self.is_retracted(member, round, at) {
            return false;
        }
        self.retracted
            .get_or_insert_with(|| Recent::new(KEPT_REQUESTS))
            .insert(member, (round, at));
        let theirs = member..=member;
        let ended = self
            .joins
            .extract_if(theirs.clone(), |_, join| (join.round, join.at) <= (round, at))
            .count()
            + self
                .leaves
                .extract_if(theirs, |_, leave| (leave.round, leave.at) <= (round, at))
                .count();
        self.version = self.version.saturating_add(ended as u64);
        ended > 0
    }

    /// Whether a request for keys or for help is from a member, is recent, and has not been seen before.
    pub fn is_new(&mut self, core: &Core, fold: &Fold, request: &Request) -> bool {
        let last_asked = self.last_asked.get_or_insert_with(|| Recent::new(KEPT_REQUESTS));
        let asker = (request.member, matches!(request.ask, Ask::Keys { .. }));
        let this = (
            request.at,
            folkmoot_protocol::crypto::hash("folkmoot/1/asked", &[&request.to_bytes()]),
        );
        let new = last_asked.get(&asker).is_none_or(|last| last.0 <= this.0 && *last != this)
            && request.at.saturating_add(STALE_S * 5) >= core.io.unix_s()
            && fold.authority.is_member(Scope::Community, request.member);
        if new {
            last_asked.insert(asker, this);
        }
        new
    }

    fn keep_joins(&mut self, keep: impl Fn(MemberKey, &Join) -> bool) {
        self.joins.retain(|&member, join| keep(member, join));
        self.by_invite.clear();
        self.joins.values().for_each(|join| *self.by_invite.entry(join.invite).or_default() += 1);
    }

    /// Someone is back who was left out of the current epoch, so a rotation follows. Any more who want to come back share
    /// the next one, or a few accounts could force rotations without end by leaving and returning.
    pub fn note_return(&mut self, now: Duration) {
        if self.returners_wait_until <= now {
            self.returners_wait_until = now + ROTATION_BATCH;
        }
        if self.invited_wait_until <= now {
            self.invited_wait_until = now + INVITED_BATCH;
        }
    }

    /// Has `members` admitted as if they needed no approval, unless they have asked since the Unix second `at`.
    pub fn note_approval(&mut self, core: &Core, by: MemberKey, at: u64, members: &[MemberKey]) {
        for member in members {
            let join = self
                .joins
                .get_mut(member)
                .filter(|join| join.at <= at.saturating_add(RESUME_SLACK_S));
            join.into_iter().for_each(|join| join.approved_by = Some(by));
        }
        (self.due, self.version) = (Some(core.io.now), self.version.saturating_add(1));
    }

    pub fn is_leaving(&self, member: MemberKey) -> bool {
        self.leaves.contains_key(&member)
    }

    pub fn can_approve(&self, core: &Core, fold: &Fold, member: MemberKey) -> bool {
        self.joins.get(&member).and_then(|join| judge(core, fold, member, join)).is_some()
    }

    /// Whether any of these applicants could read nothing until a rotation had followed their admission.
    pub fn would_any_need_an_epoch(&self, fold: &Fold, members: &[MemberKey]) -> bool {
        let (authority, epoch) = (&fold.authority, fold.authority.epoch(Scope::Community));
        members.iter().any(|member| {
            rules::withholds_history(authority, self.joins.get(member).map(|join| join.invite))
                || rules::round(authority, *member) > 0
                    && epoch.is_some_and(|epoch| authority.left_out_by_removal(epoch, *member))
        })
    }

    /// Fails if admitting all of `members` would take an invite past its limit. Staff must then choose among them.
    pub fn check_room(&self, fold: &Fold, members: &BTreeSet<MemberKey>) -> Result<(), Refusal> {
        let mut wanted: BTreeMap<(InviteId, u64), usize> = BTreeMap::new();
        for (&member, join) in members.iter().filter_map(|key| self.joins.get_key_value(key)) {
            if let Some(left) = uses_left(fold, member, join) {
                *wanted.entry((join.invite, left)).or_default() += 1;
            }
        }
        match wanted.into_iter().find(|&((_, left), applicants)| applicants as u64 > left) {
            Some(((invite, left), applicants)) => {
                Err(Refusal::TooFewUses { invite, left, applicants: applicants as u64 })
            }
            None => Ok(()),
        }
    }

    /// The date of a member's request to join, or 0.
    pub fn asked_at(&self, member: MemberKey) -> u64 {
        self.joins.get(&member).map_or(0, |join| join.at)
    }

    pub fn names(&self) -> Vec<(String, MemberKey)> {
        self.names.iter().flat_map(Recent::keys).cloned().collect()
    }

    pub fn applicants(&self, core: &Core, fold: &Fold) -> Vec<Applicant> {
        let waiting = self.joins.iter().filter(|(member, join)| {
            judge(core, fold, **member, join) == Some(Joining::AwaitingApproval)
        });
        let applicant = |(&member, join): (&MemberKey, &Join)| Applicant {
            member,
            name: join.name.clone(),
            invite: join.invite,
            asked_at: join.at,
            invite_expired: invites::has_expired(&fold.authority, join.invite, core.io.unix_s()),
            invite_revoked: invites::is_revoked(&fold.authority, join.invite),
            was_kicked: accounts(fold, member, join)
                .any(|account| rules::was_kicked(&fold.authority, account)),
            invite_predates_ban: invites::is_held_by_the_banned(&fold.authority, join.invite),
            uses_left: uses_left(fold, member, join),
        };
        let mut applicants: Vec<_> = waiting.map(applicant).collect();
        applicants.sort_by_key(|applicant| applicant.asked_at);
        applicants
    }

    /// Those of `members` who would add to the uses of an invite with a limit.
    fn places_for(&self, fold: &Fold, members: &BTreeSet<MemberKey>) -> Places {
        let mut joins =
            Vec::from_iter(members.iter().filter_map(|it| self.joins.get_key_value(it)));
        joins.sort_by_key(|(_, join)| join.seen);
        let mut places = Places::new();
        for (&member, join) in joins {
            if invites::uses_left(&fold.authority, join.invite).is_some()
                && !invites::has_admitted(&fold.authority, join.invite, member)
            {
                places.entry(join.invite).or_default().push(member);
            }
        }
        places
    }

    pub fn is_busy(&self) -> bool {
        self.batch.is_some() || self.approval.as_ref().is_some_and(|ours| !ours.is_read())
    }

    pub fn drive_claims(&mut self, core: &mut Core, fold: &Fold) {
        if self.batch.is_some() {
            core.net.attend(&core.io);
        }
        self.limits.drive(core, fold, &mut self.batch);
        self.limits.drive(core, fold, &mut self.approval);
    }

    pub fn abandon(&mut self, core: &mut Core, fold: &Fold) {
        self.abandon_approval(core, fold);
        if let Some(batch) = self.batch.take() {
            self.limits.settle(core, fold, batch, &BTreeSet::new());
        }
    }

    pub fn abandon_approval(&mut self, core: &mut Core, fold: &Fold) {
        if let Some(approval) = self.approval.take() {
            self.limits.settle(core, fold, approval, &BTreeSet::new());
        }
    }
}

/// The applicant's account, and any others of the same identity.
fn accounts(fold: &Fold, member: MemberKey, join: &Join) -> impl Iterator<Item = MemberKey> {
    join.tags.iter().flat_map(|&tag| fold.authority.accounts_of(tag)).chain([member])
}

/// An identity's tags under `keys`. Once the log is read, one that it lacks can turn up only under the current key.
fn tags<'a>(
    fold: &Fold,
    identity: PublicKey,
    keys: impl Iterator<Item = &'a RequestKey>,
) -> Vec<IdentityTag> {
    let current = fold.authority.request_key();
    let tags = keys.map(|key| (key.identity_tag(identity), Some(key.public()) == current));
    let may_be_used = |&(tag, is_current): &(IdentityTag, bool)| {
        is_current || !fold.is_settled() || !fold.authority.accounts_of(tag).is_empty()
    };
    tags.filter(may_be_used).map(|(tag, _)| tag).collect()
}

/// What is left of the uses of the applicant's invite, if it has a limit and they would take one.
fn uses_left(fold: &Fold, member: MemberKey, join: &Join) -> Option<u64> {
    invites::uses_left(&fold.authority, join.invite)
        .filter(|_| invites::takes_a_use(&fold.authority, member, join.invite))
}

/// What a request to join is waiting for, or `None` if it will never be granted.
fn judge(core: &Core, fold: &Fold, member: MemberKey, join: &Join) -> Option<Joining> {
    let authority = &fold.authority;
    let answered = authority.is_member(Scope::Community, member)
        || join.round != rules::round(authority, member);
    if answered || accounts(fold, member, join).any(|account| authority.is_banned(account)) {
        return None;
    }
    let is_approved =
        join.approved_by.is_some_and(|by| rules::may(authority, by, Permissions::ADMIT));
    match invites::joining(authority, member, join.invite, join.at, core.io.unix_s()) {
        waiting if is_approved && waiting.is_waiting() => Some(Joining::AwaitingSteward),
        Joining::AwaitingSteward
            if join.in_lockdown
                || accounts(fold, member, join)
                    .any(|account| rules::was_kicked(authority, account)) =>
        {
            Some(Joining::AwaitingApproval)
        }
        waiting => Some(waiting).filter(|waiting| waiting.is_waiting()),
    }
}
