//! Looking for a checkpoint to begin from: the owner's warrant, her vouchers' manifests, and the parts of the best offer.
//!
//! The first question goes beside the first search for packs, so a community without checkpoints waits for nothing. Each later
//! one is asked as soon as it can be, and no offer is taken before the slower relays have answered them all.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_feeds::Priority;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::checkpoint::{Contents, Manifest, Offer, Part, PartName, Warrant};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{ControlEvent, Unverified};
use folkmoot_protocol::ids::{EventId, MemberKey};
use folkmoot_protocol::wire::{Payload, Place};
use tracing::warn;

use super::questions::{Answer, Question, Questions};
use crate::core::Core;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::rules;
use crate::net::{Incoming, Purpose, RelaySet, Search};
use crate::sync::catch_up::by_id;

#[derive(Debug, Default)]
pub struct Seek {
    questions: Questions,
    /// Warrants and successions.
    events: BTreeMap<EventId, ControlEvent>,
    /// The newest of each voucher, and as he has signed it.
    manifests: BTreeMap<MemberKey, (Manifest, Box<[u8]>)>,
    /// Those that have been asked for.
    parts: BTreeMap<PartName, Option<Part>>,
    /// The vouchers whose offers were of no use.
    passed_over: BTreeSet<MemberKey>,
    has_seen_warrant: bool,
}

/// A checkpoint that may be used.
#[derive(Debug)]
pub struct Chosen {
    pub warrant: Warrant,
    /// As its voucher has signed it.
    pub manifest: Box<[u8]>,
    pub contents: Contents,
    pub provisional: Authority,
}

#[derive(Debug)]
pub enum Sought {
    /// Nothing has come of it so far, and the whole log is read meanwhile.
    Nothing,
    /// A checkpoint may be on its way, and the packs would take the line from it.
    Coming,
    Chosen(Box<Chosen>),
    GivenUp,
}

impl Seek {
    pub fn new(has_seen_warrant: bool) -> Self {
        Self { has_seen_warrant, ..Self::default() }
    }

    pub fn receive(&mut self, core: &Core, incoming: &Incoming) {
        let Some(question) = self.questions.note(core, incoming) else { return };
        let (community, envelope) = (core.address.community, &incoming.event);
        match (question, core.address.control.open(&envelope.content)) {
            (Question::Warrants(_) | Question::Successions, Ok(Payload::Control(event)))
                if event.signer() == envelope.pubkey && !self.events.contains_key(&event.id()) =>
            {
                let checked = Unverified::verify(*event, community);
                self.events.extend(checked.map(|event| (event.id(), event)));
            }
            (Question::Manifests(vouchers), Ok(Payload::Manifest(signed))) => {
                let order = |manifest: &Manifest| (manifest.number, manifest.to_bytes());
                if let Ok(manifest) = Manifest::open(&signed, community)
                    && vouchers.contains(&manifest.voucher)
                    && (self.manifests.get(&manifest.voucher))
                        .is_none_or(|(known, _)| order(known) < order(&manifest))
                {
                    self.manifests.insert(manifest.voucher, (manifest, signed));
                }
            }
            (Question::Parts(..), Ok(Payload::Part(bytes))) => {
                let part = Part(bytes);
                self.parts.entry(part.name()).and_modify(|wanted| *wanted = Some(part));
            }
            _ => {}
        }
    }

    /// `fold` is the whole log's, as far as that has come.
    pub fn drive(&mut self, core: &mut Core, fold: &Fold) -> Sought {
        let sought =
            if fold.is_informed() { Some(Sought::GivenUp) } else { self.go_on(core, fold) };
        let has_failed = self.questions.failures + self.passed_over.len() >= CHECKPOINT_FAILURES;
        match sought.or(has_failed.then_some(Sought::GivenUp)) {
            Some(end) => end,
            None if self.has_seen_warrant && self.questions.is_any_open(core) => Sought::Coming,
            None => Sought::Nothing,
        }
    }

    pub fn cancel(&mut self, core: &mut Core) {
        self.questions.cancel(core);
    }

    /// Returns how it has ended, if it has.
    fn go_on(&mut self, core: &mut Core, fold: &Fold) -> Option<Sought> {
        let (warrant, of_warrant) = self.warrant(core, fold)?;
        // Staff verify before they act, so a checkpoint would only put that off.
        if warrant.names(core.key()) {
            return Some(Sought::GivenUp);
        }
        let answer = self.ask_for_manifests(core, &warrant)?.min(of_warrant);
        while self.passed_over.len() < CHECKPOINT_FAILURES {
            let all = Vec::from_iter(self.manifests.values().map(|(it, _)| it.clone()));
            let mut usable = Manifest::usable(&all, &warrant, core.io.unix_s()).into_iter();
            let Some((voucher, offer)) = usable.find(|(by, _)| !self.passed_over.contains(by))
            else {
                return (answer == Answer::Final).then_some(Sought::GivenUp);
            };
            if fold.authority.is_placed(offer.base) {
                return Some(Sought::GivenUp);
            }
            self.fetch_parts(core, &warrant, voucher, offer).filter(|_| answer == Answer::Final)?;
            match self.open(core, &warrant, voucher, offer) {
                Ok(it) if rules::is_staff(&it.provisional, core.key()) => break,
                Ok(it) if follows_a_move(core, &it.provisional) => break,
                Ok(chosen) => return Some(Sought::Chosen(Box::new(chosen))),
                Err(error) => warn!(%voucher, "cannot begin from a checkpoint: {error}"),
            }
            self.passed_over.insert(voucher);
        }
        Some(Sought::GivenUp)
    }

