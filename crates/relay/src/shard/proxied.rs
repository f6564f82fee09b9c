//! The window of a reader of feeds behind a reverse proxy.
//!
//! A proxy acknowledges at once, and queues hundreds of kilobytes that nothing urgent can overtake. So we put pings among the
//! records, and the client's pongs say how far it has read.

use std::time::{Duration, Instant};

use super::unsent::Unsent;
use crate::limits::{PING_EVERY_BYTES, WIDE_WINDOW_BYTES};
use crate::socket::ping_frame;
use crate::tcp::Window;

/// Places are counted in bytes since the connection began.
#[derive(Debug, Default)]
pub struct FarEnd {
    pinged: Option<u64>,
    confirmed: u64,
    /// A ping whose round trip is being measured.
    timed: Option<(u64, Instant)>,
    /// The shortest that is known.
    round_trip: Option<Duration>,
}

impl FarEnd {
    /// Whether more records may follow the `written` bytes and `queue`. If not, a pong is owed.
    /// The first ping goes ahead of all records, so that it times an empty line.
    pub fn has_room(
        &mut self,
        written: u64,
        queue: &mut Unsent,
        is_wide: bool,
        now: Instant,
    ) -> bool {
        let end = written + queue.len() as u64;
        if self.pinged.is_none_or(|pinged| pinged + PING_EVERY_BYTES <= end) {
            ping_frame(&mut queue.frames, &end.to_be_bytes());
            self.pinged = Some(end);
            self.timed.get_or_insert((end, now));
        }
        let Window(window) = Window::for_round_trip(self.round_trip.unwrap_or_default());
        end < self.confirmed + if is_wide { WIDE_WINDOW_BYTES } else { window } as u64
    }

    /// A client may answer only the last of several pings, or none that we sent.
    pub fn take_pong(&mut self, payload: &[u8], now: Instant) {
        let place = payload.try_into().ok().map(u64::from_be_bytes);
        let Some(place) = place.filter(|&place| Some(place) <= self.pinged) else { return };
        self.confirmed = self.confirmed.max(place);
        if let Some((_, sent_at)) = self.timed.take_if(|(timed, _)| *timed <= place) {
            self.round_trip = Some(self.round_trip.unwrap_or(Duration::MAX).min(now - sent_at));
        }
    }
}
