//! Lends large receive buffers to the few connections that are sending much.
//!
//! The kernel fills a receive buffer whether or not the shard has time to look, so no census can bound that memory. Only the
//! buffers' sizes can.

use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::{ConnectionKey, Shard};
use crate::limits::{
    MAX_UPLOADERS, RECEIVE_BUFFER_BYTES, UPLOAD_BUFFER_BYTES, WIDE_RECEIVE_BUFFER_BYTES,
};
use crate::tcp;

/// A read of this size shows that the small buffer may be holding the client back.
const LARGE_READ_BYTES: usize = RECEIVE_BUFFER_BYTES / 4;

/// A large buffer is taken back this long after the last large read.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// The connections that have a large buffer, each with the time of its last large read.
pub type Uploaders = HashMap<ConnectionKey, Instant>;

impl Shard<'_> {
    pub(super) fn note_read(&mut self, key: ConnectionKey, length: usize) {
        let may_have_one = |shard: &Self| {
            shard.uploaders.len() * shard.shared.mailboxes.len() < MAX_UPLOADERS
                || shard.uploaders.contains_key(&key)
        };
        if length >= LARGE_READ_BYTES
            && may_have_one(self)
            && self.uploaders.insert(key, self.now).is_none()
        {
            self.fit_receive_buffer(key);
        }
    }

    pub(super) fn take_back_buffers(&mut self) {
        let ended = self.uploaders.extract_if(|&key, last_large_read| {
            let has_input = self.connections.get(key).is_some_and(|each| each.has_input);
            *last_large_read + KEPT_FOR <= self.now && !has_input
        });
        for (key, _) in Vec::from_iter(ended) {
            self.fit_receive_buffer(key);
        }
    }

    pub(super) fn fit_receive_buffer(&self, key: ConnectionKey) {
        let bytes = match self.uploaders.contains_key(&key) {
            true if self.is_wide(key) => WIDE_RECEIVE_BUFFER_BYTES,
            true => UPLOAD_BUFFER_BYTES,
            false => RECEIVE_BUFFER_BYTES,
        };
        if let Some(socket) = self.connections.get(key).and_then(|each| each.wire.socket()) {
            tcp::set_receive_buffer(socket, bytes);
        }
    }
}
