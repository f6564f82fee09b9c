//! Fetching the signed originals of a reported post and of its edits. A device stores what a message says, but not its signature.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::ids::MessageId;
use folkmoot_protocol::message::{Decrypted, KeyRef, Proof};
use folkmoot_protocol::wire::{Received, Tag};

use crate::Reported;
use crate::core::Core;
use crate::keys::{Keys, address_use};
use crate::limits::{EVIDENCE_BYTES, EVIDENCE_MARGINS_S, SEARCH_AGAIN};
use crate::log::custody;
use crate::log::fold::Fold;
use crate::net::{Incoming, Purpose, Search, SearchId};
use crate::wake::{Change, Part};

#[derive(Debug, Default)]
pub struct Evidence {
    pub proofs: BTreeMap<MessageId, Proof>,
    searches: Vec<SearchId>,
    /// Which of [`EVIDENCE_MARGINS_S`] they have.
    margin: usize,
    bytes: usize,
    /// Too few relays have answered one of them.
    is_unsure: bool,
    failures: u32,
    again_at: Duration,
}

impl Evidence {
    pub fn receive(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        reported: &Reported,
        incoming: &Incoming,
    ) {
        if !self.searches.iter().any(|&search| core.net.is_from(search, incoming)) {
            return;
        }
        self.bytes += incoming.event.size();
        let found = open((core, fold, keys), reported, &incoming.event);
        let found = found.map(|proof| (proof.content().id(), proof)).filter(|(id, proof)| {
            self.lacking(reported).any(|(wanted, _)| wanted == *id)
                && proof.verify(core.address.community).is_ok()
        });
        if found.is_some() || self.bytes > EVIDENCE_BYTES {
            self.proofs.extend(found);
            core.io.raise(Change::Progress(Part::Reports));
        }
    }

    fn lacking(&self, reported: &Reported) -> impl Iterator<Item = (MessageId, u64)> {
        reported.versions.iter().copied().filter(|(id, _)| !self.proofs.contains_key(id))
    }

    /// Whether it has all, or all that the relays will give. It is asked no more after that.
    pub fn poll(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, reported: &Reported) -> bool {
        let is_buried = self.bytes > EVIDENCE_BYTES;
        if self.lacking(reported).next().is_none() || is_buried {
            self.cancel(core);
            return true;
        }
        let was_searching = !self.searches.is_empty();
        self.searches.retain(|&search| {
            let Some(found) = core.net.finished(search) else { return true };
            self.is_unsure |=
                !custody::has_heard_savers(core, fold, &found.without(core.net.emptied()));
            false
        });
        if !self.searches.is_empty() {
            return false;
        } else if std::mem::take(&mut self.is_unsure) {
            self.again_at = core.io.now + core.io.backoff(SEARCH_AGAIN, self.failures);
            (self.failures, self.bytes) = (self.failures + 1, 0);
        } else if was_searching {
            self.margin += 1;
        }
        let Some(&margin) = EVIDENCE_MARGINS_S.get(self.margin) else { return true };
        if !core.io.due(self.again_at) {
            return false;
        }
        let is_last = self.margin + 1 == EVIDENCE_MARGINS_S.len();
        for (_, date) in Vec::from_iter(self.lacking(reported)) {
            let (since, until) = (date.saturating_sub(margin), date.saturating_add(margin));
            let search = match fold.conversations.get(reported.channel) {
                // A sender can put any date on an envelope.
                Some(it) if is_last => Search::new(Purpose::Evidence, vec![it.pair.address()]),
                Some(it) => Search::new(Purpose::Evidence, vec![it.pair.address()])
                    .since(since)
                    .until(Some(until)),
                None => {
                    let used = address_use::of(fold, keys, reported.channel.scope()).into_iter();
                    let then = used.filter(|it| is_last || it.until >= since);
                    let tags = then.map(|it| Tag::channel(&it.span.secret, reported.channel));
                    let tags = tags.take(if is_last { usize::MAX } else { 2 }).collect();
                    Search::new(Purpose::Evidence, tags).since(since).until(Some(until))
                }
            };
            self.searches.push(core.net.search(search, &core.io));
        }
        false
    }

    pub fn cancel(&mut self, core: &mut Core) {
        self.searches.drain(..).for_each(|search| core.net.cancel(search));
    }
}

/// Its signature has yet to be checked.
fn open(
    (core, fold, keys): (&Core, &Fold, &Keys),
    reported: &Reported,
    event: &Received,
) -> Option<Proof> {
    let key = KeyRef::of(&event.content, &core.address.control).ok()?;
    let epoch = |named: &[u8]| keys.keyring.epoch_starting_with(named);
    let private = key.channel.map_or(Some(None), |named| epoch(&named).map(Some))?;
    let mut secret = keys.keyring.chat_key(epoch(&key.community)?, private)?;
    if let Some(conversation) = fold.conversations.get(reported.channel) {
        secret = conversation.pair.chat_key(&secret);
    }
    Some(Decrypted::open(&event.content, (key, &secret)).ok()?.into_proof(event.pubkey))
}
