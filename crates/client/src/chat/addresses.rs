//! The addresses at which a follower is owed messages, and which of them its filters have room for.
//!
//! A current address is always listened at. Former ones take turns if they are too many, and no turn waits for a relay that is
//! out of reach. An address that only such a relay has yet to show waits, at no cost, until that relay is back.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::roles::Crowd;
use folkmoot_protocol::wire::Tag;

use super::former::Former;
use crate::limits::FORMER_ADDRESS_WAIT;
use crate::net::{RelaySet, Topic};

/// What is found at an address.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    Channel(ChannelId),
    /// The messages of a scope that mention this member.
    Mentions(Scope),
    /// Those that mention a role of theirs which anyone may mention.
    Role(Scope, Crowd),
    Conversation(ChannelId),
    /// What the member has decided about direct conversations.
    Choices,
}

impl Target {
    pub fn scope(self) -> Scope {
        match self {
            Self::Channel(channel) => channel.scope(),
            Self::Mentions(scope) | Self::Role(scope, _) => scope,
            Self::Conversation(_) | Self::Choices => Scope::Community,
        }
    }

    /// Whether a rotation can give it another address.
    pub fn moves(self) -> bool {
        !matches!(self, Self::Conversation(_) | Self::Choices)
    }

    pub fn topic(self) -> Topic {
        match self {
            Self::Channel(_) | Self::Conversation(_) => Topic::Chat,
            Self::Mentions(_) | Self::Role(..) | Self::Choices => Topic::Mentions,
        }
    }
}

/// What is owed at one address.
#[derive(Debug, Clone, Copy)]
pub struct Debt {
    pub target: Target,
    /// The first epoch that had it.
    pub epoch: EventId,
    /// The Unix second from which its messages are owed, and the last in which any can have been sent.
    pub since: u64,
    pub until: u64,
}

#[derive(Debug)]
struct Address {
    debt: Debt,
    /// The relays that have shown its backlog, or that owe nothing here.
    shown: RelaySet,
    /// Set once a rotation has replaced it.
    former: Option<Former>,
    /// When that was, if we were listening there.
    left_at: Option<Duration>,
}

impl Address {
    fn is_waiting(&self) -> bool {
        self.former.is_some_and(|former| !former.is_listening())
    }

    /// The relays from which a turn would bring nothing. Until its senders have moved, a second one would be too soon.
    fn done(&self, now: Duration) -> RelaySet {
        self.former.and_then(|former| former.read_by(now)).unwrap_or(self.shown)
    }

    fn needs_turn(&self, relays: RelaySet, now: Duration) -> bool {
        self.is_waiting() && !(relays - self.done(now)).is_empty()
    }

    fn is_unread_on(&self, relays: RelaySet) -> bool {
        self.former.is_some_and(|former| !(relays - former.read()).is_empty())
    }
}

#[derive(Debug, Default)]
pub struct Addresses(BTreeMap<Tag, Address>);

impl Addresses {
    /// The Unix second from which an address is owed.
    pub fn since(&self, tag: &Tag) -> Option<u64> {
        self.0.get(tag).map(|address| address.debt.since)
    }

    pub fn add_current(&mut self, tag: Tag, debt: Debt) {
        self.add(tag, Address { debt, shown: RelaySet::default(), former: None, left_at: None });
    }

    /// The `exempt` relays had been read past its time before.
    pub fn add_former(&mut self, tag: Tag, debt: Debt, exempt: RelaySet, now: Duration) {
        let exempt = self.0.get(&tag).map_or(exempt, |known| exempt & known.shown);
        let left_at = self.0.get(&tag).and_then(|known| known.left_at);
        self.add(
            tag,
            Address { debt, shown: exempt, former: Some(Former::waiting(now, exempt)), left_at },
        );
    }

    fn add(&mut self, tag: Tag, mut address: Address) {
        address.debt.since = address.debt.since.min(self.since(&tag).unwrap_or(u64::MAX));
        self.0.insert(tag, address);
    }

