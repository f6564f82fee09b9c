//! Who is in and who is banned, by short hashes of their keys. Whoever asks about an account has its whole key.

use std::collections::BTreeMap;

use crate::codec::{Codec, DecodeError, Reader};
use crate::control::Rank;
use crate::ids::{ChannelId, EventId, MemberKey, Scope};
use crate::limits::ACCOUNT_TAG_BYTES;
use crate::{codec_struct, crypto};

type Tag = [u8; ACCOUNT_TAG_BYTES];

/// What the past of a base says of an account in the community.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Standing {
    /// It has a counting admission after all its removals. A ban may still keep it out, until that is lifted.
    pub is_entitled: bool,
    /// The highest rank of an unlifted ban.
    pub ban: Option<Rank>,
}

codec_struct!(Standing { is_entitled, ban });

impl Standing {
    fn is_member(self) -> bool {
        self.is_entitled && self.ban.is_none()
    }
}

/// An account's **place** is that of its tag, counted through all the groups.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Accounts {
    groups: Vec<(Standing, Vec<Tag>)>,
    /// Who is entitled in each private channel and member role.
    rosters: Vec<(ChannelId, Places)>,
}

/// Ascending. Each is written as how many were skipped since the last.
#[derive(Debug, Clone, PartialEq, Eq)]
struct Places(Vec<u32>);

/// Salted with the base, so that nobody can look for a match in advance.
fn tag(base: EventId, key: MemberKey) -> Tag {
    crypto::hash("folkmoot/1/checkpoint-account", &[&base.0, &key.0])
}

impl Accounts {
    /// Takes each account with the private scopes in which it is entitled. It leaves out those that have only come and gone.
    pub fn new(
        base: EventId,
        accounts: impl Iterator<Item = (MemberKey, Standing, Vec<ChannelId>)>,
    ) -> Self {
        let listed = accounts.filter(|(_, it, of)| *it != Standing::default() || !of.is_empty());
        let sorted = BTreeMap::from_iter(listed.map(|(key, it, of)| ((it, tag(base, key)), of)));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let mut rosters = BTreeMap::<_, Vec<_>>::new();
        for (place, ((standing, tag), channels)) in (0..).zip(sorted) {
            groups.entry(standing).or_default().push(tag);
            channels.into_iter().for_each(|it| rosters.entry(it).or_default().push(place));
        }
        let rosters = rosters.into_iter().map(|(channel, places)| (channel, Places(places)));
        Self { groups: groups.into_iter().collect(), rosters: rosters.collect() }
    }

    pub fn standings(&self) -> impl Iterator<Item = Standing> {
        self.groups.iter().map(|(standing, _)| *standing)
    }

    pub fn channels(&self) -> impl Iterator<Item = ChannelId> {
        self.rosters.iter().map(|(channel, _)| *channel)
    }

    /// An account's standing and place, if it is listed.
    pub fn find(&self, base: EventId, key: MemberKey) -> Option<(Standing, u32)> {
        let tag = tag(base, key);
        self.placed_groups().find_map(|(first, standing, tags)| {
            Some((standing, first + tags.binary_search(&tag).ok()? as u32))
        })
    }

    pub fn is_entitled_in(&self, channel: ChannelId, place: u32) -> bool {
        self.roster(channel).binary_search(&place).is_ok()
    }

    pub fn is_member(&self, base: EventId, scope: Scope, key: MemberKey) -> bool {
        self.find(base, key).is_some_and(|(standing, place)| match scope {
            Scope::Community => standing.is_member(),
            Scope::Channel(channel) => standing.is_member() && self.is_entitled_in(channel, place),
        })
    }

    pub fn member_count(&self, scope: Scope) -> usize {
        let members = self.placed_groups().find(|(_, standing, _)| standing.is_member());
        members.map_or(0, |(first, _, tags)| match scope {
            Scope::Community => tags.len(),
            Scope::Channel(channel) => {
                let before = |end: u32| self.roster(channel).partition_point(|&place| place < end);
                before(first + tags.len() as u32) - before(first)
            }
        })
    }

    fn roster(&self, channel: ChannelId) -> &[u32] {
        let found = self.rosters.binary_search_by_key(&channel, |(channel, _)| *channel);
        found.map_or(&[], |at| &self.rosters[at].1.0)
    }

    /// Each with the place of its first account.
    fn placed_groups(&self) -> impl Iterator<Item = (u32, Standing, &[Tag])> {
        self.groups.iter().scan(0, |next, (standing, tags)| {
            let first = std::mem::replace(next, *next + tags.len() as u32);
            Some((first, *standing, &tags[..]))
        })
    }
}

impl Codec for Accounts {
    fn encode(&self, out: &mut Vec<u8>) {
        self.groups.encode(out);
        self.rosters.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let accounts = Self { groups: input.read()?, rosters: input.read()? };
        let is_sorted = accounts.standings().is_sorted_by(|a, b| a < b)
            && accounts.groups.iter().all(|(_, tags)| tags.is_sorted_by(|a, b| a < b))
            && accounts.channels().is_sorted_by(|a, b| a < b);
        if accounts.standings().any(|standing| standing.ban > Some(Rank::OWNER)) {
            return Err(DecodeError::TooLarge("the rank of a ban"));
        }
        is_sorted.then_some(accounts).ok_or(DecodeError::NotCanonical("the table of accounts"))
    }
}

impl Codec for Places {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut next = 0;
        let skipped = self.0.iter().map(|&place| place - std::mem::replace(&mut next, place + 1));
        Vec::from_iter(skipped).encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut next = 0_u32;
        let places = input.read::<Vec<u32>>()?.into_iter().map(|skipped| {
            next = next.checked_add(skipped)?.checked_add(1)?;
            Some(next - 1)
        });
        places.collect::<Option<_>>().map(Self).ok_or(DecodeError::TooLarge("an account's place"))
    }
}
