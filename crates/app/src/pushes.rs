//! Hands each push to every connection. One that falls behind is given the state afresh, and what no state would tell it.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Weak};

use folkmoot_session::api::{Progress, Push};
use tokio::sync::Notify;

use crate::limits::{ENDINGS_BACKLOG, MENTIONS_BACKLOG, PUSH_BACKLOG};
use crate::lock;

#[derive(Clone, Default)]
pub struct Pushes(Arc<Mutex<Vec<Weak<Mailbox>>>>);

#[derive(Default)]
pub struct Mailbox {
    queue: Mutex<Queue>,
    bell: Notify,
}

#[derive(Default)]
struct Queue {
    pushes: VecDeque<Arc<Push>>,
    has_dropped: bool,
}

impl Pushes {
    pub fn subscribe(&self) -> Arc<Mailbox> {
        let mailbox = Arc::default();
        lock(&self.0).push(Arc::downgrade(&mailbox));
        mailbox
    }

    pub fn has_subscribers(&self) -> bool {
        lock(&self.0).iter().any(|mailbox| mailbox.strong_count() > 0)
    }

    pub fn send(&self, push: Push) {
        let push = Arc::new(push);
        lock(&self.0).retain(|mailbox| mailbox.upgrade().inspect(|it| it.put(&push)).is_some());
    }
}

/// How far behind a connection may be, and still be given this.
fn kept_within(push: &Push) -> usize {
    match push {
        Push::Delivery { delivery, .. } => match delivery.progress {
            Progress::Queued { .. } | Progress::Sending => 0,
            _ => ENDINGS_BACKLOG,
        },
        Push::Mention { .. } | Push::Direct { .. } | Push::Gap { .. } => MENTIONS_BACKLOG,
        _ => 0,
    }
}

impl Mailbox {
    fn put(&self, push: &Arc<Push>) {
        let mut queue = lock(&self.queue);
        queue.has_dropped |= queue.pushes.len() >= PUSH_BACKLOG;
        if !queue.has_dropped || queue.pushes.len() < kept_within(push) {
            queue.pushes.push_back(push.clone());
        }
        self.bell.notify_one();
    }

    /// Nothing if some were dropped, so that the state has to be read again. Safe to cancel.
    pub async fn next(&self) -> Option<Arc<Push>> {
        loop {
            {
                let mut queue = lock(&self.queue);
                let next = queue.pushes.pop_front();
                if next.is_some() || std::mem::take(&mut queue.has_dropped) {
                    return next;
                }
            }
            self.bell.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use folkmoot_client::{Hold, Progress as Stage};
    use folkmoot_protocol::ids::{ChannelId, CommunityId, MessageId};
    use folkmoot_session::api::Id;
    use folkmoot_session::present;
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn saved_message_stays_queued() {
        let pushes = Pushes::default();
        let mailbox = pushes.subscribe();
        for stage in [Stage::Queued(Hold::CatchingUp), Stage::Saved { acks: 3, relays: 3 }] {
            for _ in 0..3_000 {
                let (id, channel) = (MessageId([0; _]), ChannelId(Default::default()));
                let delivery = present::delivery(id, channel, None, stage.clone());
                pushes.send(Push::Delivery { community: Id(CommunityId([0; 32])), delivery });
            }
        }
        let until_told_to_reread = || mailbox.next().now_or_never().unwrap();
        let endings = std::iter::from_fn(until_told_to_reread).filter(|it| kept_within(it) > 0);
        assert_eq!(endings.count(), 3_000);
    }
}
