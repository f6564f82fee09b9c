//! Turning a staff command into the actions that carry it out.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::authority::Forbidden;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Admission, Edit, Field, Permissions, Rank, Value};
use folkmoot_protocol::ids::{InviteId, MemberKey, PublicKey, Scope};
use folkmoot_protocol::keys::TextError;
use folkmoot_protocol::limits::{
    MAX_BATCH, MAX_EDITS, MAX_MEMBER_ROLES, MAX_NAME_BYTES, MAX_POSTERS,
};
use folkmoot_protocol::text;

use crate::core::Core;
use crate::keys::Keys;
use crate::keys::request_keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::private_channels::{sealed_in, sealing_epoch, to_rotate};
use crate::log::{format, padding, roles, rules, urls};
use crate::signing::{seal_text, steps};
use crate::{InviteTerms, Refusal, RelayList, Setting, StaffCommand, View};

const BY_ROLE: &str = "that channel is for the holders of a role, so give or take the role instead";

/// Whether the fold, as we have it, lets us do this.
pub fn check(core: &Core, fold: &Fold, keys: &Keys, command: &StaffCommand) -> Result<(), Refusal> {
    check_alone(core, fold, keys, command)?;
    if !steps::bears_on_holders(command) {
        return Ok(());
    }
    for mut step in steps::of(&View::of(core, fold, &keys.keyring), command) {
        // The role is yet to be changed, so a grant is not held to it.
        if let StaffCommand::Grant { role, .. } = &mut step {
            *role = None;
        }
        if let StaffCommand::Grant { to: holder, .. } | StaffCommand::Demote(holder) = step {
            check_alone(core, fold, keys, &step).map_err(|refusal| {
                Refusal::Invalid(format!(
                    "{holder:.8} holds that role, and you may not change what they can do: {refusal}"
                ))
            })?;
        }
    }
    Ok(())
}

