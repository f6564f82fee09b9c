//! Getting the request key whenever it changes, and saying when it must change again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use folkmoot_feeds::Priority;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{EventId, PublicKey, Scope};
use folkmoot_protocol::keys::{Pieces, Renewal, Tail};
use folkmoot_protocol::limits::MAX_LINKS;
use folkmoot_protocol::request::{Request, RequestKey, Unsealed};
use folkmoot_protocol::wire::NostrId;

use crate::core::Core;
use crate::keys::Keys;
use crate::keys::pieces::PieceStore;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::Incoming;
use crate::record::Key;

#[derive(Debug, Default)]
pub struct RequestKeys {
    /// The version of the staff, and the epoch, for which the log was last looked at.
    surveyed: Option<([u8; 32], Option<EventId>)>,
    current: Option<PublicKey>,
    /// The log shows that the current key is known to former staff, or not to all of the present.
    is_unfit: bool,
    /// Our grants that have been opened.
    grants: BTreeSet<EventId>,
    wanted: BTreeMap<PublicKey, Wanted>,
    /// The keys that their renewals did not give us.
    refused: BTreeSet<PublicKey>,
    unopened: VecDeque<Unopened>,
    has_unjudged: bool,
    /// We hold the key of a void renewal that no counting one links to. Reports may be under it, and other staff may lack it.
    has_unlinked: bool,
    /// The renewals that have left it so since the staff last changed.
    vain_renewals: u32,
    /// From the recovery key, until it has opened the keys that were made before we took the community.
    pub founder: Option<SecretKey>,
}

/// A request that may be under a key which has yet to come.
#[derive(Debug)]
struct Unopened {
    sealed: Box<[u8]>,
    live: bool,
    /// Its envelope, until that has been counted as junk.
    unjudged: Option<Incoming>,
}

#[derive(Debug)]
struct Wanted {
    renewal: Renewal,
    /// Every relay has been asked for its piece in vain.
    is_late: bool,
}

impl RequestKeys {
    /// Unseals a request under any key that we hold.
    pub fn unseal(core: &Core, fold: &Fold, keys: &Keys, sealed: &[u8]) -> Option<Unsealed> {
        let community = core.address.community;
        let renewed =
            keys.keyring.request_keys().find_map(|key| key.unseal_renewed(community, sealed));
        renewed.or_else(|| {
            keys.keyring
                .request_key(fold.authority.first_request_key()?)?
                .unseal(community, sealed)
                .ok()
        })
    }

