//! What the fold says of member roles: who holds them, which channels they open, where they may post and who may mention them.

use std::cmp::Reverse;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Field, Permissions, Rank, Value};
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, RoleId, Scope};
use folkmoot_protocol::limits::MAX_POSTERS;
use folkmoot_protocol::message::Message;
use folkmoot_protocol::roles::Crowd;

use super::rules;
use crate::View;
use crate::limits::{
    CLOCK_SPREAD_MS, CLOCK_TOLERANCE_MS, LISTED_MEMBER_ROLES, RENEWED_RESTRICTIONS,
};

/// A role that confers no rank and no permission. A member may hold many.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MemberRole {
    pub id: RoleId,
    pub name: String,
    pub colour: Option<u32>,
    /// Any member may pick it.
    pub open: bool,
    /// Any member may mention it. Otherwise only those who may moderate can.
    pub mentionable: bool,
    /// The least rank that may change, give or take it.
    pub managers: Rank,
    pub holders: usize,
}

pub fn exists(authority: &Authority, role: RoleId) -> bool {
    role.is_for_members()
        && authority.edition(Field::RoleName(role)).is_some()
        && !rules::flag(authority, Field::RoleDeleted(role))
}

/// The member roles that exist, in the order of their ids.
pub fn all(authority: &Authority) -> impl Iterator<Item = RoleId> {
    let [first, last] = [0, u8::MAX].map(|byte| Field::RoleName(RoleId([byte; _])));
    authority.editions_in(first..=last).filter_map(|(field, ..)| match field {
        Field::RoleName(id) if exists(authority, id) => Some(id),
        _ => None,
    })
}

pub fn holds(authority: &Authority, key: MemberKey, role: RoleId) -> bool {
    authority.is_member(role.scope(), key) && exists(authority, role)
}

/// Whether a request can be about it. See [`Scope::in_picks`].
pub fn is_askable(authority: &Authority, role: RoleId) -> bool {
    let channel = ChannelId(role.0);
    exists(authority, role)
        || channel.is_private()
            && channel.role().is_none()
            && rules::channel_exists(authority, channel)
}

/// Whether `key` has what a request is about.
pub fn is_listed(authority: &Authority, key: MemberKey, role: RoleId) -> bool {
    authority.is_member(role.scope(), key) && is_askable(authority, role)
}

/// What it takes to change the roster that a request is about.
pub fn to_change(role: RoleId) -> Permissions {
    if role.is_for_members() { Permissions::GIVE_ROLES } else { Permissions::CHANNELS }
}

/// In the order of their ids.
pub fn held_by(authority: &Authority, key: MemberKey) -> impl Iterator<Item = RoleId> {
    authority.scopes_of(key).filter_map(Scope::role).filter(|&role| exists(authority, role))
}

pub fn is_open(authority: &Authority, role: RoleId) -> bool {
    rules::flag(authority, Field::RoleOpen(role)) && exists(authority, role)
}

/// The earliest date of a pick that staff have not overruled. Taking a role from someone who has never had it leaves their round as it is.
pub fn pickable_since(authority: &Authority, role: RoleId, key: MemberKey) -> u64 {
    let scopes = [role.scope(), Scope::Community].into_iter();
    let taken = scopes.filter_map(|scope| authority.last_put_out(scope, key)).max();
    let taken = taken.filter(|_| rules::round_in(authority, role.scope(), key) == 0);
    taken.map_or(0, |at| at.saturating_add(1))
}

/// The date of the pick of `member`'s that an admission to a role answers, if it says. A gift is later than any.
pub fn picked_at(admission: &ControlEvent, member: MemberKey) -> Option<u64> {
    let Action::Admit { members, .. } = admission.action() else { return None };
    members.iter().find(|it| it.member == member)?.picked_at()
}

/// Whether a request to have a role, or to be rid of it, can be met and is no replay: one from before a removal, or one to
/// be rid of a role that was given since, other than for an earlier pick.
pub fn is_pick_current(
    authority: &Authority,
    (role, member): (RoleId, MemberKey),
    round: u32,
    at: u64,
    on: bool,
) -> bool {
    let was_given_before = || {
        let admissions = authority.admissions(role.scope(), member);
        let mut since = admissions.iter().rev().take_while(|it| it.at() > at);
        !admissions.is_empty()
            && since.all(|it| picked_at(it, member).is_some_and(|picked| picked < at))
    };
    authority.is_member(Scope::Community, member)
        && round == rules::round_in(authority, role.scope(), member)
        && match (on, is_listed(authority, member, role)) {
            (true, false) => {
                is_open(authority, role) && at >= pickable_since(authority, role, member)
            }
            (false, true) => was_given_before(),
            _ => true,
        }
}

