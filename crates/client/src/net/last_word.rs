//! Deciding what a community goes on from, once most of its relays have lost their data.
//!
//! No answer of theirs then rules out a removal that they had saved. Only the owner can go on, when every relay has answered. Her
//! device may have missed that removal too, even if it was running: a line that is cut looks like a relay that is killed. So she is asked.

use super::{Net, Relay, RelaySet};
use crate::io::Io;
use crate::record::Key;
use crate::wake::Change;

#[derive(Debug, Default)]
pub struct LastWord {
    /// We are the owner, or are about to be.
    is_ours: bool,
    /// The relays that she has chosen to go on with as they are, each until it is known to be sound. It is kept on disk.
    accepted_urls: Vec<String>,
    accepted: RelaySet,
}

impl Net {
    pub fn set_last_word(&mut self, is_ours: bool) {
        if std::mem::replace(&mut self.last_word.is_ours, is_ours) != is_ours {
            self.raise(Change::Readiness);
        }
    }

    pub fn restore_accepted(&mut self, urls: Vec<String>) {
        self.last_word.accepted_urls = urls;
        self.find_accepted();
    }

    pub(super) fn find_accepted(&mut self) {
        self.last_word.accepted = self.named(&self.last_word.accepted_urls);
    }

    /// Whether we may go on from our own log, though those that we have `read` are too few witnesses.
    pub(super) fn has_last_word(&self, read: RelaySet) -> bool {
        self.last_word.is_ours
            && read == self.listed
            && (self.listed - self.accounted_for()).len() < self.majority()
    }

    /// Whether nothing is left to wait for but the owner's [confirmation](Self::go_on).
    pub fn awaits_owner(&self) -> bool {
        self.last_word.is_ours
            && self.read() == self.listed
            && !self.is_on_doubted_list()
            && (self.emptied() - self.awaiting_vouchers() - self.accounted_for()).len()
                >= self.majority()
    }

    /// The owner takes the relays that have answered as they are, and also these `others`.
    pub fn go_on(&mut self, others: impl IntoIterator<Item = String>, io: &mut Io) {
        let mut urls = self.last_word.accepted_urls.clone();
        urls.extend(self.urls_of(self.read() - self.witnesses()).into_iter().chain(others));
        self.keep_accepted(urls, io);
    }

    /// We have signed this list. That took enough witnesses or a rescue, and a relay that is new to it has saved nothing for us.
    pub fn note_own_list(&mut self, mut urls: Vec<String>, io: &mut Io) {
        let listed = self.urls_of(self.listed);
        urls.retain(|url| !listed.contains(url));
        self.go_on(urls, io);
    }

    fn keep_accepted(&mut self, mut urls: Vec<String>, io: &mut Io) {
        urls.sort();
        urls.dedup();
        if urls != self.last_word.accepted_urls {
            match urls.is_empty() {
                true => io.delete(Key::Accepted),
                false => io.put(Key::Accepted, &urls),
            }
            self.last_word.accepted_urls = urls;
            self.find_accepted();
            self.raise(Change::Relays);
        }
    }

    /// The relays that have lost nothing which we lack, as far as the owner cares.
    fn accounted_for(&self) -> RelaySet {
        self.sound() | self.last_word.accepted
    }

    /// The witnesses, and the stores that we trust though they have yet to be filled.
    fn sound(&self) -> RelaySet {
        let is_kept = |relay: &Relay| {
            relay.present_date().is_some() && !relay.has_rewound && relay.restored_at.is_none()
        };
        self.witnesses() | (self.select(is_kept) & self.with_trusted_stores())
    }

    /// An acceptance must not cover a relay's next loss.
    pub(super) fn watch_accepted(&mut self, io: &mut Io) {
        let done = self.last_word.accepted & self.read() & self.sound();
        if !done.is_empty() {
            let (done, mut urls) = (self.urls_of(done), self.last_word.accepted_urls.clone());
            urls.retain(|url| !done.contains(url));
            self.keep_accepted(urls, io);
        }
    }
}
