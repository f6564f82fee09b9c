//! Messages that the client has cancelled or given up, and that the disk may still have as queued.
//!
//! After a crash such a message would be sent. So it counts as queued until the disk has its ending.

use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use folkmoot_client::{Hold, Progress};
use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_protocol::message::Content;
use folkmoot_session::timeline::Update;
use tokio::sync::{broadcast, watch};

use crate::lock;
use crate::store::StateWriter;

struct Ending {
    channel: ChannelId,
    progress: Progress,
    sender: Option<watch::Sender<Progress>>,
    /// The disk has refused it once, so all earlier news of the message has had its turn.
    is_overdue: bool,
}

#[derive(Default)]
struct Unstored {
    endings: HashMap<MessageId, Ending>,
    /// The client no longer lists these.
    cancelled: HashMap<MessageId, Content>,
}

pub(super) struct Endings {
    unstored: Mutex<Unstored>,
    updates: broadcast::Sender<Update>,
}

impl Endings {
    pub fn new(updates: broadcast::Sender<Update>) -> Arc<Self> {
        Arc::new(Self { unstored: Mutex::default(), updates })
    }

    pub fn contains(&self, id: MessageId) -> bool {
        let unstored = lock(&self.unstored);
        unstored.endings.contains_key(&id) || unstored.cancelled.contains_key(&id)
    }

    /// For a message that has just been cancelled.
    pub fn keep_listed(&self, content: Content) {
        lock(&self.unstored).cancelled.insert(content.id(), content);
    }

    /// Call it on the driver's task, in the batch that deletes the message.
    pub fn announce_once_stored(
        self: &Arc<Self>,
        writer: &StateWriter,
        id: MessageId,
        channel: ChannelId,
        progress: Progress,
        sender: Option<watch::Sender<Progress>>,
    ) {
        let ending = Ending { channel, progress, sender, is_overdue: false };
        lock(&self.unstored).endings.insert(id, ending);
        let (first_try, later_try) = (self.clone(), self.clone());
        writer.then(move |durable| match durable {
            Ok(()) => first_try.announce(id),
            Err(_) => {
                let mut unstored = lock(&first_try.unstored);
                unstored.endings.entry(id).and_modify(|ending| ending.is_overdue = true);
            }
        });
        // On a first try this runs before any `then`, and would overtake "queued".
        writer.once_stored(move || {
            if lock(&later_try.unstored).endings.get(&id).is_some_and(|ending| ending.is_overdue) {
                later_try.announce(id);
            }
        });
    }

    /// The disk does not have the message.
    pub fn announce(&self, id: MessageId) {
        let mut unstored = lock(&self.unstored);
        unstored.cancelled.remove(&id);
        if let Some(Ending { channel, progress, sender, .. }) = unstored.endings.remove(&id) {
            if let Some(sender) = sender {
                sender.send_replace(progress.clone());
            }
            _ = self.updates.send(Update::Outbox { id, channel, progress });
        }
    }

    /// The client's `outbox`, as the disk has it.
    pub fn as_stored(&self, mut outbox: Vec<(Content, Progress)>) -> Vec<(Content, Progress)> {
        let Unstored { endings, cancelled } = &*lock(&self.unstored);
        let queued = Progress::Queued(Hold::CatchingUp);
        outbox.retain(|(content, _)| !cancelled.contains_key(&content.id()));
        for (content, progress) in &mut outbox {
            if endings.contains_key(&content.id()) {
                *progress = queued.clone();
            }
        }
        outbox.extend(cancelled.values().map(|content| (content.clone(), queued.clone())));
        outbox
    }
}