/// The same, without the [steps] that it entails.
fn check_alone(
    core: &Core,
    fold: &Fold,
    keys: &Keys,
    command: &StaffCommand,
) -> Result<(), Refusal> {
    let (authority, me) = (&fold.authority, core.key());
    let permitted =
        |needed| rules::may(authority, me, needed).then_some(()).ok_or(Refusal::NotPermitted);
    let above = |target: &MemberKey| {
        (authority.rank(*target) < authority.rank(me))
            .then_some(())
            .ok_or(Refusal::Outranked(*target))
    };
    let invalid = |why: &str| Err(Refusal::Invalid(why.into()));
    let ranking = |least: Rank, needed| match rules::has_term(authority, me, least, needed) {
        true => Ok(()),
        false => {
            permitted(needed).and_then(|()| invalid(&Forbidden::RankTooLow(least).to_string()))
        }
    };
    let pardonable = |target: &MemberKey| {
        let rank = Some(authority.rank(me));
        match authority.unlifted_bans(*target).any(|ban| authority.event_rank(ban.id()) > rank) {
            true => {
                invalid("only someone who ranks as high as whoever banned them can lift that ban")
            }
            false => Ok(()),
        }
    };
    let too_long = |what: &str, text: &str, most: usize| {
        invalid(&format!(
            "the {what} is too long: it has {} bytes, and may have {most}",
            text.len()
        ))
    };
    match command {
        StaffCommand::Kick { targets, .. }
        | StaffCommand::Ban { targets, .. }
        | StaffCommand::Unban(targets)
        | StaffCommand::Restore(targets)
        | StaffCommand::AddToChannel { members: targets, .. }
        | StaffCommand::GiveRole { members: targets, .. }
            if targets.is_empty() =>
        {
            invalid("nobody was named")
        }
        StaffCommand::Kick { reason, .. } | StaffCommand::Ban { reason, .. }
            if reason.len() > TEXT_BYTES =>
        {
            too_long("reason", reason, TEXT_BYTES)
        }
        StaffCommand::Grant { rank: Rank::MEMBER, .. } => {
            invalid("a role's rank must be at least 1")
        }
        StaffCommand::Grant { to, .. } if !to.is_on_curve() => {
            invalid("that is not a member's key")
        }
        StaffCommand::Grant { to, .. }
            if authority.founder() == Some(*to) && authority.owner() != Some(*to) =>
        {
            invalid(
                "the founder's key can be given no role. They can hold one under a new identity",
            )
        }
        StaffCommand::Grant { to, rank, permissions, role } => {
            let grant = Action::Grant {
                to: *to,
                rank: *rank,
                permissions: *permissions,
                role: *role,
                request_key: [].into(),
            };
            authority.term_for(me, &grant).map_err(|_| Refusal::NotPermitted)?;
            above(to).and_then(|()| pardonable(to))?;
            // The target of a lowering must not escape it by changing the role.
            if let Some(id) = role.filter(|_| !only_takes_away(fold, command)) {
                match View::of(core, fold, &keys.keyring)
                    .roles()
                    .into_iter()
                    .find(|role| role.id == id)
                {
                    None => invalid("that role has been deleted")?,
                    Some(role) if role.rank < *rank || !role.permissions.contains(*permissions) => {
                        invalid("that role has since lost rank or permissions")?
                    }
                    Some(_) => {}
                }
            }
            if is_replacement(fold, command) { permitted(Permissions::DEMOTE) } else { Ok(()) }
        }
        StaffCommand::Demote(target) | StaffCommand::Dismiss(target)
            if !rules::is_staff(authority, *target) =>
        {
            invalid("that member has no role")
        }
        StaffCommand::Demote(target) | StaffCommand::Dismiss(target) => {
            permitted(Permissions::DEMOTE).and_then(|()| above(target))
        }
        StaffCommand::Kick { scope: Scope::Community, targets, .. } => {
            permitted(Permissions::KICK).and_then(|()| targets.iter().try_for_each(above))
        }
        StaffCommand::Kick { scope: Scope::Channel(channel), .. }
        | StaffCommand::AddToChannel { channel, .. }
        | StaffCommand::Rotate(Scope::Channel(channel))
            if !channel.is_private() =>
        {
            invalid("that channel is not private")
        }
        StaffCommand::AddToChannel { channel, .. } if channel.role().is_some() => invalid(BY_ROLE),
        StaffCommand::Kick { scope: scope @ Scope::Channel(channel), .. }
        | StaffCommand::Rotate(scope @ Scope::Channel(channel))
            if channel.scope() != *scope =>
        {
            invalid(BY_ROLE)
        }
        StaffCommand::Kick { scope, targets, .. } => ranking(
            scope.managers(),
            scope.role().map_or(Permissions::CHANNELS, |_| Permissions::GIVE_ROLES),
        )
        .and_then(|()| targets.iter().filter(|&&target| target != me).try_for_each(above)),
        StaffCommand::Ban { targets, .. } => {
            permitted(Permissions::BAN).and_then(|()| targets.iter().try_for_each(above))
        }
        StaffCommand::Unban(targets)
            if let edits @ [_, ..] = &keeping_purges(core, fold, keys, targets)[..] =>
        {
            check_alone(core, fold, keys, &StaffCommand::Restore(targets.clone()))?;
            check_alone(core, fold, keys, &StaffCommand::Edit(edits.to_vec()))
        }
        StaffCommand::Unban(targets) | StaffCommand::Restore(targets) => {
            permitted(Permissions::UNBAN).or_else(|_| permitted(Permissions::GRANT))?;
            targets.iter().try_for_each(pardonable)
        }
        StaffCommand::Rotate(_) if padding::has_padded_grant(authority, me) => invalid(
            "the appointments behind your role are too long for members to use a key of yours. Ask the owner to appoint you",
        ),
        StaffCommand::Rotate(Scope::Community) => permitted(Permissions::ROTATE),
        StaffCommand::Rotate(scope) if !authority.is_member(*scope, me) => {
            Err(Refusal::NotInChannel)
        }
        StaffCommand::Rotate(scope) => ranking(scope.managers(), to_rotate(*scope)),
        StaffCommand::Resign if authority.terms(me).is_empty() => {
            invalid("you have no role to resign from")
        }
        StaffCommand::Resign => Ok(()),
        StaffCommand::SealedEdit(edits) => {
            let term = authority.term_for(me, &Action::Edit { edits: edits.clone() });
            term.map(drop).map_err(|_| Refusal::NotPermitted)
        }
        StaffCommand::Edit(edits) if edits.is_empty() => invalid("nothing was changed"),
        StaffCommand::Edit(edits) => edits.iter().try_for_each(|(field, setting)| {
            match field.permission() {
                Some(needed) => ranking(field.least_rank(), needed)?,
                None if authority.owner() == Some(me) => {}
                None => return Err(Refusal::NotPermitted),
            }
            match (field, setting) {
                (Field::Extension(..), _)
                    if *field != format::SWITCHED && !format::is_switched(authority) =>
                {
                    Err(Refusal::OldFormat)
                }
                _ if sealed_in(*field, setting)
                    .is_some_and(|scope| !authority.is_member(scope, me)) =>
                {
                    invalid("only someone in a private channel can set its name, topic or category")
                }
                (Field::Timeout(member), _) => above(member),
                _ if let Some(author) = field.removes_posts_of() => above(&author),
                (Field::RoleRank(_), &Setting::Number(rank))
                    if rank >= u64::from(authority.rank(me).0) =>
                {
                    invalid("a role must rank below whoever edits it")
                }
                (Field::RoleName(role), _) | (Field::RoleDeleted(role), Setting::Flag(false))
                    if role.is_for_members()
                        && !roles::exists(authority, *role)
                        && roles::all(authority).count() >= MAX_MEMBER_ROLES =>
                {
                    invalid(&format!(
                        "a community can have at most {MAX_MEMBER_ROLES} member roles"
                    ))
                }
                (Field::RolePermissions(_), &Setting::Number(bits)) => {
                    permitted(Permissions::from_bits_truncate(bits as u32))
                }
                (Field::ChannelPosters(_), Setting::Text(list))
                    if roles::parse_posters(list).is_none() =>
                {
                    invalid(&format!("a channel's posters are up to {MAX_POSTERS} member roles"))
                }
                (Field::Relays, Setting::Text(list)) => Ok(RelayList::parse(list).map(drop)?),
                (Field::FileServers | Field::AppUrl, Setting::Text(text)) => {
                    urls::parse(*field, text).map(drop)
                }
                (Field::OwnerName, Setting::Text(name)) if name.len() > MAX_NAME_BYTES => {
                    too_long("name", name, MAX_NAME_BYTES)
                }
                (_, Setting::Text(text)) if text.len() > TEXT_BYTES => {
                    too_long("text", text, TEXT_BYTES)
                }
                _ => Ok(()),
            }
        }),
        StaffCommand::AddToChannel { members, .. }
            if members.iter().any(|&member| !authority.is_member(Scope::Community, member)) =>
        {
            invalid("only members of the community can be added to a channel")
        }
        StaffCommand::AddToChannel { .. } => permitted(Permissions::CHANNELS),
        StaffCommand::GiveRole { role, .. } if !roles::exists(authority, *role) => {
            invalid("there is no such member role")
        }
        StaffCommand::GiveRole { members, .. }
            if members.iter().any(|&member| !authority.is_member(Scope::Community, member)) =>
        {
            invalid("only members of the community can be given a role")
        }
        StaffCommand::GiveRole { role, .. } => {
            ranking(role.scope().managers(), Permissions::GIVE_ROLES)
        }
        StaffCommand::Invite(_) => permitted(Permissions::INVITES),
        StaffCommand::Approve(_) | StaffCommand::Decline(_) => permitted(Permissions::ADMIT),
        StaffCommand::Revoking { removal, edits } => match **removal {
            StaffCommand::Kick { .. } | StaffCommand::Ban { .. } => {
                check(core, fold, keys, removal)?;
                steps::revocation(authority, me, removal, edits)
                    .map_or(Ok(()), |revocation| check(core, fold, keys, &revocation))
            }
            _ => invalid("only a kick or a ban can revoke invites with it"),
        },
    }
}

