//! The times whose messages a member was never meant to read.

use std::ops::RangeInclusive;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, Scope};
use folkmoot_protocol::keys;

use super::newcomers;
use super::view::View;

/// Whether a placed epoch was not made for a member, and no steward will deliver it.
pub fn is_withheld(authority: &Authority, me: MemberKey, epoch: EventId) -> bool {
    authority.audience(epoch).is_some_and(|audience| {
        // The first test seldom has to work out who was staff then, which the second always does.
        !keys::may_deliver(authority, &audience, me, newcomers::gets_history(authority, me))
            && !audience.contains(me)
    })
}

impl View {
    /// Whether a key that this channel had in these Unix seconds was not made for the member, and will not be delivered.
    pub fn was_kept_out(&self, channel: ChannelId, seconds: RangeInclusive<u64>) -> bool {
        let (authority, me) = (&**self.authority(), self.me());
        let is_withheld =
            |epoch| self.keyring().secret(epoch).is_none() && is_withheld(authority, me, epoch);
        [Scope::Community, channel.scope()].into_iter().any(|scope| {
            let mut replaced_at = u64::MAX;
            let counting = authority.rotations(scope).rev().filter(|it| it.verdict.counts());
            let mut since = counting.map(|it| it.event).take_while(|rotation| {
                std::mem::replace(&mut replaced_at, rotation.at()) >= *seconds.start()
            });
            since.any(|rotation| rotation.at() <= *seconds.end() && is_withheld(rotation.id()))
        })
    }
}
