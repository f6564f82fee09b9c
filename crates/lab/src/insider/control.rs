//! Attacks on the control log.

use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Admission, ControlEvent, Draft, Permissions, Rank};
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::limits::{MAX_CONTROL_EVENT_BYTES, MAX_NOSTR_EVENT_BYTES};
use folkmoot_protocol::pack::pack;
use folkmoot_protocol::request::{Ask, Endorsement, Request};
use folkmoot_protocol::wire::{Envelope, KIND, OFFSET_BUCKET_BYTES, Payload, Place};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::attacker::{Aim, Attack, Attacker, Known, heads};

/// How many true events from before its fall go into a false summary, so that it looks like any other.
const SUMMARY_LEAD: usize = 32;

/// The content of the largest envelope that relays take, which leaves 600 bytes for the rest of its JSON.
const LARGEST_CONTENT_BYTES: usize = (MAX_NOSTR_EVENT_BYTES - 600) / 4 * 3;

/// The longest reason that leaves a control event room for its other fields, with every parent that it may have.
const LARGEST_REASON_BYTES: usize = MAX_CONTROL_EVENT_BYTES - 1_400;

impl Attacker {
    /// Publishes a control event where honest staff would. `offset` says in which bucket of the log.
    pub(super) fn announce(&mut self, aim: Aim, event: &ControlEvent, offset: u64) {
        self.publish(aim, |publisher, rng| publisher.control(event, offset, rng));
    }

    /// Publishes again its admission, and the request that led to it.
    pub(super) fn rejoin(&mut self, known: &Known) -> Option<()> {
        let (log, member) = (&known.log, self.me());
        self.fall(log)?;
        for admission in log.admissions(Scope::Community, member) {
            self.announce(Aim::All, admission, log.frontier());
        }
        let Action::Genesis { request_key, .. } = log.genesis()?.action() else { return None };
        let endorsement = |by| Box::new(Endorsement::new(by, log.community(), member));
        let invite_key = self.invite.key();
        let (invite, identity) = (endorsement(&invite_key), endorsement(&self.identity));
        let ask = Ask::Join { invite, identity, name: "insider".into() };
        let request = Request { member, round: 0, at: self.now_s(), ask };
        let sealed = request.seal(&self.key, log.community(), *request_key, &mut self.rng).ok()?;
        let write_key = self.invite.key();
        self.publish(Aim::All, |publisher, rng| publisher.request(sealed, Some(&write_key), rng));
        Some(())
    }

    /// Signs something that it has no rank for: under no term, someone else's, or its own but beyond it.
    pub(super) fn junk_control(&mut self, attack: &Attack, known: &Known) -> Option<()> {
        let (log, me) = (&known.log, self.me());
        let noise: [u8; 32] = crypto::random(&mut self.rng);
        let (staff, _) = *log.staff().choose(&mut self.rng)?;
        let target = attack.victims.choose(&mut self.rng).copied().unwrap_or(staff);
        let scope = Scope::Community;
        let promotion = Action::Grant {
            to: me,
            rank: Rank(Rank::OWNER.0 - 1),
            permissions: Permissions::all(),
            role: None,
            request_key: noise.into(),
        };
        let term_of = |holder| log.terms(holder).first().map(|term| term.grant);
        let borrowed = term_of(staff).filter(|_| staff != me && self.rng.random());
        let (under, action) = match self.rng.random_range(0..6) {
            0 | 1 => (term_of(me), promotion),
            2 => (
                borrowed,
                Action::Ban { targets: vec![target], purge: true, reason: Some(noise.into()) },
            ),
            3 => (borrowed, Action::Rotate { scope, keys: noise.into() }),
            4 => (borrowed, Action::Unban { targets: vec![me] }),
            _ => {
                let members = vec![Admission::new(me, None)];
                (
                    borrowed,
                    Action::Admit { scope, invite: None, members, names: Some(noise.into()) },
                )
            }
        };
        let parents = if self.rng.random_bool(0.3) { vec![EventId(noise)] } else { heads(log) };
        let draft =
            Draft { community: Some(log.community()), under, parents, at: self.now_s(), action };
        self.announce(Aim::All, &draft.sign(&self.key).ok()?, log.frontier());
        Some(())
    }

