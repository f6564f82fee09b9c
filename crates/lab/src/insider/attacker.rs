//! One insider's means of attack. Does no I/O: what its honest client knows goes in, and envelopes come out.

use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Draft};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::keys::{Forest, Keyring};
use folkmoot_protocol::limits::MAX_PARENTS;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::Envelope;
use rand_chacha::ChaCha8Rng;

use crate::scenario::InsiderBehaviour;

#[derive(Debug, Clone)]
pub struct Attack {
    pub behaviour: InsiderBehaviour,
    pub bytes: usize,
    /// At least one.
    pub channels: Vec<ChannelId>,
    pub victims: Vec<MemberKey>,
}

/// What the insider's honest client has gathered.
#[derive(Debug, Clone)]
pub struct Known {
    pub log: Arc<Authority>,
    pub keys: Keyring,
    /// The contents of other members' chat envelopes.
    pub overheard: Arc<[Vec<u8>]>,
}

/// Which relays are given an envelope.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Aim {
    All,
    Even,
    Odd,
}

impl Aim {
    pub fn hits(self, relay: usize) -> bool {
        self == Self::All || (self == Self::Even) == relay.is_multiple_of(2)
    }
}

#[derive(Debug)]
pub struct Attacker {
    pub(super) identity: SecretKey,
    pub(super) key: SecretKey,
    pub(super) invite: Invite,
    pub(super) rng: ChaCha8Rng,
    pub(super) now_ms: u64,
    /// The log as it was before the insider's fall, and all that it has signed there since.
    pub(super) branch: Option<Arc<Authority>>,
    /// The cohorts of its last sound rotation, which make the next one cheap.
    pub(super) forest: Forest,
    pub(super) shots: Vec<(Aim, Envelope)>,
}

impl Attacker {
    pub fn new(identity: SecretKey, invite: Invite, rng: ChaCha8Rng) -> Self {
        let key = invite.address.member_key(&identity);
        let (forest, shots) = (Forest::default(), Vec::new());
        Self { identity, key, invite, rng, now_ms: 0, branch: None, forest, shots }
    }

    /// Attacks once. Gives nothing if the insider cannot yet: it has no key, say, or has not been removed.
    pub fn strike(&mut self, attack: &Attack, known: &Known, now_ms: u64) -> Vec<(Aim, Envelope)> {
        use InsiderBehaviour::*;
        self.now_ms = now_ms;
        let struck = match attack.behaviour {
            Spam => self.spam(attack, known),
            SendWithOldKeys => self.send_with_old_keys(attack, known),
            ForgeAuthor => self.forge_author(attack, known),
            ReplayMessages => self.replay_message(attack, known),
            FloodAddresses => self.flood_addresses(attack, known),
            Rejoin => self.rejoin(known),
            JunkControl => self.junk_control(attack, known),
            FloodControl => self.flood_control(known),
            FloodLog => self.flood_log(known),
            Backdate => self.backdate(attack, known),
            FalseSummary => self.false_summary(attack, known),
            BadKeyRotation => self.bad_key_rotation(attack, known),
            TwoKeysOneEpoch => self.two_keys_one_epoch(known),
            LeaveOut => self.leave_out(attack, known),
            RaceRotations => self.race_rotation(known),
            SignTwice => self.sign_twice(known),
            WithholdParent => self.withhold_parent(known),
        };
        let shots = std::mem::take(&mut self.shots);
        struck.map_or(Vec::new(), |()| shots)
    }

    pub(super) fn me(&self) -> MemberKey {
        self.key.public()
    }

    pub(super) fn now_s(&self) -> u64 {
        self.now_ms / 1000
    }

    /// Publishes what `make` makes as the insider's honest client would, under its member key.
    pub(super) fn publish(
        &mut self,
        aim: Aim,
        make: impl FnOnce(Publisher<'_>, &mut ChaCha8Rng) -> Envelope,
    ) {
        let publisher =
            Publisher { control: &self.invite.address.control, key: &self.key, date: self.now_s() };
        self.shots.push((aim, make(publisher, &mut self.rng)));
    }

    /// The first event to demote or remove the insider since it was last admitted or given a rank, and how many
    /// events come before it.
    pub(super) fn fall<'a>(&self, log: &'a Authority) -> Option<(usize, &'a Arc<ControlEvent>)> {
        let me = self.me();
        let mut fall = None;
        for (place, event) in log.events().enumerate().rev() {
            let (fells, raises) = match event.action() {
                Action::Demote { target } => (*target == me, false),
                Action::Kick { targets, .. } | Action::Ban { targets, .. } => {
                    (targets.binary_search(&me).is_ok(), false)
                }
                Action::Grant { to, .. } => (false, *to == me),
                Action::Admit { members, .. } => {
                    (false, members.binary_search_by_key(&me, |new| new.member).is_ok())
                }
                _ => continue,
            };
            if (fells || raises) && log.verdict(event.id()).is_some_and(|verdict| verdict.counts())
            {
                if raises {
                    break;
                }
                fall = Some((place, event));
            }
        }
        fall
    }

    /// The newest log in which the insider has not fallen.
    pub(super) fn position(&mut self, known: &Known) -> Arc<Authority> {
        let Some((before, _)) = self.fall(&known.log) else {
            self.branch = None;
            return known.log.clone();
        };
        let refold = || {
            let mut log = Authority::new(known.log.community());
            known.log.events().take(before).for_each(|event| _ = log.insert(event.clone()));
            Arc::new(log)
        };
        self.branch.get_or_insert_with(refold).clone()
    }

    /// Signs under the insider's term, on top of `log`, which takes the event in.
    pub(super) fn sign(
        &self,
        log: &mut Arc<Authority>,
        action: Action,
    ) -> Option<Arc<ControlEvent>> {
        let under = log.term_for(self.me(), &action).ok()?;
        // After its fall it claims the time of the last thing that it admits to having seen.
        let at = if self.branch.is_some() { log.events().next_back()?.at() } else { self.now_s() };
        let draft =
            Draft { community: Some(log.community()), under, parents: heads(log), at, action };
        let event = Arc::new(draft.sign(&self.key).ok()?);
        Arc::make_mut(log).insert(event.clone()).ok()?;
        Some(event)
    }

    /// Builds on `log` from now on, if the insider has fallen. Until then it builds on what its client has seen.
    pub(super) fn extend_branch(&mut self, log: Arc<Authority>) {
        self.branch = self.branch.take().and(Some(log));
    }
}

pub(super) fn heads(log: &Authority) -> Vec<EventId> {
    log.heads().take(MAX_PARENTS).collect()
}
