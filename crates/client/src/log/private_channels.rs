//! Who can read or watch a private channel without being in it, and who can put that right.

use folkmoot_protocol::authority::{Authority, Removal, Unsendable};
use folkmoot_protocol::control::Permissions;
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, Scope};
use folkmoot_protocol::keys::Keyring;

use super::rules;
use crate::{RelayList, View};

/// Why a private channel needs a new key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeyNeed {
    /// It has never had one.
    First,
    /// Someone who is out of it holds the present one.
    Removal,
    /// Someone who could edit channels has lost that role since the present one was made.
    EndedTerm,
    /// The owner can watch its addresses, which a change of relays has shown her.
    Move,
}

impl KeyNeed {
    /// Whether the channel's members queue their messages until then.
    pub fn stops_messages(self) -> bool {
        self != Self::Move
    }
}

impl View {
    /// Those of `channels` that are private and need a new key. Only its members can tell that a move is the reason.
    pub fn key_needs(
        &self,
        channels: impl IntoIterator<Item = ChannelId>,
    ) -> impl Iterator<Item = (ChannelId, KeyNeed)> {
        let (authority, moved) = (&**self.authority(), last_move(self.authority()));
        let need = move |scope| match authority.sendable(scope) {
            Err(Unsendable::NoEpoch) => Some(KeyNeed::First),
            _ if is_open_to_the_removed(authority, scope) => Some(KeyNeed::Removal),
            Err(Unsendable::TermEnded { .. }) => Some(KeyNeed::EndedTerm),
            Err(_) => Some(KeyNeed::Removal),
            Ok(()) => {
                is_address_lent(authority, self.keyring(), scope, moved?).then_some(KeyNeed::Move)
            }
        };
        let private = channels.into_iter().filter(|channel| channel.is_private());
        private.filter_map(move |channel| Some((channel, need(channel.scope())?)))
    }

    /// The members of a private channel who can change its key, seniors first.
    pub fn key_changers(&self, channel: ChannelId) -> Vec<MemberKey> {
        let mut staff = self.key_givers(channel);
        staff.retain(|&key| rules::may(self.authority(), key, to_rotate(channel.scope())));
        staff
    }

    /// The members of a private channel whose clients hand its key to newcomers, seniors first.
    pub fn key_givers(&self, channel: ChannelId) -> Vec<MemberKey> {
        let staff = self.authority().staff().into_iter().map(|(key, _)| key);
        staff.filter(|&key| self.authority().is_member(channel.scope(), key)).collect()
    }
}

/// What a member of `scope` needs in order to change its key.
pub fn to_rotate(scope: Scope) -> Permissions {
    match scope {
        Scope::Community => Permissions::ROTATE,
        Scope::Channel(_) => Permissions::ROTATE | Permissions::CHANNELS,
    }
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

/// The owner's newest list that has had former relays. Members [lend](crate::moving) her the addresses from before it.
pub fn last_move(authority: &Authority) -> Option<EventId> {
    let owner = authority.owner()?;
    let mut by_owner = authority.events().rev().filter(|event| event.signer() == owner);
    let moved = by_owner.find(|event| {
        RelayList::set_by(event.action()).is_some_and(|list| !list.former.is_empty())
    });
    moved.map(|event| event.id())
}

/// Whether a private channel without the owner is still at an address that it had before the list `moved`.
pub fn is_address_lent(
    authority: &Authority,
    keyring: &Keyring,
    scope: Scope,
    moved: EventId,
) -> bool {
    let current = authority.epoch(scope).and_then(|epoch| keyring.address(authority, epoch));
    let has_owner = authority.owner().is_some_and(|owner| authority.is_member(scope, owner));
    current.filter(|_| !has_owner).is_some_and(|current| {
        let mut all = keyring.addresses(authority, scope).into_iter();
        all.any(|(first, address)| address.0 == current.0 && !authority.in_past(moved, first))
    })
}