pub fn is_mentionable(authority: &Authority, crowd: Crowd) -> bool {
    matches!(crowd, Crowd::Holders(role) if rules::flag(authority, Field::RoleMentionable(role)))
}

/// The Unix second since which anyone may mention `crowd`, if they may now.
pub fn mentionable_since(authority: &Authority, crowd: Crowd) -> Option<u64> {
    let Crowd::Holders(role) = crowd else { return None };
    let field = Field::RoleMentionable(role);
    let current = authority.edition(field).filter(|(value, _)| **value == Value::Flag(true))?;
    // By offset, since the order of placing differs between clients.
    let cleared = authority.edits(field, None).filter(|(value, _)| **value != Value::Flag(true));
    let cleared = cleared.filter_map(|(_, edit)| authority.offset(edit)).max();
    let renewed =
        authority.edits(field, None).filter(|&(_, edit)| authority.offset(edit) > cleared);
    let since =
        renewed.chain([current]).filter_map(|(_, edit)| Some(authority.event(edit)?.at())).min()?;
    Some(since.saturating_sub(CLOCK_TOLERANCE_MS / 1000))
}

pub fn may_mention(authority: &Authority, author: MemberKey, crowd: Crowd) -> bool {
    is_mentionable(authority, crowd) || rules::may(authority, author, Permissions::MODERATE)
}

/// The Unix second since which `key` has been one of `crowd`, if it is now.
pub fn among_since(authority: &Authority, key: MemberKey, crowd: Crowd) -> Option<u64> {
    let scope = match crowd {
        Crowd::Everyone => Scope::Community,
        Crowd::Holders(role) => exists(authority, role).then(|| role.scope())?,
    };
    let removals = authority.is_member(scope, key).then(|| authority.removals(scope, key))?;
    let mut admissions = authority.admissions(scope, key).into_iter();
    let is_after_all =
        |id| removals.iter().all(|removal| authority.in_past(removal.event.id(), id));
    let since = admissions.find(|each| is_after_all(each.id())).map_or(0, |each| each.at());
    Some(since.saturating_sub(CLOCK_TOLERANCE_MS / 1000))
}

/// Whether a mention of `crowd` that `author` was allowed at this Unix second is one of `key`.
pub fn reaches(
    authority: &Authority,
    author: MemberKey,
    crowd: Crowd,
    second: u64,
    key: MemberKey,
) -> bool {
    author != key && among_since(authority, key, crowd).is_some_and(|since| since <= second)
}

/// See [`crate::Arrival::mentions_our_crowd`].
pub fn mentions_crowd_of(authority: &Authority, message: &Message, key: MemberKey) -> bool {
    let (author, second) = (message.content.author, message.sent_ms / 1000);
    // A call that counts shows that the message was written in a term, though that may be over by now.
    let was_called = || {
        let call = authority.edition(Field::Call(message.content.channel, message.id));
        call.and_then(|(_, edit)| authority.event(edit)).is_some_and(|call| {
            call.signer() == author && second <= call.at().saturating_add(CLOCK_SPREAD_MS / 1000)
        })
    };
    Crowd::among(message.content.body.mentions()).any(|crowd| {
        reaches(authority, author, crowd, second, key)
            && (mentionable_since(authority, crowd).is_some_and(|since| since <= second)
                || rules::may(authority, author, Permissions::MODERATE)
                || was_called())
    })
}

/// The channels of a scope other than the community, less any whose making is void.
pub fn channels_of(authority: &Authority, scope: Scope) -> Vec<ChannelId> {
    match (scope, scope.role()) {
        (_, Some(role)) => {
            let [first, last] = role.channel_bounds().map(Field::ChannelName);
            authority
                .editions_in(first..=last)
                .filter_map(|(field, ..)| rules::named_channel(field))
                .collect()
        }
        (Scope::Channel(channel), None) => vec![channel],
        (Scope::Community, None) => Vec::new(),
    }
}

/// A role has no keys until it has a channel, so most cost nothing at a ban. A channel's name is sealed under those keys, so
/// its position is set first.
pub fn has_keys(authority: &Authority, scope: Scope) -> bool {
    let has_any = |role: RoleId, field: fn(ChannelId) -> Field| {
        let [first, last] = role.channel_bounds().map(field);
        authority.editions_in(first..=last).next().is_some()
    };
    scope.role().is_none_or(|role| {
        authority.epoch(scope).is_some()
            || has_any(role, Field::ChannelPosition)
            || has_any(role, Field::ChannelName)
    })
}

