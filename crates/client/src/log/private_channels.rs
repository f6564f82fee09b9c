//! Who can read or watch a private channel without being in it, and who can put that right.

use std::collections::BTreeSet;

use folkmoot_protocol::authority::{Authority, Removal, Unsendable};
use folkmoot_protocol::control::{Action, ControlEvent, Field, Permissions};
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, Scope};
use folkmoot_protocol::keys::{Keyring, SignedHeader};

use super::newcomers::has_any_left_out;
use super::padding::is_unattestable;
use super::rules;
use crate::limits::MANY_NEWCOMERS;
use crate::{RelayList, Setting, View};

/// Why a private channel needs a new key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeyNeed {
    /// It has never had one.
    First,
    /// Someone who is out of it holds the present one.
    Removal,
    /// Someone who could edit channels has lost that role since the present one was made.
    EndedTerm,
    /// Someone has been added who may not be given the present one.
    Newcomer,
    /// The owner can watch its addresses, which a change of relays has shown her.
    Move,
}

impl KeyNeed {
    /// Whether the channel's members queue their messages until then.
    pub fn stops_messages(self) -> bool {
        self != Self::Move
    }
}

/// How the keys of the private channels stand. Making it goes through the log, so keep it to ask about many.
#[derive(Debug)]
pub struct ChannelKeys<'a> {
    authority: &'a Authority,
    keyring: &'a Keyring,
    last_move: Option<EventId>,
}

impl View {
    /// False for a private channel's name, topic or category, unless this member is in it.
    pub fn can_seal(&self, field: Field, setting: &Setting) -> bool {
        sealed_in(field, setting).is_none_or(|scope| self.authority().is_member(scope, self.me()))
    }

    pub fn channel_keys(&self) -> ChannelKeys<'_> {
        let (authority, keyring) = (self.authority(), self.keyring());
        ChannelKeys { authority, keyring, last_move: last_move(authority) }
    }
}

impl ChannelKeys<'_> {
    /// Only a channel's members can tell that a move is the reason.
    pub fn need(&self, channel: ChannelId) -> Option<KeyNeed> {
        let scope = channel.is_private().then(|| channel.scope())?;
        match self.authority.sendable(scope) {
            _ if self.authority.is_provisional() => None,
            Err(Unsendable::NoEpoch) => Some(KeyNeed::First),
            _ if is_open_to_the_removed(self.authority, scope) => Some(KeyNeed::Removal),
            Err(Unsendable::TermEnded { .. }) => Some(KeyNeed::EndedTerm),
            Err(_) => Some(KeyNeed::Removal),
            Ok(()) if has_any_left_out(self.authority, scope) => Some(KeyNeed::Newcomer),
            Ok(()) => is_address_lent(self.authority, self.keyring, scope, self.last_move?)
                .then_some(KeyNeed::Move),
        }
    }

    /// Whether a move has called for lending the owner the channel's addresses until then, though she is not in it.
    pub fn was_lent(&self, channel: ChannelId) -> bool {
        let first = self.authority.rotation_ids(channel.scope()).next();
        let is_earlier = |(moved, first)| !self.authority.in_past(moved, first);
        self.last_move.zip(first).is_some_and(is_earlier)
            && !has_owner(self.authority, channel.scope())
    }

    /// Its members who can change its key, seniors first.
    pub fn changers(&self, channel: ChannelId) -> Vec<MemberKey> {
        let mut staff = self.givers(channel);
        staff.retain(|&key| {
            rules::may_in(self.authority, key, channel.scope(), to_rotate(channel.scope()))
        });
        staff
    }

    /// Its members whose clients hand its key to newcomers, seniors first.
    pub fn givers(&self, channel: ChannelId) -> Vec<MemberKey> {
        let staff = self.authority.staff().into_iter().map(|(key, _)| key);
        staff.filter(|&key| self.authority.is_member(channel.scope(), key)).collect()
    }
}

fn has_owner(authority: &Authority, scope: Scope) -> bool {
    authority.owner().is_some_and(|owner| authority.is_member(scope, owner))
}

/// What a member of `scope` needs in order to change its key.
pub fn to_rotate(scope: Scope) -> Permissions {
    match scope {
        Scope::Community => Permissions::ROTATE,
        Scope::Channel(_) => Permissions::ROTATE | Permissions::CHANNELS,
    }
}