    /// The current key, or else the newest that we hold.
    pub fn newest<'a>(fold: &Fold, keys: &'a Keys) -> Option<&'a RequestKey> {
        let held = |key| keys.keyring.request_key(key);
        let earlier = || fold.authority.renewals().find_map(|(_, renewal)| held(renewal.key));
        held(fold.authority.request_key()?)
            .or_else(earlier)
            .or_else(|| held(fold.authority.first_request_key()?))
    }

    /// Keeps a request that did not open, in case its key has yet to come. Returns one that has turned out to be junk.
    pub fn keep(&mut self, fold: &Fold, sealed: &[u8], incoming: &Incoming) -> Option<Incoming> {
        if sealed.len() > JOIN_REQUEST_BYTES {
            return Some(incoming.clone());
        }
        let is_junk = self.can_tell_junk(fold);
        let unjudged = (!is_junk).then(|| incoming.clone());
        self.has_unjudged |= !is_junk;
        self.unopened.push_back(Unopened { sealed: sealed.into(), live: incoming.live, unjudged });
        let is_full = self.unopened.len() > REQUESTS_BACKLOG as usize;
        let dropped = is_full.then(|| self.unopened.pop_front()?.unjudged).flatten();
        is_junk.then(|| incoming.clone()).or(dropped)
    }

    /// The kept requests that no key has opened, once we have all the keys that we can expect.
    pub fn take_junk(&mut self, fold: &Fold) -> Vec<Incoming> {
        if !self.has_unjudged || !self.can_tell_junk(fold) {
            return Vec::new();
        }
        self.has_unjudged = false;
        self.unopened.iter_mut().filter_map(|each| each.unjudged.take()).collect()
    }

    fn can_tell_junk(&self, fold: &Fold) -> bool {
        fold.is_settled() && self.current == fold.authority.request_key() && !self.is_fetching()
    }

    /// Whether the current key is on its way. A request that we can read may have been taken back under it.
    pub fn is_fetching(&self) -> bool {
        self.current.and_then(|key| self.wanted.get(&key)).is_some_and(|wanted| !wanted.is_late)
    }

    /// Whether a key is on its way that only the recovery key may open, which this run alone has.
    pub fn is_inheriting(&self) -> bool {
        self.founder.is_some() && self.wanted.values().any(|wanted| !wanted.is_late)
    }

    pub fn needs_renewal(&self) -> bool {
        self.is_unfit
            || self.has_unlinked && self.vain_renewals < LINKING_RENEWALS
            || self.current.is_some_and(|key| self.refused.contains(&key))
    }

    /// Returns the keys that are new to us.
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &mut Keys,
        pieces: &mut PieceStore,
    ) -> Vec<RequestKey> {
        let mut new = Vec::new();
        let now = (fold.authority.staff_version(), fold.authority.epoch(Scope::Community));
        // A grant to someone who stays banned changes neither.
        let has_key = |it: &Action| matches!(it, Action::Grant { .. }) || it.renewal().is_some();
        let (before, has_news) = (self.surveyed.replace(now), fold.news.has(has_key));
        let (was_current, is_new_staff) = (self.current, before.is_none_or(|it| it.0 != now.0));
        if before != Some(now) || has_news {
            self.open_grants(core, fold, keys, &mut new);
            if has_news {
                follow_links(core, fold, keys, &mut new);
            }
            self.survey(fold, keys);
        }
        // While we catch up, one key after another is current for a moment.
        if fold.is_informed() && !self.wanted.is_empty() {
            self.fetch(core, fold, keys, pieces, &mut new);
        }
        if is_new_staff || has_news || self.current != was_current || !new.is_empty() {
            let was_in_vain = u32::from(self.has_unlinked && self.current != was_current);
            self.vain_renewals = if is_new_staff { 0 } else { self.vain_renewals + was_in_vain };
            self.has_unlinked = void_renewals(fold)
                .any(|(void, key)| keys.keyring.is_unlinked(&fold.authority, void, key));
        }
        self.founder.take_if(|_| self.wanted.is_empty());
        new
    }

    /// The kept requests that `keys` open.
    pub fn reopen(&mut self, core: &Core, keys: &[RequestKey]) -> Vec<(Request, bool)> {
        let mut opened = Vec::new();
        self.unopened.retain(|Unopened { sealed, live, .. }| {
            let request =
                keys.iter().find_map(|key| key.open_renewed(core.address.community, sealed));
            request.map(|request| opened.push((request, *live))).is_none()
        });
        opened
    }

    fn open_grants(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &mut Keys,
        new: &mut Vec<RequestKey>,
    ) {
        let authority = fold.authority.clone();
        if authority.founder() == Some(core.key())
            && self.grants.insert(authority.community().genesis())
        {
            learn(core, fold, keys, RequestKey::of_owner(&core.me), new);
        }
        for (grant, _) in
            authority.grants(core.key()).filter(|(grant, _)| self.grants.insert(grant.id()))
        {
            let (Action::Grant { request_key, .. } | Action::Succeed { request_key, .. }) =
                grant.action()
            else {
                continue;
            };
            for key in RequestKey::from_grant(&core.me, authority.community(), request_key) {
                learn(core, fold, keys, key, new);
            }
        }
    }

    fn survey(&mut self, fold: &Fold, keys: &Keys) {
        let authority = &fold.authority;
        self.current = authority.request_key();
        self.is_unfit = is_unfit(fold);
        // Beside the current key, someone may have asked under a rival that lost.
        let renewals = || authority.renewals().map(|(_, renewal)| renewal);
        let current = renewals().find(|renewal| Some(renewal.key) == self.current);
        // Relays may have been told to go by one that is now void, and it takes its key to end that.
        let undone = authority.undone_renewals().map(|(_, renewal)| renewal).take(RIVALS);
        let lacking = renewals().take(RIVALS).chain(current).chain(undone).filter(|renewal| {
            keys.keyring.request_key(renewal.key).is_none() && !self.refused.contains(&renewal.key)
        });
        self.wanted =
            lacking.map(|renewal| (renewal.key, Wanted { renewal, is_late: false })).collect();
    }

    fn fetch(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &mut Keys,
        pieces: &mut PieceStore,
        new: &mut Vec<RequestKey>,
    ) {
        // The current key usually leads to all the others.
        let mut request_keys = Vec::from_iter(self.wanted.keys().copied());
        request_keys.sort_by_key(|&key| Some(key) != self.current);
        for key in request_keys {
            let Some(Wanted { renewal, is_late }) = self.wanted.get_mut(&key) else { continue };
            if keys.keyring.request_key(key).is_none() {
                let opened = match pieces.cache.piece(&renewal.piece) {
                    Some(piece) => [&core.me]
                        .into_iter()
                        .chain(&self.founder)
                        .find_map(|key| renewal.open(key, piece)),
                    None if pieces.is_denied(core, &renewal.piece) => None,
                    None => return *is_late = pieces.need(core, renewal.piece),
                };
                match opened {
                    Some(opened) => learn(core, fold, keys, opened, new),
                    // Staff beyond the most that a renewal holds would ask for one without end.
                    None if Renewal::holders(&fold.authority)
                        .all(|holder| holder != core.key()) => {}
                    None => _ = self.refused.insert(key),
                }
            }
            self.wanted.remove(&key);
        }
    }
}

