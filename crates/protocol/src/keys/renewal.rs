//! Replacing the request key, so that former staff cannot read who asks to join.

use std::collections::{BTreeMap, BTreeSet};

use rand::CryptoRng;

use super::keyring::Name;
use super::wrap::xor;
use super::{Keyring, Piece, Renewal, Wrap};
use crate::authority::Authority;
use crate::codec::Codec;
use crate::crypto::{Secret, SecretKey};
use crate::ids::{EventId, MemberKey, PublicKey};
use crate::limits::{MAX_LINKS, MAX_REQUEST_KEY_HOLDERS};
use crate::request::{RequestKey, hint};

/// A renewal's piece: a throwaway key, and each holder's wrap beside the start of their key.
type Wraps = (PublicKey, Vec<([u8; 4], Wrap)>);

fn holder_pad(agreed: &Secret, ephemeral: PublicKey, holder: MemberKey) -> Secret {
    agreed.derive("folkmoot/1/request-wrap", &[&ephemeral.0, &holder.0])
}

fn link_pad(key: &RequestKey, place: usize) -> Secret {
    key.0.secret().derive("folkmoot/1/request-link", &[&[place as u8]])
}

fn unwrap(pad: &Secret, wrap: &Wrap) -> Option<RequestKey> {
    SecretKey::from_secret(&Secret(xor(&pad.0, wrap))).ok().map(RequestKey)
}

impl Renewal {
    /// Those to whom a renewal made now gives its key, seniors first.
    pub fn holders(authority: &Authority) -> impl Iterator<Item = MemberKey> {
        let staff = authority.staff().into_iter().map(|(key, _)| key);
        staff.filter(|&key| authority.has_powers(key)).take(MAX_REQUEST_KEY_HOLDERS)
    }

    /// Its key, if `piece` gives that to `me`.
    pub fn open(&self, me: &SecretKey, piece: &Piece) -> Option<RequestKey> {
        let (ephemeral, wraps) = Wraps::from_bytes(piece.bytes()).ok()?;
        let pad = holder_pad(&me.agree(&ephemeral).ok()?, ephemeral, me.public());
        let ours = wraps.iter().filter(|(start, _)| *start == hint(me.public()));
        ours.filter_map(|(_, wrap)| unwrap(&pad, wrap)).find(|key| key.public() == self.key)
    }

    fn linked_secrets(&self, key: &RequestKey) -> impl Iterator<Item = Secret> {
        let links = self.links.iter().enumerate();
        links.map(|(place, wrap)| Secret(xor(&link_pad(key, place).0, wrap)))
    }

    fn linked(&self, key: &RequestKey) -> Vec<RequestKey> {
        let keys = self.linked_secrets(key).map(|secret| SecretKey::from_secret(&secret));
        keys.flatten().map(RequestKey).collect()
    }
}

impl Keyring {
    pub fn request_key(&self, key: PublicKey) -> Option<&RequestKey> {
        self.request_keys.get(&key)
    }

    /// In the order of their public halves.
    pub fn request_keys(&self) -> impl ExactSizeIterator<Item = &RequestKey> {
        self.request_keys.values()
    }

    /// Takes a request key if the log names it, and all those that it leads to. Returns the ones that are new.
    pub fn learn_request_key(&mut self, authority: &Authority, key: RequestKey) -> Vec<RequestKey> {
        let mut named: BTreeMap<_, Vec<_>> =
            authority.first_request_key().map(|first| (first, Vec::new())).into_iter().collect();
        for (_, renewal) in authority.renewals().chain(authority.undone_renewals()) {
            named.entry(renewal.key).or_default().push(renewal);
        }
        let (mut unvisited, mut new) = (vec![key], Vec::new());
        while let Some(key) = unvisited.pop() {
            let public = key.public();
            if let Some(renewals) = named.get(&public)
                && self.request_keys.insert(public, key.clone()).is_none()
            {
                self.unsaved.insert(Name::RequestKey(public));
                unvisited.extend(renewals.iter().flat_map(|renewal| renewal.linked(&key)));
                new.push(key);
            }
        }
        new
    }

    /// The secrets that the counting renewals which a `void` rotation has not seen link to, as far as we have their keys.
    fn request_links_beside(
        &self,
        authority: &Authority,
        void: EventId,
    ) -> impl Iterator<Item = Secret> {
        let later = authority.renewals().take_while(move |&(it, _)| !authority.in_past(it, void));
        let counting = later.filter(|&(it, _)| authority.event_rank(it).is_some());
        let links =
            |it: Renewal| Some(Vec::from_iter(it.linked_secrets(self.request_key(it.key)?)));
        counting.filter_map(move |(_, renewal)| links(renewal)).flatten()
    }

    /// Whether we hold the key of a `void` rotation's renewal, and none of those leads to it.
    pub fn is_unlinked(&self, authority: &Authority, void: EventId, key: PublicKey) -> bool {
        self.request_key(key).is_some_and(|key| {
            self.request_links_beside(authority, void).all(|secret| secret.0 != key.0.secret().0)
        })
    }

    /// That key, if one does. We may have followed its links before the log named it.
    pub fn linked_request_key(
        &self,
        authority: &Authority,
        void: EventId,
        key: PublicKey,
    ) -> Option<RequestKey> {
        let all =
            self.request_links_beside(authority, void).flat_map(|it| SecretKey::from_secret(&it));
        all.map(RequestKey).find(|it| it.public() == key)
    }

    /// Makes a request key for the present staff. The piece must be saved before a rotation names it.
    ///
    /// It links to every key that we know and that no known one leads to. That is usually the current one alone.
    pub fn renew_request_key(
        &self,
        authority: &Authority,
        rng: &mut impl CryptoRng,
    ) -> (Renewal, Piece) {
        let (mut known, mut linked) = (Vec::new(), BTreeSet::new());
        for (rotation, renewal) in authority.renewals().chain(authority.undone_renewals()) {
            let Some(key) = self.request_key(renewal.key) else { continue };
            known.push(key);
            // Later staff need not hold a void rotation. Comparing secrets spares a multiplication for every renewal.
            if authority.event_rank(rotation).is_some() {
                linked.extend(renewal.linked_secrets(key).map(|secret| secret.0));
            }
        }
        known.extend(authority.first_request_key().and_then(|first| self.request_key(first)));
        let current = authority.request_key();
        known.retain(|key| Some(key.public()) == current || !linked.contains(&key.0.secret().0));

        let (new, ephemeral) = (RequestKey(SecretKey::random(rng)), SecretKey::random(rng));
        let link =
            |(place, key): (usize, &&RequestKey)| xor(&link_pad(&new, place).0, &key.0.secret().0);
        let wrap = |holder: MemberKey| {
            let pad = holder_pad(&ephemeral.agree(&holder).ok()?, ephemeral.public(), holder);
            Some((hint(holder), xor(&pad.0, &new.0.secret().0)))
        };
        let wraps: Wraps =
            (ephemeral.public(), Renewal::holders(authority).filter_map(wrap).collect());
        let piece = Piece::new(&wraps.to_bytes());
        let links = known.iter().take(MAX_LINKS).enumerate().map(link).collect();
        (Renewal { key: new.public(), piece: piece.name(), links }, piece)
    }
}
