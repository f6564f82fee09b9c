//! A voucher's signed word: the checkpoint that he offers, and the vouchers whom he does not believe.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{CheckpointError, Offer, Warrant};
use crate::codec::{Codec, DecodeError};
use crate::codec_struct;
use crate::crypto::{self, SecretKey, Signature};
use crate::ids::{CommunityId, MemberKey};
use crate::limits::{MAX_CHECKPOINT_PARTS, MAX_VOUCHERS};

/// It also stands for the rules of what a checkpoint holds, since two that follow different rules have different digests.
const VERSION: u8 = 1;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Manifest {
    pub voucher: MemberKey,
    /// His greatest replaces the others.
    pub number: u64,
    pub offer: Option<Offer>,
    pub objections: Vec<MemberKey>,
}

codec_struct!(Manifest { voucher, number, offer, objections });

impl Manifest {
    /// `key` is the voucher's. Whoever keeps these bytes can show what he said.
    pub fn sign(&self, key: &SecretKey, community: CommunityId) -> Box<[u8]> {
        let signature = key.sign(&self.digest(community));
        ((VERSION, self.clone()), signature).to_bytes().into()
    }

    pub fn open(signed: &[u8], community: CommunityId) -> Result<Self, CheckpointError> {
        if let Some(&tag) = signed.first().filter(|&&version| version != VERSION) {
            return Err(DecodeError::Unknown { what: "manifest version", tag }.into());
        }
        let ((_, manifest), signature): ((u8, Self), Signature) = Codec::from_bytes(signed)?;
        let parts = manifest.offer.as_ref().map_or(0, |offer| offer.parts.len());
        if parts > MAX_CHECKPOINT_PARTS || manifest.objections.len() > MAX_VOUCHERS {
            return Err(DecodeError::TooLarge("the manifest").into());
        }
        let signed = manifest.voucher.verify(&manifest.digest(community), &signature);
        signed.map(|()| manifest).map_err(|_| CheckpointError::BadSignature)
    }

    fn digest(&self, community: CommunityId) -> [u8; 32] {
        crypto::hash("folkmoot/1/manifest", &[&community.0, &[VERSION], &self.to_bytes()])
    }

    /// The offers that a newcomer may use at the Unix second `now`, each with its voucher, the newest first.
    ///
    /// A base from the future is refused, since every real event would pass for one of its past.
    pub fn usable<'a>(all: &'a [Self], warrant: &Warrant, now: u64) -> Vec<(MemberKey, &'a Offer)> {
        let mut warranted = Vec::from_iter(all.iter().filter(|it| warrant.names(it.voucher)));
        warranted.sort_by_cached_key(|it| (it.number, it.to_bytes()));
        let newest = BTreeMap::from_iter(warranted.into_iter().map(|it| (it.voucher, it)));
        let is_believed = |voucher: &MemberKey| {
            *voucher == warrant.owner || !newest.values().any(|it| it.objections.contains(voucher))
        };
        let offers = newest.values().filter_map(|it| Some((it.voucher, it.offer.as_ref()?)));
        let mut offers = Vec::from_iter(offers.filter(|(by, it)| it.at <= now && is_believed(by)));
        offers.sort_by_key(|(by, offer)| (Reverse(offer.at), *by != warrant.owner));
        offers
    }
}