/// A grant ends nothing. So it must follow a demotion if it gives less than the holder has, or another role of the same rank,
/// since chance would otherwise decide which of the two is shown.
fn is_replacement(fold: &Fold, command: &StaffCommand) -> bool {
    let &StaffCommand::Grant { to, rank, permissions, role } = command else { return false };
    fold.authority.terms(to).iter().any(|term| {
        term.rank > rank
            || !permissions.contains(term.permissions)
            || term.rank == rank && term.role != role
    })
}

/// Whether the command is a grant that ends its holder's terms, and gives them nothing new.
pub fn only_takes_away(fold: &Fold, command: &StaffCommand) -> bool {
    let &StaffCommand::Grant { to, rank, permissions, .. } = command else { return false };
    let terms = fold.authority.terms(to);
    is_replacement(fold, command)
        && terms.iter().any(|term| term.rank >= rank && term.permissions.contains(permissions))
}

/// Those whose terms the command would end. If there are any, it must be signed only after reading a quorum afresh.
pub fn ended_terms(fold: &Fold, command: &StaffCommand) -> Vec<MemberKey> {
    match command {
        StaffCommand::Demote(target) | StaffCommand::Dismiss(target) => vec![*target],
        StaffCommand::Grant { to, .. } if is_replacement(fold, command) => {
            vec![*to]
        }
        StaffCommand::Kick { scope: Scope::Community, targets, .. }
        | StaffCommand::Ban { targets, .. } => {
            let targets = targets.iter().copied();
            targets.filter(|&target| rules::is_staff(&fold.authority, target)).collect()
        }
        StaffCommand::Revoking { removal, .. } => ended_terms(fold, removal),
        _ => Vec::new(),
    }
}

