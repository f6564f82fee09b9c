//! What the vouchers say, and what our own log makes of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::checkpoint::{Manifest, Offer, Warrant};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{EventId, MemberKey};
use folkmoot_protocol::limits::MAX_VOUCHERS;
use folkmoot_protocol::wire::{Payload, Received};
use tracing::warn;

use crate::core::Core;
use crate::io::Notice;
use crate::limits::{CHECKPOINT_REST, CHECKPOINT_TAIL, VOUCHING_RETRY};
use crate::record::Key;

#[derive(Debug, Default)]
pub struct Offers {
    /// Each voucher's newest, of those that this round has read.
    manifests: BTreeMap<MemberKey, Manifest>,
    /// Enough relays have manifests. If not, they have lost the parts too, or are new.
    pub(super) are_saved: bool,
    /// The hashes of the offers that were last judged, and whether our log bore each out. Judging one reads the whole fold.
    pub verdicts: Vec<([u8; 16], bool)>,
    /// The bases that our log lacks, and since when we have looked for each.
    unplaced: BTreeMap<EventId, Duration>,
}

#[derive(Debug)]
pub struct Doubts {
    /// The vouchers who no longer sit, or whose offers are false.
    pub objections: BTreeSet<MemberKey>,
    /// Some offer cannot be judged until its base has been fetched.
    pub awaits_a_base: bool,
}

fn hash(offer: &Offer) -> [u8; 16] {
    crypto::hash("folkmoot/1/offer", &[&offer.to_bytes()])
}

impl Offers {
    pub(super) fn forget_manifests(&mut self) {
        self.manifests.clear();
    }

    pub(super) fn receive(&mut self, core: &Core, envelope: &Received) {
        let Ok(Payload::Manifest(signed)) = core.address.control.open(&envelope.content) else {
            return;
        };
        if let Ok(manifest) = Manifest::open(&signed, core.address.community)
            && manifest.voucher == envelope.pubkey
            && self.manifests.get(&manifest.voucher).is_none_or(|known| {
                (known.number, known.to_bytes()) < (manifest.number, manifest.to_bytes())
            })
        {
            self.manifests.insert(manifest.voucher, manifest);
        }
    }

    fn verdict(&self, offer: &Offer) -> Option<bool> {
        let hash = hash(offer);
        self.verdicts.iter().find(|(judged, _)| *judged == hash).map(|&(_, is_true)| is_true)
    }

    pub(super) fn note_verdict(&mut self, core: &mut Core, offer: &Offer, is_true: bool) {
        self.verdicts.truncate(2 * MAX_VOUCHERS);
        self.verdicts.insert(0, (hash(offer), is_true));
        core.io.put(Key::Offers, &self.verdicts);
    }

    /// Those that a newcomer may use, in the order in which she tries them.
    fn usable(&self, core: &Core, warrant: &Warrant) -> Vec<(MemberKey, Offer)> {
        let all = Vec::from_iter(self.manifests.values().cloned());
        let usable = Manifest::usable(&all, warrant, core.io.unix_s());
        usable.into_iter().map(|(voucher, offer)| (voucher, offer.clone())).collect()
    }

    pub(super) fn taken_by_newcomers(
        &self,
        core: &Core,
        warrant: &Warrant,
    ) -> Option<(MemberKey, Offer)> {
        self.usable(core, warrant).into_iter().next()
    }

    /// The offer that newcomers take, if we have yet to judge it and can. An older one's turn comes if that is false.
    pub(super) fn unjudged(
        &self,
        core: &Core,
        authority: &Authority,
        warrant: &Warrant,
    ) -> Option<Offer> {
        let taken = self.taken_by_newcomers(core, warrant).map(|(_, offer)| offer);
        taken.filter(|offer| self.verdict(offer).is_none() && authority.is_placed(offer.base))
    }

    pub(super) fn doubts(
        &mut self,
        core: &mut Core,
        authority: &Authority,
        warrant: &Warrant,
    ) -> Doubts {
        let usable = self.usable(core, warrant);
        let is_offered = |base: &EventId| usable.iter().any(|(_, offer)| offer.base == *base);
        self.unplaced.retain(|base, _| is_offered(base) && !authority.is_placed(*base));
        let named = warrant.vouchers.iter().copied();
        let mut objections = BTreeSet::from_iter(named.filter(|&it| !authority.has_powers(it)));
        for (voucher, offer) in &usable {
            let is_made_up = !authority.is_placed(offer.base) && {
                core.io.notify(Notice::HeadNamed(offer.base));
                let since = *self.unplaced.entry(offer.base).or_insert(core.io.now);
                since + 2 * VOUCHING_RETRY <= core.io.now
            };
            if is_made_up || self.verdict(offer) == Some(false) {
                warn!("{voucher:.8} offers newcomers a checkpoint that the log does not bear out");
                objections.insert(*voucher);
            }
        }
        objections.retain(|&voucher| voucher != warrant.owner && voucher != core.key());
        Doubts { objections, awaits_a_base: !self.unplaced.is_empty() }
    }

    /// Our next manifest, if the last lacks one of these objections. One stays for as long as the warrant names its voucher.
    pub(super) fn objecting(
        &self,
        core: &Core,
        warrant: &Warrant,
        objections: &BTreeSet<MemberKey>,
    ) -> Option<Manifest> {
        let next = self.next_manifest(core, warrant);
        let earlier = BTreeSet::from_iter(next.objections.iter().copied());
        let all = Vec::from_iter(objections | &earlier);
        (all.len() > earlier.len()).then_some(Manifest { objections: all, ..next })
    }

    /// It says what our last did. Its number is the Unix second, so that it follows those that the relays no longer show.
    pub(super) fn next_manifest(&self, core: &Core, warrant: &Warrant) -> Manifest {
        let (voucher, number) = (core.key(), core.io.unix_s());
        let blank = Manifest { voucher, number: 0, offer: None, objections: Vec::new() };
        let mut last = self.manifests.get(&voucher).cloned().unwrap_or(blank);
        last.objections.retain(|&other| warrant.names(other));
        Manifest { number: number.max(last.number.saturating_add(1)), ..last }
    }

    /// Whether newcomers need no other. One whose base we are still looking for is given the benefit of the doubt.
    pub(super) fn serves(&self, authority: &Authority, offer: &Offer) -> bool {
        if let Some(spoiler) = authority.spoiler(offer.base) {
            let signer = spoiler.signer();
            warn!("an action by {signer:.8} has spoiled the checkpoint that newcomers begin from");
            return false;
        }
        self.are_saved
            && self.verdict(offer) != Some(false)
            && authority.frontier().saturating_sub(offer.offset) <= CHECKPOINT_TAIL
    }

    pub(super) fn would_be_believed(&self, core: &Core, warrant: &Warrant) -> bool {
        let mut others = self.manifests.values().filter(|it| warrant.names(it.voucher));
        core.key() == warrant.owner || !others.any(|it| it.objections.contains(&core.key()))
    }

    /// How long our last offer has yet to stand, unless the owner has ruled its base out.
    pub(super) fn until_we_may_replace(
        &self,
        core: &Core,
        is_allowed: impl Fn(EventId) -> bool,
    ) -> Option<Duration> {
        let last = self.manifests.get(&core.key())?;
        let age = Duration::from_secs(core.io.unix_s().saturating_sub(last.number));
        is_allowed(last.offer.as_ref()?.base).then(|| CHECKPOINT_REST.saturating_sub(age))
    }
}
