//! What the first copy of an envelope says of the primary, by when and how it came.

use std::time::Duration;

use crate::api::Late;
use crate::context::Context;
use crate::drops::Drops;
use crate::primary::Primary;
use crate::stream::Queue;
use crate::{RelayId, RelaySet, Stream};

/// A reader who lets the primary gather envelopes for this long has no chat to judge it by.
const IDLE_BATCH: Duration = Duration::from_secs(1);

/// How an envelope of a stream came.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Route {
    Feed,
    Request(Queue),
}

#[derive(Debug, Clone, Copy)]
pub struct FirstCopy {
    pub relay: RelayId,
    pub route: Route,
    pub has_feeds: bool,
    /// When a feed first announced it.
    pub announced: Option<Duration>,
    pub listed_by: RelaySet,
    /// The primary is asked to send such envelopes whole.
    pub was_owed: bool,
}

impl FirstCopy {
    /// Says whether the primary should have sent it sooner.
    pub fn weigh(
        self,
        stream: &Stream,
        primary: &mut Primary,
        drops: &mut Drops,
        context: &mut Context,
    ) -> Option<Late> {
        let (now, class) = (context.now, stream.class);
        let lag_at = |time: Duration| time.saturating_sub(self.announced.unwrap_or(time));
        let is_fetched = self.route != Route::Feed;
        let judged_at = if is_fetched { now } else { context.looks.before };
        let is_prompt = lag_at(judged_at) < stream.grace(context);
        if class.is_chat()
            && matches!(self.route, Route::Feed | Route::Request(Queue::Late | Queue::Spread))
        {
            context.trust.note_chat(!is_fetched, now);
        }
        match self.route {
            _ if !class.is_chat() || !self.has_feeds => {}
            Route::Feed => context.pacing.note_pushed(lag_at(context.looks.last), is_prompt, now),
            Route::Request(Queue::Late | Queue::Spread) => {
                context.pacing.note_fetched(lag_at(now), context.round_trip)
            }
            Route::Request(Queue::Gap | Queue::Turn) => {}
        }
        let is_primarys = primary.current() == Some(self.relay);
        if is_prompt && !is_fetched {
            if is_primarys {
                primary.count_prompt(self.relay);
                drops.count_prompt(self.relay);
            }
            return None;
        }
        // When every relay is behind, the primary's late copy still beats a fetch, and a change would only lose its queue.
        let was_left_to_it = class.is_chat() && context.pacing.is_spent();
        let is_at_fault = self.was_owed && (!is_primarys || was_left_to_it);
        let owing = primary.owing(self.announced?).filter(|_| is_at_fault)?;
        // A sync has control events fetched before they are late. The primary may have dropped those too.
        let is_counted = !is_prompt;
        Some(Late {
            primary: owing,
            is_counted,
            has_scored: is_counted && primary.count_late(owing, now),
            was_listed: self.listed_by.contains(owing),
            class,
            is_rare: stream.batch.is_some_and(|batch| batch.whole >= IDLE_BATCH),
        })
    }
}