/// A list that breaks the limits names no role.
pub fn parse_posters(text: &str) -> Option<Vec<RoleId>> {
    let role = |line: &str| line.parse().ok().filter(|role: &RoleId| role.is_for_members());
    let roles: Vec<_> =
        text.split_terminator('\n').take(MAX_POSTERS + 1).map(role).collect::<Option<_>>()?;
    (roles.len() <= MAX_POSTERS).then_some(roles)
}

fn posters_in(value: &Value) -> Vec<RoleId> {
    match value {
        Value::Plain(text) => parse_posters(text).unwrap_or_default(),
        _ => Vec::new(),
    }
}

/// The roles whose holders may post in a channel though it is announcement-only.
pub fn posters(authority: &Authority, channel: ChannelId) -> Vec<RoleId> {
    let listed =
        authority.edition(Field::ChannelPosters(channel)).map(|(value, _)| posters_in(value));
    listed.into_iter().flatten().filter(|&role| exists(authority, role)).collect()
}

pub fn is_poster(authority: &Authority, author: MemberKey, channel: ChannelId) -> bool {
    posters(authority, channel).into_iter().any(|role| authority.is_member(role.scope(), author))
}

/// Whether a message may be from a time when a role let its author post. `may_precede` says whether it may be older than an event.
pub fn may_have_been_poster(
    authority: &Authority,
    author: MemberKey,
    channel: ChannelId,
    may_precede: impl Fn(EventId) -> bool,
) -> bool {
    let edits = authority.edits(Field::ChannelPosters(channel), None).take(RENEWED_RESTRICTIONS);
    let lists = Vec::from_iter(edits.map(|(value, edit)| (posters_in(value), edit)));
    let was_listed = |role, by: EventId| {
        let mut dropping = lists.iter().filter(|(roles, _)| !roles.contains(&role));
        dropping.all(|&(_, edit)| authority.in_past(edit, by) || may_precede(edit))
    };
    let was_held = |role: RoleId| {
        let deletion = authority
            .edition(Field::RoleDeleted(role))
            .filter(|(value, _)| **value == Value::Flag(true));
        let removals = authority.removals(role.scope(), author);
        let outlasted = |admission| {
            let mut removals = removals.iter().map(|removal| removal.event.id());
            removals.all(|removal| authority.in_past(removal, admission) || may_precede(removal))
        };
        deletion.is_none_or(|(_, edit)| may_precede(edit))
            && authority.admissions(role.scope(), author).iter().any(|each| outlasted(each.id()))
    };
    lists
        .iter()
        .any(|(roles, edit)| roles.iter().any(|&role| was_listed(role, *edit) && was_held(role)))
}

impl View {
    /// By name. If hostile staff have made too many, the oldest of those with the most senior managers.
    pub fn member_roles(&self) -> Vec<MemberRole> {
        let authority = self.authority();
        let mut ids = Vec::from_iter(all(authority));
        if ids.len() > LISTED_MEMBER_ROLES {
            let made = |id| authority.offset(authority.first_edit(Field::RoleName(id))?.id());
            ids.sort_by_cached_key(|&id| (Reverse(id.scope().managers()), made(id)));
            ids.truncate(LISTED_MEMBER_ROLES);
        }
        let mut roles = Vec::from_iter(ids.into_iter().filter_map(|id| self.member_role(id)));
        roles.sort_by_cached_key(|role| (role.name.to_lowercase(), role.id));
        roles
    }

    pub fn member_role(&self, id: RoleId) -> Option<MemberRole> {
        let authority = self.authority();
        exists(authority, id).then(|| MemberRole {
            id,
            name: self.words(Field::RoleName(id)),
            colour: self.colour(id),
            open: is_open(authority, id),
            mentionable: is_mentionable(authority, Crowd::Holders(id)),
            managers: id.scope().managers(),
            holders: authority.member_count(id.scope()),
        })
    }

    /// The member roles that an account holds, in the order of their ids.
    pub fn roles_of(&self, key: MemberKey) -> Vec<RoleId> {
        held_by(self.authority(), key).collect()
    }

    /// Those who have a sitting term in one of the community's own staff roles, seniors first.
    pub fn holders_of_staff_role(&self, role: RoleId) -> Vec<MemberKey> {
        let holds = |&key: &MemberKey| match &self.authority().terms(key)[..] {
            [] => false,
            [highest, others @ ..] => {
                highest.role == Some(role)
                    || others.iter().any(|term| term.role == Some(role) && !highest.covers(term))
            }
        };
        self.authority().staff().into_iter().map(|(key, _)| key).filter(holds).collect()
    }

