//! What the fold means for messages and requests. Senders, readers and stewards all judge by these.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Field, Permissions, Rank, Value};
use folkmoot_protocol::ids::{ChannelId, EventId, InviteId, MemberKey, MessageId, Scope};
use folkmoot_protocol::message::{Body, Content};

use crate::limits::{BENCHES, FILTER_AUTHORS};
use crate::{Hidden, Joining, Refusal};

pub fn number(authority: &Authority, field: Field) -> u64 {
    match authority.edition(field) {
        Some((Value::Number(number), _)) => *number,
        _ => 0,
    }
}

pub fn flag(authority: &Authority, field: Field) -> bool {
    matches!(authority.edition(field), Some((Value::Flag(true), _)))
}

pub fn is_staff(authority: &Authority, key: MemberKey) -> bool {
    authority.rank(key) > Rank::MEMBER
}

/// Whether one of `key`'s terms has all of `needed`.
pub fn may(authority: &Authority, key: MemberKey, needed: Permissions) -> bool {
    authority.owner() == Some(key)
        || authority.terms(key).iter().any(|term| term.permissions.contains(needed))
}

pub fn channel_exists(authority: &Authority, channel: ChannelId) -> bool {
    authority.edition(Field::ChannelName(channel)).is_some()
        && !flag(authority, Field::ChannelDeleted(channel))
}

/// What a request by `key` must give as its round.
pub fn round(authority: &Authority, key: MemberKey) -> u32 {
    authority.removals(Scope::Community, key).len() as u32
}

pub fn is_leave(action: &Action) -> bool {
    matches!(action, Action::Kick { left: true, .. })
}

/// Only those who outrank a member can make an edition about them, or undo one.
fn binding(authority: &Authority, field: Field, member: MemberKey) -> Option<(&Value, EventId)> {
    // Asked for every message, and hardly ever set.
    authority.edition(field)?;
    authority.edition_above(field, authority.rank(member))
}

/// From when and until when a member may not post.
pub fn timeout(authority: &Authority, member: MemberKey) -> Option<(u64, u64)> {
    match binding(authority, Field::Timeout(member), member)? {
        (Value::Number(until), edit) => Some((authority.event(edit)?.at(), *until)),
        _ => None,
    }
}

/// Why `content` may not be posted at the Unix second `at`. Anyone may always take their own words back.
pub fn forbids(authority: &Authority, content: &Content, at: u64) -> Option<Refusal> {
    if matches!(content.body, Body::Delete { .. }) {
        return None;
    }
    if let Some((from, until)) = timeout(authority, content.author)
        && (from..until).contains(&at)
    {
        return Some(Refusal::TimedOut { until });
    }
    let in_force = |field| {
        (1..=at).contains(&number(authority, field)) && !is_staff(authority, content.author)
    };
    if in_force(Field::Lockdown) {
        return Some(Refusal::LockedDown);
    }
    let reacts = matches!(content.body, Body::React { .. });
    (!reacts && in_force(Field::ChannelAnnouncementOnly(content.channel)))
        .then_some(Refusal::AnnouncementOnly)
}

/// The seconds that must lie between this post, sent at `at`, and its author's others in the channel.
pub fn slow_mode(authority: &Authority, content: &Content, at: u64) -> Option<u64> {
    let (Value::Number(seconds @ 1..), edit) =
        authority.edition(Field::ChannelSlowMode(content.channel))?
    else {
        return None;
    };
    let applies = matches!(content.body, Body::Post { .. }) && !is_staff(authority, content.author);
    (applies && authority.event(edit)?.at() <= at).then_some(*seconds)
}

/// Why a message is hidden whenever it was sent.
pub fn hides(authority: &Authority, author: MemberKey, id: MessageId) -> Option<Hidden> {
    if let Some((Value::Flag(true), _)) =
        binding(authority, Field::MessageRemoved(author, id), author)
    {
        return Some(Hidden::RemovedByStaff);
    }
    let purges = |action: &Action| matches!(action, Action::Ban { purge: true, .. });
    // A reader has just looked the author up on the roster, so that is in the processor's cache.
    let purged = !authority.is_member(Scope::Community, author)
        && authority.is_banned(author)
        && authority
            .removals(Scope::Community, author)
            .iter()
            .any(|ban| ban.stands && purges(ban.event.action()));
    purged.then_some(Hidden::Purged)
}

/// What stands between a request to join, made at `asked_at`, and its admission, as far as the log shows.
pub fn joining(
    authority: &Authority,
    member: MemberKey,
    invite: InviteId,
    asked_at: u64,
    now: u64,
) -> Joining {
    let uses = number(authority, Field::InviteMaxUses(invite));
    if authority.edition(Field::InviteExpiry(invite)).is_none() {
        Joining::InviteUnknown
    } else if flag(authority, Field::InviteRevoked(invite)) {
        Joining::InviteRevoked
    } else if (1..=now).contains(&number(authority, Field::InviteExpiry(invite))) {
        Joining::InviteExpired
    } else if uses > 0 && authority.invite_uses(invite) >= uses {
        Joining::InviteUsedUp
    } else if number(authority, Field::Declined(member)) >= asked_at.max(1) {
        Joining::Declined
    } else if flag(authority, Field::InviteNeedsApproval(invite))
        || number(authority, Field::Lockdown) > 0
        || was_kicked(authority, member)
    {
        Joining::AwaitingApproval
    } else {
        Joining::AwaitingSteward
    }
}

/// Lifting a ban is already a decision to let someone back, so only a kick makes them need approval.
pub fn was_kicked(authority: &Authority, member: MemberKey) -> bool {
    authority.removals(Scope::Community, member).iter().any(|removal| {
        removal.stands && matches!(removal.event.action(), Action::Kick { left: false, .. })
    })
}

/// The staff in benches of equal rank, seniors first. Whoever removes a member of staff sits on an earlier bench,
/// unless there are more ranks than benches.
pub fn benches(authority: &Authority) -> Vec<Vec<MemberKey>> {
    let mut benches: Vec<Vec<MemberKey>> = Vec::new();
    for rank in authority.staff().chunk_by(|a, b| a.1 == b.1) {
        if benches.len() < BENCHES {
            benches.push(Vec::new());
        }
        if let Some(bench) = benches.last_mut() {
            bench.extend(rank.iter().map(|&(key, _)| key).take(FILTER_AUTHORS - bench.len()));
        }
    }
    benches
}