/// Whether nothing may be sealed under a private channel's present key. Anyone can tell that from the log.
pub fn needs_key(authority: &Authority, scope: Scope) -> bool {
    authority.sendable(scope).is_err()
        || is_open_to_the_removed(authority, scope)
        || has_wrong_holders(authority, scope)
        || is_unattestable(authority, scope)
}

/// Whether the present key went to an account that was never rightly let in, or is kept from a member of a private channel. Nobody may
/// be online to change a channel's key for days, and that member could never read what was said meanwhile.
pub fn has_wrong_holders(authority: &Authority, scope: Scope) -> bool {
    authority.has_intruder(scope) || scope != Scope::Community && has_any_left_out(authority, scope)
}

/// Whether a member was let into a private channel after its present key was made, so that only its staff could hand that over.
pub fn is_newcomer(authority: &Authority, scope: Scope, member: MemberKey) -> bool {
    authority.is_member(scope, member)
        && authority.epoch(scope).is_some_and(|epoch| !authority.in_audience(epoch, member))
}

/// About how many have been let in since the present key was made.
pub fn newcomers(authority: &Authority, scope: Scope) -> u32 {
    let epoch = authority.epoch(scope).and_then(|epoch| authority.event(epoch));
    let later = authority.events_since(epoch.map_or(0, |epoch| epoch.at()));
    let admitted = later.map(|event| match event.action() {
        Action::Admit { scope: to, members, .. } if *to == scope => members.len() as u32,
        _ => 0,
    });
    admitted.sum()
}

/// Whether enough has changed to explain a deal that does not fit a request. A steward stores such a deal as its own.
pub fn may_deal_in_bulk(authority: &Authority, scope: Scope) -> bool {
    needs_key(authority, scope)
        || !authority.pending_removals(scope).is_empty()
        || newcomers(authority, scope) >= MANY_NEWCOMERS
}

/// Nobody outside can tell whether one member dealt the others rubbish, or keys that do not lead back to the channel's name. So each
/// of the others may deal once more, for each removal and each admission there. The same goes for keys that lead nowhere because staff
/// made them on joining.
pub fn may_deal_again(authority: &Authority, scope: Scope, dealer: MemberKey) -> bool {
    let current = authority.epoch(scope).and_then(|epoch| authority.event(epoch));
    let is_by_new_staff = |rotation: &ControlEvent| {
        authority.rotation_count(scope) > 1
            && SignedHeader::of(rotation).is_ok_and(|signed| signed.header.links.is_empty())
    };
    current.is_some_and(|it| {
        it.key_maker() != dealer && (it.action().dealer().is_some() || is_by_new_staff(it))
    }) && !has_dealt_lately(authority, scope, dealer)
}

/// Since the last removal, or admission to the channel.
fn has_dealt_lately(authority: &Authority, scope: Scope, dealer: MemberKey) -> bool {
    let renews_the_right = |action: &Action| {
        action.is_removal() || matches!(action, Action::Admit { scope: to, .. } if *to == scope)
    };
    let counting =
        authority.events().rev().filter(|event| authority.event_rank(event.id()).is_some());
    counting.take_while(|event| !renews_the_right(event.action())).any(|event| {
        matches!(event.action(), Action::Rotate { scope: of, .. } if *of == scope)
            && event.action().dealer() == Some(dealer)
    })
}

/// The void epochs that the maker of the present key was left out of, so that only the other members can link to them. One deal is
/// enough for all that fell with one term, and former staff can sign any number more.
pub fn stranded_epochs(authority: &Authority, scope: Scope) -> Vec<EventId> {
    let current = authority.epoch(scope).and_then(|epoch| authority.event(epoch));
    let void = authority.void_rotations(scope);
    let fallen = Vec::from_iter(void.filter_map(|each| {
        let (id, ending) = (each.event.id(), rules::ended_term(authority, each.event)?.1.id());
        (!authority.in_past(ending, id)).then_some((id, ending))
    }));
    let Some(current) = current.filter(|_| !fallen.is_empty()) else { return Vec::new() };
    // The community's keys are all dealt by stewards.
    let dealt = authority.rotations(scope).filter(|each| {
        each.verdict.counts()
            && (scope == Scope::Community || each.event.action().dealer().is_some())
    });
    let links = dealt.filter_map(|each| Some(SignedHeader::of(each.event).ok()?.header.links));
    let linked = BTreeSet::from_iter(links.flatten().map(|link| link.epoch));
    let mended = fallen.iter().filter(|(id, _)| linked.contains(id));
    let mended = BTreeSet::from_iter(mended.map(|&(_, ending)| ending));
    let stranded = fallen.into_iter().filter(|(id, ending)| {
        !mended.contains(ending) && !authority.in_audience(*id, current.key_maker())
    });
    stranded.map(|(id, _)| id).collect()
}

