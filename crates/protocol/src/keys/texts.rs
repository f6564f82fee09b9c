//! The chain of text keys, and what hangs on it: texts and address secrets.

use rand::CryptoRng;

use super::keyring::rotation;
use super::survey::id_of;
use super::{Inheritance, Keyring, Refusal, SignedHeader, TextKey};
use crate::authority::{Authority, Verdict};
use crate::control::SealedText;
use crate::crypto::Secret;
use crate::ids::{EventId, Scope};
use crate::publish::Destination;

/// How much of its epoch's id a text starts with. Ids that share it are all tried, so grinding gains nothing.
pub const REFERENCE_BYTES: usize = 6;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum TextError {
    #[error("the text's key is not known yet")]
    NoKey,
    #[error("the text is damaged")]
    Damaged,
}

impl Keyring {
    /// Seals under the text key of `epoch`. `context` says what the text is for, so that it cannot be moved elsewhere.
    pub fn seal_text(
        &self,
        epoch: EventId,
        context: &[u8],
        text: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<SealedText, TextError> {
        let sealed =
            self.text_key(epoch).ok_or(TextError::NoKey)?.sealing_key().seal(text, context, rng);
        Ok([&epoch.0[..REFERENCE_BYTES], &sealed].concat().into())
    }

    /// It goes up whenever more texts may open.
    pub fn text_keys_known(&self) -> usize {
        self.epochs.len() + self.older.len()
    }

    pub fn open_text(&self, context: &[u8], sealed: &[u8]) -> Result<Vec<u8>, TextError> {
        let (reference, sealed) =
            sealed.split_at_checked(REFERENCE_BYTES).ok_or(TextError::Damaged)?;
        let known = self.epochs.starting_with(reference).map(|(_, it)| it.text_key.sealing_key());
        let mut keys = known.chain(self.older_keys(reference)).peekable();
        keys.peek().ok_or(TextError::NoKey)?;
        keys.find_map(|key| key.open(sealed, context).ok()).ok_or(TextError::Damaged)
    }

    /// How many epochs we have the text keys of. It only grows.
    pub fn opened_count(&self) -> usize {
        self.epochs.len()
    }

    /// The secret from which the addresses of channels derive in `epoch`.
    pub fn address(&self, authority: &Authority, epoch: EventId) -> Option<Secret> {
        let known = self.epochs.get(&epoch.0)?;
        known.address.get().cloned().or_else(|| {
            let address = known.text_key.address(&rotation(authority, epoch).ok()?.header);
            Some(known.address.get_or_init(|| address).clone())
        })
    }

    /// Where messages go that are sealed under `epoch` of their channel's scope.
    pub fn destination(&self, authority: &Authority, epoch: EventId) -> Option<Destination> {
        let address_secret = self.address(authority, epoch)?;
        Some(Destination { address_secret, write_key: self.text_key(epoch)?.write_key() })
    }

    /// Every address secret of `scope` that we can find, oldest first, with the first epoch that used it.
    pub fn addresses(&self, authority: &Authority, scope: Scope) -> Vec<(EventId, Secret)> {
        self.spans(authority, scope).into_iter().map(|span| (span.first(), span.secret)).collect()
    }

    /// What the next rotation of `scope` should pass on. One who lacks the current text key renews the addresses.
    ///
    /// It links to every text key that we know and no sound link leads to. That is usually the current one alone,
    /// but also takes in rival epochs, and mends what a hostile or keyless rotator broke.
    pub fn inheritance(
        &self,
        authority: &Authority,
        scope: Scope,
        renew_addresses: bool,
    ) -> Inheritance {
        let survey = self.surveyed(authority, scope);
        let unreached = survey.unreached.iter().rev().map(id_of);
        let mut text_keys = Vec::from_iter(
            unreached.filter_map(|epoch| Some((epoch, self.text_key(epoch)?.clone()))),
        );
        let current = authority.epoch(scope);
        text_keys.sort_by_key(|(epoch, _)| Some(*epoch) != current);
        let kept = current.filter(|_| !renew_addresses);
        Inheritance { address: kept.and_then(|epoch| self.address(authority, epoch)), text_keys }
    }

    /// The counting epochs of `scope` to whose text keys no link has led, newest first. Opening one leads on to its
    /// past, and lets our next rotation link to it. A rival that lost is here until someone does that.
    pub fn unlinked(&self, authority: &Authority, scope: Scope) -> Vec<EventId> {
        let lacking = self.lacking(authority, scope).into_iter().rev();
        lacking.filter(|&epoch| authority.verdict(epoch).is_some_and(Verdict::counts)).collect()
    }

    /// The rotations of `scope`, void ones too, whose text keys we lack. The lowest is first.
    pub fn lacking(&self, authority: &Authority, scope: Scope) -> Vec<EventId> {
        self.surveyed(authority, scope).lacking.iter().map(id_of).collect()
    }

    /// A link may name a void or losing rotation that was placed only after we had opened the one with the link.
    pub fn follow_links_again(&mut self, authority: &Authority) {
        for epoch in std::mem::take(&mut self.loose) {
            match (rotation(authority, epoch), self.text_key(epoch).cloned()) {
                (Ok(from), Some(key)) => self.follow_links(authority, from, key),
                (Err(Refusal::UnknownEpoch), _) => _ = self.loose.insert(epoch),
                _ => {}
            }
        }
    }

    /// Learns every text key that `key` leads to, checking each against its own rotation.
    pub(super) fn follow_links(&mut self, authority: &Authority, from: SignedHeader, key: TextKey) {
        let mut unvisited = vec![(from, key)];
        while let Some((later, key)) = unvisited.pop() {
            for link in &later.header.links {
                if self.text_key(link.epoch).is_some() {
                    continue;
                }
                let found = key.follow(link);
                match rotation(authority, link.epoch) {
                    Ok(earlier) if earlier.commits_to(&found) => {
                        self.insert(earlier.id, found.clone(), None);
                        unvisited.push((earlier, found));
                    }
                    Err(Refusal::UnknownEpoch) => _ = self.loose.insert(later.id),
                    _ => {}
                }
            }
        }
    }
}
