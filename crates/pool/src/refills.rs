//! Not reading the chat again when a relay is refilled with it.
//!
//! A feed announces every copy that its relay is given, and we remember only the newest ids. So each follower would fetch all
//! the older chat a second time. Once one such copy has come, that relay is asked to leave out the rest.

use std::time::Duration;

use folkmoot_feeds::limits::REFILLED_AFTER;

use crate::context::Context;
use crate::relay::{Reading, Relay};
use crate::{Event, Receipt, RelayId, SmallMap, Source, StreamId};

/// Whatever a relay holds from `offset` on and is dated before `since` is a copy. We have been offered its original.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Floor {
    pub offset: u64,
    pub since: u64,
}

/// A floor comes from a sync that is this many seconds older than the last, since the copies may have begun just before that.
const FLOOR_LAG_S: u64 = 10;

#[derive(Debug, Default)]
pub struct Refills {
    /// The [`Floor::since`] of each relay's last sync, on any connection.
    heard: SmallMap<RelayId, u64>,
    /// On its present connection, the floor that it would be given, and the next.
    floors: SmallMap<RelayId, (Floor, Floor)>,
    /// A relay that has just announced an envelope long after its date, with that date.
    late: Option<(RelayId, StreamId, u64)>,
}

impl Refills {
    pub fn note(&mut self, event: &Event, relays: &SmallMap<RelayId, Relay>, context: &Context) {
        match event {
            Event::Synced(id) => {
                relays.get(id).into_iter().for_each(|it| self.synced(*id, it, context))
            }
            Event::Disconnected(id) => _ = self.floors.remove(id),
            Event::Delivered(delivery) if delivery.live => {
                let (Receipt { relay, source, .. }, date) =
                    (delivery.receipt, delivery.envelope.created_at);
                if date < copies_before(context.unix_ms / 1000)
                    && let Source::Stream(stream) = source
                {
                    self.late = Some((relay, stream, date));
                }
            }
            _ => {}
        }
    }

    fn synced(&mut self, id: RelayId, relay: &Relay, context: &Context) {
        let Some((at, offset)) = relay.synced_at().zip(relay.synced_offset()) else { return };
        let asked = Duration::from_millis(context.unix_ms).saturating_sub(context.now - at);
        let new = Floor { offset, since: copies_before(asked.as_secs()) };
        self.heard.insert(id, new.since);
        let (floor, next) = self.floors.get_or_insert_with(id, || (new, new));
        if next.since.saturating_add(FLOOR_LAG_S) <= new.since {
            *floor = std::mem::replace(next, new);
        }
    }

    pub fn forget(&mut self, relay: RelayId) {
        self.heard.remove(&relay);
    }

    /// Gives a floor to a relay that is being refilled.
    pub fn review(
        &mut self,
        relays: &mut SmallMap<RelayId, Relay>,
        reading: &mut Reading,
        context: &Context,
    ) {
        let Some((id, stream, date)) = self.late.take() else { return };
        let Some(&(Floor { offset, since }, _)) = self.floors.get(&id) else { return };
        // What only an absent relay was given must still reach us as a copy.
        let since = self.heard.values().copied().fold(since, u64::min);
        if date < since
            && context.clocks_agree
            && 2 * self.heard.len() > relays.len()
            && reading.streams.get(&stream).is_some_and(|stream| stream.class.is_chat())
            && let Some(relay) = relays.get_mut(&id).filter(|relay| relay.has_feeds())
        {
            relay
                .subscriptions
                .entry(stream)
                .and_modify(|it| it.raise_floor(date, Floor { offset, since }));
            reading.revision += 1;
        }
    }
}

/// What reaches a relay at this Unix second is a copy if it is dated before the result.
fn copies_before(unix_s: u64) -> u64 {
    unix_s.saturating_sub(REFILLED_AFTER.as_secs())
}
