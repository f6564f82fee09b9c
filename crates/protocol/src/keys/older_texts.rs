//! The keys to a checkpoint's texts. Links would lead to them, but only through rotations that a newcomer does not have yet.

use std::collections::BTreeSet;

use rand::CryptoRng;

use super::texts::REFERENCE_BYTES;
use super::{Keyring, TextError};
use crate::authority::{Authority, rotated_scope};
use crate::bells::Belfry;
use crate::checkpoint::Checkpoint;
use crate::codec::Codec;
use crate::crypto::Secret;
use crate::ids::{EventId, Scope};

/// How an epoch's id starts, and the key of its texts. That opens nothing else, and leads to no address.
pub(super) type OlderKey = ([u8; REFERENCE_BYTES], Secret);

impl Keyring {
    /// Those that we have and the community's [`Belfry`], sealed for whoever has the base's text key. Private channels' are left out.
    pub fn older_text_keys(
        &self,
        authority: &Authority,
        checkpoint: &Checkpoint,
        rng: &mut impl CryptoRng,
    ) -> Result<Box<[u8]>, TextError> {
        let is_public = |epoch| {
            authority.event(epoch).and_then(|it| rotated_scope(it)) == Some(Scope::Community)
                && authority.in_past(epoch, checkpoint.base().id())
        };
        let starts = checkpoint.sealed_texts().filter_map(|sealed| sealed.first_chunk().copied());
        let mut keys = Vec::<OlderKey>::new();
        for start in BTreeSet::<[u8; REFERENCE_BYTES]>::from_iter(starts) {
            let known = self.epochs.starting_with(&start).filter(|it| is_public(EventId(it.0)));
            keys.extend(known.map(|(_, known)| (start, known.text_key.sealing_key())));
        }
        let plain = (keys, self.belfry(authority, Scope::Community)).to_bytes();
        Ok(self.wrapping_key(checkpoint.base().id())?.seal(&plain, &[], rng).into())
    }

    /// Has [`Self::open_text`] try them too. They are not saved.
    pub fn take_older_text_keys(&mut self, base: EventId, sealed: &[u8]) -> Result<(), TextError> {
        let bytes = self.wrapping_key(base)?.open(sealed, &[]).map_err(|_| TextError::Damaged)?;
        let (mut keys, belfry): (Vec<OlderKey>, _) =
            Codec::from_bytes(&bytes).map_err(|_| TextError::Damaged)?;
        keys.sort_by_key(|(start, _)| *start);
        (self.older, self.older_belfry) = (keys.into(), belfry);
        Ok(())
    }

    /// It comes from a scope's first epoch, so a provisional fold has only the voucher's word for it.
    pub fn belfry(&self, authority: &Authority, scope: Scope) -> Option<Belfry> {
        if authority.is_provisional() {
            return self.older_belfry.clone().filter(|_| scope == Scope::Community);
        }
        let mut counting = authority.rotations(scope).filter(|it| it.verdict.counts());
        counting.find_map(|rotation| self.text_key(rotation.event.id())).map(Belfry::new)
    }

    pub(super) fn older_keys(&self, start: &[u8]) -> impl Iterator<Item = Secret> {
        let from = self.older.partition_point(|(each, _)| each[..] < *start);
        let found = self.older[from..].iter().take_while(move |(each, _)| each[..] == *start);
        found.map(|(_, key)| key.clone())
    }

    fn wrapping_key(&self, base: EventId) -> Result<Secret, TextError> {
        Ok(self.text_key(base).ok_or(TextError::NoKey)?.0.derive("folkmoot/1/older-texts", &[]))
    }
}
