//! A message that has been opened, and is yet to be judged or to be judged again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::message::Message;

use crate::limits::{BYTES_AHEAD_OF_LONG_TEXT, HELD_COUNT, LONG_TEXT};
use crate::net::RelaySet;

/// How a message reached us.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Live,
    /// It was sent while we were not listening.
    Backlog,
    History,
}

#[derive(Debug, Clone)]
pub struct Held {
    pub message: Arc<Message>,
    pub way: Way,
    /// When its envelope came, and when it was opened.
    pub arrived: Duration,
    pub since: Duration,
    /// If it has been passed on with a mark, the Unix second at which it was then taken to have been sent.
    pub at: Option<u64>,
    /// It came live, too late to be believed. These relays had not been read since its date, and may have had it all along.
    pub unread: RelaySet,
}

/// Returns those that were dropped to make room.
pub fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, held: fn(&T) -> &Held) -> Vec<T> {
    let length = |item: &T| held(item).message.content.body.weight();
    let mut ahead = if length(&item) > LONG_TEXT { queue.iter().map(length).sum() } else { 0 };
    let mut dropped = Vec::new();
    while (queue.len() >= HELD_COUNT || ahead > BYTES_AHEAD_OF_LONG_TEXT)
        && let Some(oldest) = queue.pop_front()
    {
        ahead = ahead.saturating_sub(length(&oldest));
        dropped.push(oldest);
    }
    queue.push_back(item);
    dropped
}