    /// A rotation has moved `scope` to other addresses.
    pub fn leave(&mut self, scope: Scope, now: Duration) {
        let has_moved = |target: Target| target.scope() == scope && target.moves();
        for address in self.0.values_mut().filter(|each| has_moved(each.debt.target)) {
            if address.former.is_none() {
                address.former = Some(Former::waiting(now, RelaySet::default()));
                address.left_at = Some(now);
            }
        }
    }

    /// Forgets what has been read, because the relays have other numbers now.
    pub fn renumber(&mut self, now: Duration, exempt: impl Fn(&Debt) -> RelaySet) {
        for Address { debt, shown, former, .. } in self.0.values_mut() {
            *shown = exempt(debt);
            *former = former.map(|_| Former::waiting(now, *shown));
        }
    }

    pub fn retain(&mut self, is_wanted: impl Fn(Target) -> bool) {
        self.0.retain(|_, address| is_wanted(address.debt.target));
    }

    /// In order.
    pub fn listened(&self) -> impl Iterator<Item = (Tag, &Debt)> + Clone {
        let listened = self.0.iter().filter(|(_, address)| !address.is_waiting());
        listened.map(|(&tag, address)| (tag, &address.debt))
    }

    pub fn has_former(&self) -> bool {
        self.0.values().any(|address| address.former.is_some())
    }

    /// `hearing` gives the relays from which we have all of a stream under its present filter.
    pub fn hear(&mut self, hearing: impl Fn(Topic) -> RelaySet) {
        for address in self.0.values_mut().filter(|address| !address.is_waiting()) {
            address.shown = address.shown | hearing(address.debt.target.topic());
        }
    }

    /// Forgets the former addresses that `is_over` picks, of those that are listened at or have waited their time.
    pub fn retire(&mut self, now: Duration, mut is_over: impl FnMut(&Debt, &mut Former) -> bool) {
        self.0.retain(|_, Address { debt, former, .. }| match former {
            Some(former) if former.is_listening() || former.has_lapsed(now) => {
                !is_over(debt, former)
            }
            _ => true,
        });
    }

    /// Listens at up to `room` former addresses, among those that some relay in `reach` has yet to be read at.
    pub fn fill(&mut self, room: usize, reach: RelaySet, now: Duration) {
        let taken = self.0.values().filter_map(|each| each.former).filter(Former::is_listening);
        let room = room.saturating_sub(taken.count());
        let waiting = self.0.values_mut().filter(|address| address.is_waiting());
        // Before any relay is in reach, what all of them owe goes into the first filter.
        let wanted = waiting.filter(|each| each.shown.is_empty() || each.is_unread_on(reach));
        wanted.take(room).flat_map(|each| &mut each.former).for_each(|former| former.listen(now));
    }

    /// Gives up to half of the `room` to the addresses that were left last, while senders may still be using them.
    pub fn keep_latest(&mut self, room: usize, now: Duration) {
        let left_at =
            |address: &Address| address.left_at.filter(|&at| now < at + FORMER_ADDRESS_WAIT);
        if !self.0.values().any(|address| address.is_waiting() && left_at(address).is_some()) {
            return;
        }
        let mut former = Vec::from_iter(self.0.values_mut().filter(|it| it.former.is_some()));
        former.sort_by_key(|address| Reverse(left_at(address)));
        let kept = former.partition_point(|address| left_at(address).is_some()).min(room / 2);
        // Those that make way must not be the ones whose turn it is.
        former[kept..].sort_by_key(|address| address.done(now).len());
        let mut taken = 0;
        for address in former {
            let Some(former) = &mut address.former else { continue };
            if taken < kept && !former.is_listening() {
                former.listen(now);
            } else if taken == room {
                former.wait();
            }
            taken += usize::from(former.is_listening());
        }
    }

    /// Whether one of these relays, which have finished the present turn, is needed for another.
    pub fn wants_turn(&self, finished: RelaySet, now: Duration) -> bool {
        self.0.values().any(|address| address.needs_turn(finished, now))
    }

