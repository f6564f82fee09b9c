//! The files of the posts that arrive while somebody is looking, with those that are hidden and so not stored.

use std::sync::{Arc, Mutex, Weak};

use foldhash::{HashMap, HashSet};
use folkmoot_client::{Arrival, Hidden};
use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId};
use folkmoot_protocol::message::{Body, Content};

use super::PostedBlob;
use crate::lock;

/// All three must match for a deletion to count.
type Name = (MessageId, ChannelId, MemberKey);

#[derive(Default)]
pub(crate) struct Sightings {
    posts: HashMap<Name, Vec<PostedBlob>>,
    deleted: HashSet<Name>,
}

impl Sightings {
    pub fn undeleted(&self) -> Vec<PostedBlob> {
        let standing = self.posts.iter().filter(|(name, _)| !self.deleted.contains(name));
        standing.flat_map(|(_, blobs)| blobs).cloned().collect()
    }
}

#[derive(Clone, Default)]
pub(crate) struct Lookouts(Arc<Mutex<Vec<Weak<Mutex<Sightings>>>>>);

impl Lookouts {
    /// What it gives is added to until it is dropped.
    pub fn begin(&self) -> Arc<Mutex<Sightings>> {
        let sightings = Arc::default();
        lock(&self.0).push(Arc::downgrade(&sightings));
        sightings
    }

    pub(super) fn note(&self, arrival: &Arrival) {
        let &Content { channel, author, ref body, .. } = &arrival.message.content;
        let (post, at_ms) = (arrival.message.id, arrival.at_ms);
        if let Some(parts) = body.post().filter(|parts| !parts.files.is_empty()) {
            let blobs = || parts.files.iter().flat_map(Attachment::blobs).cloned();
            let posted = |blob| PostedBlob { blob, post, channel, author, at_ms };
            self.tell(|all| {
                _ = all.posts.insert((post, channel, author), blobs().map(posted).collect())
            });
        } else if let Body::Delete { of } = *body
            && matches!(arrival.hidden, None | Some(Hidden::Unverified | Hidden::Purged))
        {
            self.tell(|all| _ = all.deleted.insert((of, channel, author)));
        }
    }

    fn tell(&self, change: impl Fn(&mut Sightings)) {
        lock(&self.0).retain(|each| each.upgrade().map(|all| change(&mut lock(&all))).is_some());
    }
}