fn batches(accounts: &[MemberKey]) -> Vec<Vec<MemberKey>> {
    let sorted: Vec<_> = accounts.iter().copied().collect::<BTreeSet<_>>().into_iter().collect();
    sorted.chunks(MAX_BATCH).map(<[_]>::to_vec).collect()
}

fn admissions(fold: &Fold, scope: Scope, members: &[MemberKey]) -> Vec<Action> {
    let admit = |batch: Vec<MemberKey>| {
        let admission = |member| match scope.role() {
            Some(_) => {
                Admission::of_pick(member, Admission::GIFT, format::is_switched(&fold.authority))
            }
            None => Admission::new(member, None),
        };
        let members = batch.into_iter().map(admission).collect();
        Action::Admit { scope, invite: None, members, names: None }
    };
    batches(members).into_iter().map(admit).collect()
}

/// The actions of one of the [steps] of a command that has passed `check`, but for rotations and answers to applicants, which are steward's work.
pub fn actions(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    command: &StaffCommand,
) -> Result<Vec<Action>, TextError> {
    let mut seal_reason = |reason: &str| {
        (!reason.is_empty())
            .then(|| seal_text(core, fold, keys, text::REASON, reason.as_bytes()))
            .transpose()
    };
    Ok(match *command {
        StaffCommand::Kick { scope, ref targets, ref reason } => {
            let reason = seal_reason(reason)?;
            batches(targets)
                .into_iter()
                .map(|targets| Action::Kick { scope, targets, left: false, reason: reason.clone() })
                .collect()
        }
        StaffCommand::Ban { ref targets, purge, ref reason } => {
            let reason = seal_reason(reason)?;
            batches(targets)
                .into_iter()
                .map(|targets| Action::Ban { targets, purge, reason: reason.clone() })
                .collect()
        }
        StaffCommand::Grant { to, rank, permissions, role } => {
            // A badge must not show who asks.
            let request_key = match permissions.is_empty() {
                true => Box::default(),
                false => request_keys::for_grant(core, fold, keys, to),
            };
            let demotion = is_replacement(fold, command).then_some(Action::Demote { target: to });
            demotion
                .into_iter()
                .chain([Action::Grant { to, rank, permissions, role, request_key }])
                .collect()
        }
        StaffCommand::Demote(target) | StaffCommand::Dismiss(target) => {
            vec![Action::Demote { target }]
        }
        // The edit goes first, so that nobody is shown those posts in between.
        StaffCommand::Unban(ref targets) => {
            let keeping = keeping_purges(core, fold, keys, targets).into_iter();
            let lifting = StaffCommand::Restore(targets.clone());
            [editions(core, fold, keys, keeping)?, actions(core, fold, keys, &lifting)?].concat()
        }
        StaffCommand::Restore(ref targets) => {
            batches(targets).into_iter().map(|targets| Action::Unban { targets }).collect()
        }
        StaffCommand::Resign => vec![Action::Resign],
        StaffCommand::SealedEdit(ref edits) => vec![Action::Edit { edits: edits.clone() }],
        StaffCommand::Edit(ref edits) => editions(core, fold, keys, edits.iter().cloned())?,
        StaffCommand::AddToChannel { channel, ref members } => {
            admissions(fold, channel.scope(), members)
        }
        StaffCommand::GiveRole { role, ref members } => admissions(fold, role.scope(), members),
        StaffCommand::Rotate(_)
        | StaffCommand::Revoking { .. }
        | StaffCommand::Invite(_)
        | StaffCommand::Approve(_)
        | StaffCommand::Decline(_) => Vec::new(),
    })
}