    /// The present owner's, if it turns checkpoints on, and how sure that is.
    fn warrant(&mut self, core: &mut Core, fold: &Fold) -> Option<(Warrant, Answer)> {
        let (authority, genesis) = (&fold.authority, fold.authority.genesis());
        let in_log = authority.succession().into_iter().chain(authority.waiting());
        let events = self.events.values().chain(in_log.map(|event| &**event));
        let owner =
            genesis.map_or((core.address.owner, None), |it| Warrant::owner_among(it, events));
        let answer = self.questions.ask(core, Question::Warrants(owner.0), |core| {
            newest(core, Place::Warrants, vec![owner.0], NEWEST_WARRANTS)
        });
        let warrant =
            Warrant::by(owner, self.events.values()).filter(|it| !it.vouchers.is_empty())?;
        self.has_seen_warrant = true;
        let of_owner = match genesis {
            Some(genesis) => self.questions.ask(core, Question::Successions, |core| {
                let signer = vec![Warrant::successor_key(genesis)];
                newest(core, Place::Successions, signer, NEWEST_SUCCESSIONS).at(Priority::Control)
            }),
            None => {
                self.questions.ask(core, Question::Genesis, |core| {
                    by_id(core, vec![core.address.community.genesis()])
                        .sample(PROOF_SAMPLE)
                        .whole()
                        .at_once()
                });
                Answer::Awaited
            }
        };
        Some((warrant, answer.min(of_owner)))
    }

    /// Nothing until a quorum has answered for all vouchers together. It goes on to ask without those who may have buried others.
    fn ask_for_manifests(&mut self, core: &mut Core, warrant: &Warrant) -> Option<Answer> {
        let (mut unread, mut least) = (warrant.vouchers.clone(), None);
        loop {
            let question = Question::Manifests(unread.clone());
            let answer = self.questions.ask(core, question.clone(), |core| {
                newest(core, Place::Manifests, unread.clone(), NEWEST_MANIFESTS)
            });
            if answer == Answer::Awaited {
                return least.map(|_| answer);
            }
            least = Some(answer.min(least.unwrap_or(answer)));
            let Some(read) = self.questions.on_top(&question, NEWEST_MANIFESTS as usize) else {
                return least;
            };
            unread.retain(|voucher| !read.contains(voucher));
            if unread.is_empty() {
                return least;
            }
        }
    }

    /// Nothing while parts may still come.
    fn fetch_parts(
        &mut self,
        core: &mut Core,
        warrant: &Warrant,
        voucher: MemberKey,
        offer: &Offer,
    ) -> Option<()> {
        let is_missing = |&&name: &&PartName| self.parts.entry(name).or_default().is_none();
        let missing = Vec::from_iter(offer.parts.iter().filter(is_missing).copied());
        // A relay without feeds would send them all, whatever has come from the others.
        let has_enough_feeds =
            (core.net.with_feeds() & core.net.open()).len() > core.net.most_liars();
        let few = if has_enough_feeds { core.net.with_feeds() } else { core.net.thrifty(0) };
        // The second differs from the first even if he is the only voucher.
        let everyone = [&warrant.vouchers[..], &[voucher]].concat();
        for (by, relays) in [(vec![voucher], few), (everyone, RelaySet::ALL)] {
            let search = |core: &Core| {
                let addresses = missing.iter().map(|&name| core.at(Place::Part(name))).collect();
                let search = Search::new(Purpose::Checkpoint, addresses).at(Priority::Refill);
                search.by(by.clone()).sample(2 * missing.len() as u32).on(relays)
            };
            let question = Question::Parts(offer.digest, by.clone());
            if !missing.is_empty() && self.questions.ask(core, question, search) != Answer::Final {
                return None;
            }
        }
        Some(())
    }

    fn open(
        &self,
        core: &Core,
        warrant: &Warrant,
        voucher: MemberKey,
        offer: &Offer,
    ) -> Result<Chosen, Box<dyn std::error::Error>> {
        let parts = Vec::from_iter(self.parts.values().flatten().cloned());
        let contents = offer.assemble(core.address.community, &parts)?;
        let provisional = Authority::provisional(&contents.checkpoint)?;
        if !warrant.allows(&provisional, voucher) {
            return Err("its owner, relays or staff are not the warrant's".into());
        }
        let manifest = self.manifests[&voucher].1.clone();
        Ok(Chosen { warrant: warrant.clone(), manifest, contents, provisional })
    }
}

fn follows_a_move(core: &Core, provisional: &Authority) -> bool {
    let moved = crate::log::unverified::unverified_move(provisional);
    moved.is_some_and(|at| at.saturating_add(CHECKPOINT_AFTER_A_MOVE_S) > core.io.unix_s())
}

fn newest(core: &Core, place: Place<'_>, by: Vec<MemberKey>, count: u32) -> Search {
    Search::new(Purpose::Checkpoint, vec![core.at(place)]).by(by).sample(count).whole().at_once()
}