/// Whether a member may deal in order to link to one of the [`stranded_epochs`].
pub fn may_link_stranded(authority: &Authority, scope: Scope, dealer: MemberKey) -> bool {
    stranded_epochs(authority, scope).into_iter().any(|void| authority.in_audience(void, dealer))
        && !has_dealt_lately(authority, scope, dealer)
}

/// The private channel under whose key this edit is sealed. An empty text hides nothing, so anyone may set it.
pub fn sealed_in(field: Field, setting: &Setting) -> Option<Scope> {
    match (field, setting) {
        (
            Field::ChannelName(id)
            | Field::ChannelTopic(id)
            | Field::ChannelCategory(id)
            | Field::Call(id, _),
            Setting::Text(text),
        ) if id.is_private() && !text.is_empty() => Some(id.scope()),
        _ => None,
    }
}

/// The epoch under which we may seal a private channel's texts now.
pub fn sealing_epoch(authority: &Authority, keyring: &Keyring, scope: Scope) -> Option<EventId> {
    authority
        .epoch(scope)
        .filter(|&epoch| keyring.text_key(epoch).is_some() && !needs_key(authority, scope))
}

/// Whether someone who is out of a private channel, or of the community, still holds the channel's key. The community's key does
/// not keep them out, since any other account can give them that.
pub fn is_open_to_the_removed(authority: &Authority, scope: Scope) -> bool {
    let (Scope::Channel(_), Some(epoch)) = (scope, authority.epoch(scope)) else { return false };
    // Whoever leaves reads on until the community's next rotation in any case, but a return does away with that rotation.
    let has_been_back = |removal: &Removal<'_>| {
        let admissions = authority.admissions(Scope::Community, removal.target);
        admissions.iter().any(|each| authority.in_past(removal.event.id(), each.id()))
    };
    let should_be_out = |removal: &Removal<'_>| {
        !rules::is_leave(removal.event.action())
            || has_been_back(removal)
            || authority
                .epoch(Scope::Community)
                .is_some_and(|current| authority.in_past(removal.event.id(), current))
    };
    let audience = authority.audience(epoch);
    // Whoever the channel's key was made to shut out is never given it, however often they come and go.
    let never_had_key = |key| audience.as_ref().is_some_and(|all| all.left_out_by_removal(key));
    let pending = authority.pending_removals(scope);
    pending.iter().any(|removal| should_be_out(removal) && !never_had_key(removal.target))
}

/// The owner's newest list that has had former relays or servers. Members [lend](crate::moving) her the addresses from before it.
pub fn last_move(authority: &Authority) -> Option<EventId> {
    let moves = RelayList::history(authority).filter(|(_, list)| !list.former.is_empty());
    let relays = moves.last().map(|(edit, _)| edit.id());
    let is_later = |&servers: &EventId| relays.is_none_or(|it| !authority.in_past(servers, it));
    super::file_servers::last_open_list(authority).filter(is_later).or(relays)
}

/// Whether [`last_move`] can change with it.
pub fn may_begin_a_move(action: &Action) -> bool {
    matches!(action, Action::Edit { edits }
        if edits.iter().any(|edit| matches!(edit.field, Field::Relays | Field::FileServers)))
}

/// Whether a private channel without the owner is still at an address that it had before the list `moved`.
pub fn is_address_lent(
    authority: &Authority,
    keyring: &Keyring,
    scope: Scope,
    moved: EventId,
) -> bool {
    let current = authority.epoch(scope).and_then(|epoch| keyring.address(authority, epoch));
    current.filter(|_| !has_owner(authority, scope)).is_some_and(|current| {
        let mut all = keyring.addresses(authority, scope).into_iter();
        all.any(|(first, address)| address.0 == current.0 && !authority.in_past(moved, first))
    })
}
