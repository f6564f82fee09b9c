//! Where the [traces](super::traces) of mentions in public channels go.
//!
//! A member cannot read every channel's traces, and an address of his own would show anyone who has had an invite when he is
//! mentioned. So members whose keys begin alike share one, which is the address of a channel that does not exist.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{ChannelId, MemberKey, Scope};

use crate::limits::{MENTION_GROUP, MENTION_GROUP_BITS};

pub fn for_sending(authority: &Authority, mentioned: MemberKey) -> ChannelId {
    group(bits_among(authority.member_count(Scope::Community)), mentioned.0[0])
}

/// One for each size that the community may have had.
pub fn for_reading(member: MemberKey) -> impl Iterator<Item = ChannelId> {
    (0..=MENTION_GROUP_BITS).map(move |bits| group(bits, member.0[0]))
}

pub fn all() -> impl Iterator<Item = ChannelId> {
    let of_size =
        |bits: u8| (0..=u8::MAX).step_by(256_usize >> bits).map(move |first| group(bits, first));
    (0..=MENTION_GROUP_BITS).flat_map(of_size)
}

fn bits_among(members: usize) -> u8 {
    ((members / MENTION_GROUP).max(1).ilog2() as u8).min(MENTION_GROUP_BITS)
}

fn group(bits: u8, first_byte: u8) -> ChannelId {
    let prefix = first_byte & !(u8::MAX >> bits);
    let mut id: [u8; 16] = crypto::hash("folkmoot/1/mention-group", &[&[bits, prefix]]);
    id[0] &= 0x7f;
    ChannelId(id)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use folkmoot_protocol::ids::PublicKey;

    use super::*;

    #[test]
    fn a_group_is_never_much_smaller_than_its_limit() {
        let bits = [0, 1_023, 1_024, 40_000, usize::MAX].map(bits_among);
        assert_eq!(bits, [0, 0, 1, 6, MENTION_GROUP_BITS]);
    }

    #[test]
    fn a_copier_reads_every_group_and_each_once() {
        let read = (0..=u8::MAX).flat_map(|first| for_reading(PublicKey([first; 32])));
        let read = BTreeSet::from_iter(read);
        assert_eq!((all().count(), BTreeSet::from_iter(all())), (read.len(), read.clone()));
        assert!(read.iter().all(|group| !group.is_private()));
    }
}