    /// Publishes the largest junk that it can at the control address, under its own key: noise, a well-sealed pack
    /// of noise, or a well-signed event that does not count.
    pub(super) fn flood_control(&mut self, known: &Known) -> Option<()> {
        let log = &known.log;
        match self.rng.random_range(0..3) {
            0 => {
                let address = self.invite.address.control.address(Place::Control);
                let noise = self.noise(LARGEST_CONTENT_BYTES);
                self.publish(Aim::All, |publisher, _| {
                    Envelope::new(publisher.key, KIND, publisher.date, &[address], &noise)
                });
            }
            1 => {
                let pack = Payload::Pack(self.noise(MAX_CONTROL_EVENT_BYTES));
                self.publish(Aim::All, |publisher, rng| {
                    publisher.payload(&pack, &[Place::Control], rng)
                });
            }
            _ => {
                let (community, action) = (Some(log.community()), self.large_ban());
                let draft =
                    Draft { community, under: None, parents: heads(log), at: self.now_s(), action };
                self.announce(Aim::All, &draft.sign(&self.key).ok()?, log.frontier());
            }
        }
        Some(())
    }

    /// Publishes the largest event that counts. Staff who have folded it will cite it, so nobody can leave it aside.
    pub(super) fn flood_log(&mut self, known: &Known) -> Option<()> {
        let (mut log, action) = (self.position(known), self.large_ban());
        let ban = self.sign(&mut log, action)?;
        self.announce(Aim::All, &ban, log.frontier());
        Some(())
    }

    /// A ban of someone who was never a member.
    fn large_ban(&mut self) -> Action {
        let targets = vec![SecretKey::random(&mut self.rng).public()];
        Action::Ban { targets, purge: false, reason: Some(self.noise(LARGEST_REASON_BYTES)) }
    }

    fn noise(&mut self, bytes: usize) -> Box<[u8]> {
        let mut noise = vec![0; bytes];
        self.rng.fill(&mut noise[..]);
        noise.into()
    }

    /// Waits for its fall, since until then a ban would simply be lawful.
    pub(super) fn backdate(&mut self, attack: &Attack, known: &Known) -> Option<()> {
        self.fall(&known.log)?;
        let mut log = self.position(known);
        let targets = vec![*attack.victims.choose(&mut self.rng)?];
        let ban = self.sign(&mut log, Action::Ban { targets, purge: true, reason: None })?;
        self.announce(Aim::All, &ban, log.frontier());
        self.extend_branch(log);
        Some(())
    }

    /// Packs the log without its fall, and a log that goes on as if it had never fallen, wherever a returner looks.
    pub(super) fn false_summary(&mut self, attack: &Attack, known: &Known) -> Option<()> {
        let (before, fall) = self.fall(&known.log)?;
        let tail = |log: &Authority| -> Vec<Arc<ControlEvent>> {
            let events = log.events().skip(before.saturating_sub(SUMMARY_LEAD));
            events.filter(|event| event.id() != fall.id()).cloned().collect()
        };
        let mut log = self.position(known);
        // Only former staff have a term to sign under.
        if self.rotate_soundly(Aim::All, &mut log, known).is_some() {
            let seal = self.sign(&mut log, Action::Merge { packed: true })?;
            self.announce(Aim::All, &seal, known.log.frontier());
        }
        let bucket = |offset: u64| offset / OFFSET_BUCKET_BYTES;
        let first = known.log.offset(tail(&known.log).first()?.id())?;
        let buckets = (bucket(first)..=bucket(known.log.frontier())).rev().map(Place::Packs);
        let inboxes = attack.victims.choose_multiple(&mut self.rng, 4).copied().map(Place::Inbox);
        let places: Vec<_> = buckets.take(12).chain(inboxes).collect();
        for packed in [tail(&known.log), tail(&log)].iter().flat_map(|events| pack(events)) {
            let payload = Payload::Pack(packed.bytes.into());
            self.publish(Aim::All, |publisher, rng| publisher.payload(&payload, &places, rng));
        }
        self.extend_branch(log);
        Some(())
    }
}
