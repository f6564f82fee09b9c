//! A member's word that a scope has been copied from some former relays.
//!
//! The owner goes only by her own. Those of a private channel's members tell its other members that they need not copy it.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_feeds::Priority;
use folkmoot_protocol::ids::{EventId, MemberKey, PublicKey, Scope};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{NostrId, Payload, Place, Received, Tag};
use tracing::{debug, warn};

use super::Borrowed;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Purpose, RelaySet, Search, SearchId};

/// The receipts for one list of relays.
#[derive(Debug, Default)]
pub struct Receipts {
    /// The keys that sign each member's receipts, both ways.
    keys: BTreeMap<MemberKey, PublicKey>,
    signers: BTreeMap<PublicKey, MemberKey>,
    copied: BTreeMap<Scope, BTreeMap<MemberKey, RelaySet>>,
    /// What each key has put at each address of loans, and the keys that have put so much there that it could bury the rest.
    loans: BTreeMap<(PublicKey, Tag), BTreeSet<NostrId>>,
    flooders: BTreeSet<PublicKey>,
}

/// Whose word counts with us.
pub fn may_sign(core: &Core, fold: &Fold, scope: Scope, member: MemberKey) -> bool {
    member == core.owner(fold)
        || (!core.is_owner(fold)
            && scope != Scope::Community
            && fold.authority.is_member(scope, member))
}

impl Receipts {
    /// The former relays that `scope` has yet to be copied from.
    pub fn uncopied(&self, core: &Core, fold: &Fold, scope: Scope) -> RelaySet {
        let receipts = self.copied.get(&scope).into_iter().flatten();
        let counting = receipts.filter(|&(&member, _)| may_sign(core, fold, scope, member));
        counting.fold(core.net.former(), |rest, (_, &sources)| rest - sources)
    }

    /// Whether the owner has yet to copy `scope` from some former relay.
    pub fn is_owed_to_owner(&self, core: &Core, fold: &Fold, scope: Scope) -> bool {
        let copied = self.copied.get(&scope).and_then(|all| all.get(&core.owner(fold)));
        !(core.net.former() - copied.copied().unwrap_or_default()).is_empty()
    }

    pub fn note(&mut self, scope: Scope, member: MemberKey, sources: RelaySet) {
        let copied = self.copied.entry(scope).or_default().entry(member).or_default();
        *copied = *copied | sources;
    }

    /// Reads the receipts that count with us. The owner also reads the keys that members have lent her.
    pub fn search(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        list: EventId,
        scopes: &[Scope],
    ) -> Vec<SearchId> {
        let private = scopes.iter().copied().filter(|&scope| scope != Scope::Community);
        let mut members =
            BTreeSet::from_iter(private.clone().flat_map(|scope| fold.authority.members(scope)));
        let (receipts, owner) = (vec![core.at(Place::Receipts(list))], core.owner(fold));
        if !core.is_owner(fold) {
            members.insert(owner);
            return self.search_at(core, list, receipts, members);
        }
        let loans = private.map(|scope| core.at(Place::Loans(list, scope))).collect();
        let mut searches = self.search_at(core, list, loans, members);
        searches.extend(self.search_at(core, list, receipts, [owner].into()));
        searches
    }

    /// Whose receipt key it is, among those that have been searched for.
    pub fn signer(&self, key: PublicKey) -> Option<MemberKey> {
        self.signers.get(&key).copied()
    }

    pub fn search_at(
        &mut self,
        core: &mut Core,
        list: EventId,
        addresses: Vec<Tag>,
        members: BTreeSet<MemberKey>,
    ) -> Vec<SearchId> {
        for &member in &members {
            if !self.keys.contains_key(&member)
                && let Ok(key) = member.tweaked(&core.address.control.receipt_tweak(list, member))
            {
                self.keys.insert(member, key);
                self.signers.insert(key, member);
            }
        }
        let keys = members.iter().filter_map(|key| self.keys.get(key).copied());
        let keys = Vec::from_iter(keys.filter(|key| !self.flooders.contains(key)));
        let search = Search::new(Purpose::Receipts, addresses);
        let search = search.sample(RECEIPTS_READ).on(core.net.all());
        let begin = |keys: &[_]| core.net.search(search.clone().by(keys.to_vec()), &core.io);
        keys.chunks(FILTER_AUTHORS).map(begin).collect()
    }

    /// The pool has checked the envelope's signature. Its key is good for this list alone.
    pub fn receive(&mut self, core: &mut Core, fold: &Fold, keys: &mut Keys, event: &Received) {
        let receipts = core.net.list_edit().map(|list| core.at(Place::Receipts(list)));
        for &address in event.addresses.iter().filter(|&&address| Some(address) != receipts) {
            let envelopes = self.loans.entry((event.pubkey, address)).or_default();
            if envelopes.len() < LOANS_OF_ONE {
                envelopes.insert(event.id);
            } else {
                self.flooders.insert(event.pubkey);
            }
        }
        match (self.signers.get(&event.pubkey), core.address.control.open(&event.content)) {
            (Some(&member), Ok(Payload::Receipt { scope, from }))
                if may_sign(core, fold, scope, member) =>
            {
                self.note(scope, member, core.net.named(&from) & core.net.former())
            }
            (_, Ok(Payload::Loan(sealed))) => Borrowed::receive(core, fold, keys, &sealed),
            _ => debug!(envelope = %event.id, "dropping a receipt that does not count"),
        }
    }
}

pub fn publish(core: &mut Core, list: EventId, scope: Scope, sources: RelaySet) -> Option<NostrId> {
    let receipt = Payload::Receipt { scope, from: core.net.urls_of(sources) };
    publish_as_copier(core, list, &receipt, Place::Receipts(list))
}

/// Publishes under our receipt key for this list.
pub fn publish_as_copier(
    core: &mut Core,
    list: EventId,
    payload: &Payload,
    place: Place<'_>,
) -> Option<NostrId> {
    let key = core.me.tweaked(&core.address.control.receipt_tweak(list, core.key()));
    let key = key.inspect_err(|error| warn!(%error, "cannot derive a receipt key")).ok()?;
    let publisher = Publisher { control: &core.address.control, key: &key, date: core.io.unix_s() };
    let envelope = publisher.payload(payload, &[place], &mut core.io.rng);
    Some(core.net.publish(Priority::Admission, envelope))
}