/// The edits that keep the posts of the purged among `accounts` hidden, if they are pardoned now.
fn keeping_purges(
    core: &Core,
    fold: &Fold,
    keys: &Keys,
    accounts: &[MemberKey],
) -> Vec<(Field, Setting)> {
    let purged = accounts.iter().filter(|&&account| rules::is_purged(&fold.authority, account));
    let view = || View::of(core, fold, &keys.keyring);
    purged.map(|&account| view().keeping_purge(account, core.io.unix_ms())).collect()
}

pub fn invite_edits(key: PublicKey, terms: InviteTerms, now: u64) -> Vec<(Field, Setting)> {
    let invite = InviteId::of(key);
    let expiry = terms.valid_for_s.map_or(0, |seconds| now.saturating_add(seconds));
    let optional = [
        terms.max_uses.map(|uses| (Field::InviteMaxUses(invite), Setting::Number(uses))),
        terms.needs_approval.then_some((Field::InviteNeedsApproval(invite), Setting::Flag(true))),
        terms
            .withholds_history
            .then_some((Field::InviteWithholdsHistory(invite), Setting::Flag(true))),
    ];
    [
        (Field::InviteExpiry(invite), Setting::Number(expiry)),
        (Field::InviteKey(invite), Setting::Text(key.to_string())),
    ]
    .into_iter()
    .chain(optional.into_iter().flatten())
    .collect()
}

/// Editions that each fit an event, and each need only one permission, since an event acts under one term.
pub fn editions(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    settings: impl Iterator<Item = (Field, Setting)>,
) -> Result<Vec<Action>, TextError> {
    let mut events: Vec<(Option<Permissions>, usize, Vec<Edit>)> = Vec::new();
    for (field, setting) in settings.collect::<BTreeMap<_, _>>() {
        let channel = sealed_in(field, &setting);
        let value = match setting {
            Setting::Flag(flag) => Value::Flag(flag),
            Setting::Number(number) => Value::Number(number),
            Setting::Text(text) if field.is_plain() => Value::Plain(text),
            Setting::Text(text) => {
                let (context, text) = (text::of_field(field), text.as_bytes());
                Value::Text(match channel {
                    Some(scope) => {
                        let epoch = sealing_epoch(&fold.authority, &keys.keyring, scope)
                            .ok_or(TextError::NoKey)?;
                        keys.keyring.seal_text(epoch, &context, text, &mut core.io.rng)?
                    }
                    None => seal_text(core, fold, keys, &context, text)?,
                })
            }
        };
        let edit = Edit { field, value };
        let size = edit.to_bytes().len();
        let needs = field.permission().filter(|_| fold.authority.owner() != Some(core.key()));
        match events.iter_mut().find(|event| {
            event.0 == needs && event.1 + size <= EDITION_BYTES && event.2.len() < MAX_EDITS
        }) {
            Some((_, bytes, edits)) => {
                *bytes += size;
                edits.push(edit);
            }
            None => events.push((needs, size, vec![edit])),
        }
    }
    Ok(events.into_iter().map(|(_, _, edits)| Action::Edit { edits }).collect())
}