/// The rotations and keys of the highest few, whether or not anyone cites them.
fn void_renewals(fold: &Fold) -> impl Iterator<Item = (EventId, PublicKey)> {
    let void = fold.authority.void_rotations(Scope::Community).rev().map(|it| it.event);
    let all = void.filter_map(|event| Some((event.id(), event.action().renewal()?.key)));
    all.filter(|&(rotation, _)| fold.authority.was_authorised(rotation)).take(MAX_LINKS - 1)
}

/// For the void renewals that have just come.
fn follow_links(core: &mut Core, fold: &Fold, keys: &mut Keys, new: &mut Vec<RequestKey>) {
    for (void, key) in void_renewals(fold) {
        if keys.keyring.request_key(key).is_none()
            && fold.news.placed.iter().any(|event| event.id() == void)
            && let Some(key) = keys.keyring.linked_request_key(&fold.authority, void, key)
        {
            learn(core, fold, keys, key, new);
        }
    }
}

fn is_unfit(fold: &Fold) -> bool {
    let authority = &fold.authority;
    authority.is_request_key_stale() || authority.has_missed_renewal()
}

fn learn(
    core: &mut Core,
    fold: &Fold,
    keys: &mut Keys,
    key: RequestKey,
    new: &mut Vec<RequestKey>,
) {
    if keys.keyring.request_key(key.public()).is_none() {
        let keyring = Arc::make_mut(keys.keyring.edit(super::OWNER));
        new.extend(keyring.learn_request_key(&fold.authority, key));
        for record in keyring.take_records() {
            core.io.put(Key::Keyring(record.key().into()), &record);
        }
    }
}

/// Makes a new key for a rotation that is being dealt, if one is called for, and publishes its piece.
pub fn renew(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    pieces: &mut PieceStore,
    is_refused: bool,
) -> Option<(Tail, NostrId)> {
    (is_refused || is_unfit(fold)).then(|| {
        let (renewal, piece) = keys.keyring.renew_request_key(&fold.authority, &mut core.io.rng);
        let (publisher, rng) = core.as_staff();
        let envelope = publisher.piece(&piece, None, rng);
        pieces.insert(core, core.key(), piece);
        (Tail::Renewal(renewal), core.net.publish(Priority::Rotation, envelope))
    })
}

/// What a grant of some permission hands on. Empty if we have no key.
pub fn for_grant(core: &mut Core, fold: &Fold, keys: &Keys, holder: PublicKey) -> Box<[u8]> {
    let wanted = [fold.authority.first_request_key(), fold.authority.request_key()];
    let mut request_keys =
        Vec::from_iter(wanted.into_iter().filter_map(|key| keys.keyring.request_key(key?)));
    request_keys.dedup_by_key(|key| key.public());
    match request_keys[..] {
        [] => Box::default(),
        _ => RequestKey::for_grant(&request_keys, holder, core.address.community, &mut core.io.rng)
            .unwrap_or_default(),
    }
}