    pub fn next_turn(&mut self, room: usize, finished: RelaySet, now: Duration) {
        let wanted = self.0.iter().filter(|(_, address)| address.needs_turn(finished, now));
        let wanted = Vec::from_iter(wanted.map(|(&tag, _)| tag).take(room));
        for (tag, address) in &mut self.0 {
            let Some(former) = &mut address.former else { continue };
            if wanted.binary_search(tag).is_ok() { former.listen(now) } else { former.wait() }
        }
    }

    /// Whether at least `count` of `relays` have shown the backlog at every address that `picks` picks.
    pub fn are_shown(
        &self,
        picks: impl Fn(Target) -> bool,
        relays: RelaySet,
        count: usize,
    ) -> bool {
        let mut picked = self.0.values().filter(|address| picks(address.debt.target));
        picked.all(|address| (address.shown & relays).len() >= count)
    }

    /// Whether one of these relays may hold something for `topic` that its present filter leaves out.
    pub fn leaves_out(&self, topic: Topic, relays: RelaySet) -> bool {
        let mut waiting = self.0.values().filter(|address| address.is_waiting());
        waiting.any(|each| each.debt.target.topic() == topic && each.is_unread_on(relays))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::FORMER_ADDRESS_PATIENCE;

    const ROOM: usize = 2;
    const START: Duration = Duration::ZERO;
    const DEBT: Debt = Debt {
        target: Target::Mentions(Scope::Community),
        epoch: EventId([0; 32]),
        since: 0,
        until: u64::MAX,
    };

    fn first(count: usize) -> RelaySet {
        RelaySet::ALL.iter().take(count).collect()
    }

    /// A current address, numbered 0, and so many former ones.
    fn with_former(count: u8, exempt: RelaySet) -> Addresses {
        let mut addresses = Addresses::default();
        addresses.add_current(Tag([0; 16]), DEBT);
        (1..=count).for_each(|n| addresses.add_former(Tag([n; 16]), DEBT, exempt, START));
        addresses
    }

    fn listened(addresses: &Addresses) -> Vec<u8> {
        addresses.listened().map(|(tag, _)| tag.0[0]).collect()
    }

    #[test]
    fn turns_go_on_without_three_dead_relays_and_come_again_once_senders_have_moved() {
        let (mut addresses, alive) = (with_former(5, first(0)), first(5));
        addresses.fill(ROOM, alive, START);
        for turn in [&[0, 1, 2][..], &[0, 3, 4], &[0, 5]] {
            assert_eq!(listened(&addresses), turn);
            assert!(!addresses.are_shown(|_| true, first(8), 5));
            addresses.hear(|_| alive);
            if addresses.wants_turn(alive, START) {
                addresses.next_turn(ROOM, alive, START);
            }
        }
        assert!(addresses.are_shown(|_| true, first(8), 5));
        assert!(!addresses.wants_turn(alive, START));
        assert!(addresses.leaves_out(Topic::Mentions, alive));
        assert!(addresses.wants_turn(alive, FORMER_ADDRESS_WAIT));
        assert!(addresses.wants_turn(first(6), START));
    }

    #[test]
    fn an_address_that_only_a_dead_relay_owes_waits_for_it_however_long() {
        let (mut addresses, late) = (with_former(1, first(7)), 100 * FORMER_ADDRESS_PATIENCE);
        addresses.retire(late, |_, _| true);
        addresses.fill(ROOM, first(7), late);
        assert_eq!(listened(&addresses), [0]);
        assert!(!addresses.leaves_out(Topic::Mentions, first(7)));
        assert!(addresses.leaves_out(Topic::Mentions, first(8)));
        addresses.fill(ROOM, first(8), late);
        assert_eq!(listened(&addresses), [0, 1]);
    }

    #[test]
    fn a_rotation_leaves_no_more_former_addresses_in_the_filter_than_it_has_room_for() {
        let mut addresses = Addresses::default();
        (0..5).for_each(|number| addresses.add_current(Tag([number; 16]), DEBT));
        addresses.leave(Scope::Community, START);
        addresses.fill(ROOM, first(8), START);
        assert_eq!(listened(&addresses).len(), ROOM);
    }
}
