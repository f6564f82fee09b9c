//! The sync that shows whether a relay has [dropped](crate::drops) some envelopes, or is only slow.

use std::time::Duration;

use folkmoot_feeds::{Priority, Request};

use super::Reading;
use crate::RelayId;
use crate::connection::Channel;
use crate::context::{Context, Timer};
use crate::drops::Doubt;

/// It waits behind chat, so sends do not go by it, and it still covers the feeds of a relay that is no longer the primary.
/// No other request has this priority, so it is within the relay's limit.
const PRIORITY: Priority = Priority::ChatIds;

const GATHERING: Duration = Duration::from_millis(150);

#[derive(Debug)]
pub struct Inquiry {
    pub request: u32,
    doubts: Vec<Doubt>,
}

impl Inquiry {
    /// Asks, if any doubts about this relay are due, or if the ids that it is holding are [wanted](crate::trust).
    pub fn begin(
        relay: RelayId,
        reading: &mut Reading,
        channel: &mut Channel,
        context: &mut Context,
    ) -> Option<Self> {
        if !channel.has_feeds() {
            return None;
        }
        let benefit = reading.primary.benefit_of_the_doubt(context);
        if context.trust.probed.take_if(|probed| *probed == relay).is_none() {
            // A little longer, or a liar would be asked about each one by itself.
            let at = reading.drops.oldest(relay, &reading.arrivals)? + benefit + GATHERING;
            if at > context.now {
                context.timers.set(Timer::Inquiry, at);
                return None;
            }
        }
        let request = channel.take_number();
        channel.send(Request::Sync { request, priority: PRIORITY }, context);
        Some(Self {
            request,
            doubts: reading.drops.take_until(relay, context.now.saturating_sub(benefit)),
        })
    }

    /// The relay has answered, so it has sent all that it had when it was asked.
    pub fn judge(self, relay: RelayId, reading: &mut Reading, context: &mut Context) {
        let Reading { arrivals, drops, primary, .. } = reading;
        let mut is_convicted = false;
        for dropped in self.doubts.iter().filter(|each| arrivals.has_come_without(&each.id, relay))
        {
            context.pacing.refund(dropped.class.is_chat().into());
            is_convicted |= drops.count(relay, dropped);
        }
        if is_convicted {
            drops.close(relay);
            primary.convict(relay);
        }
    }
}