    pub fn holds(&self, key: MemberKey, role: RoleId) -> bool {
        holds(self.authority(), key, role)
    }

    /// The same, also of a private channel. See [`Scope::in_picks`].
    pub fn is_listed(&self, key: MemberKey, role: RoleId) -> bool {
        is_listed(self.authority(), key, role)
    }

    pub fn may_mention(&self, author: MemberKey, crowd: Crowd) -> bool {
        may_mention(self.authority(), author, crowd)
    }

    /// Whether one of this member's terms has all of `needed`, and the rank that `scope` takes.
    pub fn may_in(&self, scope: Scope, needed: Permissions) -> bool {
        rules::may_in(self.authority(), self.me(), scope, needed)
    }

    /// Whether this member may take a role from `holder`.
    pub fn may_take(&self, role: RoleId, holder: MemberKey) -> bool {
        may_take(self.authority(), self.me(), role, holder)
    }
}

/// The roles of `holder` that nobody can pick, as far as `by` may take them. Deleted ones count, since they come back with their holders.
pub fn closed_roles_to_take(
    authority: &Authority,
    by: MemberKey,
    holder: MemberKey,
) -> impl Iterator<Item = RoleId> {
    authority.scopes_of(holder).filter_map(Scope::role).filter(move |&role| {
        !rules::flag(authority, Field::RoleOpen(role)) && may_take(authority, by, role, holder)
    })
}

/// A rank shields its holder from losing a role to an equal, as it does from any kick.
pub fn may_take(authority: &Authority, by: MemberKey, role: RoleId, holder: MemberKey) -> bool {
    let above =
        if by == holder { Rank::MEMBER } else { Rank(authority.rank(holder).0.saturating_add(1)) };
    rules::has_term(authority, by, above.max(role.scope().managers()), to_change(role))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use folkmoot_protocol::control::{Action, ControlEvent, Draft, Edit};

    use super::*;
    use crate::testing::founder;

    /// ```text
    ///      ┌─ on ──┐
    /// log ─┤       ├─ on again
    ///      └─ off ─┘
    /// ```
    #[test]
    fn the_order_of_arrival_does_not_decide_since_when_a_role_is_mentionable() {
        let mut client = founder();
        let role = RoleId::for_members(Rank::OWNER, &mut client.core.io.rng);
        let log = &*client.fold.authority;
        let set = |on, at, mut parents: Vec<EventId>| {
            parents.sort();
            let edits = vec![Edit { field: Field::RoleMentionable(role), value: Value::Flag(on) }];
            let (community, action) = (Some(log.community()), Action::Edit { edits });
            let draft = Draft { community, under: None, parents, at, action };
            Arc::new(draft.sign(&client.core.me).unwrap())
        };
        let [on, off] = [true, false].map(|on| set(on, 1_800_000_100, log.heads().collect()));
        let again = set(true, 1_800_000_200, vec![on.id(), off.id()]);
        let since = |order: [&Arc<ControlEvent>; 3]| {
            let mut authority = Authority::clone(log);
            order.into_iter().for_each(|event| _ = authority.insert(event.clone()).unwrap());
            mentionable_since(&authority, Crowd::Holders(role)).unwrap()
        };
        assert_eq!(since([&on, &off, &again]), since([&off, &on, &again]));
    }

    /// Messages are judged by the newest few edits of a list of posters, a lockdown or a timeout.
    #[test]
    fn the_order_of_arrival_does_not_decide_which_lists_of_posters_are_the_newest() {
        let client = founder();
        let log = &*client.fold.authority;
        let field = Field::ChannelPosters(client.view().channels()[0].id);
        let rivals = Vec::from_iter((0..=RENEWED_RESTRICTIONS as u64).map(|number| {
            let action =
                Action::Edit { edits: vec![Edit { field, value: Value::Plain(String::new()) }] };
            let (community, parents) = (Some(log.community()), log.heads().collect());
            let draft =
                Draft { community, under: None, parents, at: 1_800_000_000 + number, action };
            Arc::new(draft.sign(&client.core.me).unwrap())
        }));
        let newest = |order: Vec<&Arc<ControlEvent>>| {
            let mut authority = Authority::clone(log);
            order.into_iter().for_each(|event| _ = authority.insert(event.clone()).unwrap());
            Vec::from_iter(authority.edits(field, None).take(RENEWED_RESTRICTIONS).map(|it| it.1))
        };
        assert_eq!(newest(rivals.iter().collect()).len(), RENEWED_RESTRICTIONS);
        assert_eq!(newest(rivals.iter().collect()), newest(rivals.iter().rev().collect()));
    }
}
