//! What a member of staff's client does unattended: admit, rotate, repair, pack and refill.
//!
//! Any one steward is enough. Each waits its turn behind those that it knows to be online, so that they seldom do
//! the same work twice, and nothing goes wrong when they do.

mod citations;
mod copies;
mod deliveries;
mod desk;
mod groundwork;
mod handover;
mod housekeeping;
mod presence;
mod rotation;
mod schedule;
mod stranded;

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::control::{Action, Field, Permissions};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::request::{Ask, Door};
use folkmoot_protocol::wire::Place;

use self::citations::Citations;
use self::copies::Copies;
use self::desk::Desk;
use self::handover::Handover;
use self::housekeeping::Housekeeping;
use self::presence::Presence;
use self::rotation::Rotor;
use self::stranded::Stranded;
use crate::cargo::Cargo;
use crate::catch_up::CatchUp;
use crate::core::Core;
use crate::epochs::Epochs;
use crate::limits::*;
use crate::net::{Incoming, Purpose, Search, Topic};
use crate::pieces::PieceStore;
use crate::staff::Signer;
use crate::{Applicant, Refusal, Setting, rules};

/// The other parts of the client that a steward works with.
#[derive(Debug)]
pub struct Tools<'a> {
    pub signer: &'a mut Signer,
    pub epochs: &'a mut Epochs,
    pub pieces: &'a mut PieceStore,
    /// Chat envelopes that were no use since the addresses last moved.
    pub junk: &'a mut u64,
    /// We are caught up with a quorum, lately enough to sign.
    pub ready: bool,
}

#[derive(Debug)]
pub struct Steward {
    /// Whether to work unasked.
    unattended: bool,
    is_staff: bool,
    door: Option<Door>,
    presence: Presence,
    desk: Desk,
    handover: Handover,
    rotors: BTreeMap<Scope, Rotor>,
    housekeeping: Housekeeping,
    citations: Citations,
    pub copies: Copies,
    stranded: Stranded,
}

impl Steward {
    pub fn new(core: &mut Core, unattended: bool) -> Self {
        Self {
            unattended,
            is_staff: false,
            door: None,
            presence: Presence::new(core),
            desk: Desk::default(),
            handover: Handover::default(),
            rotors: BTreeMap::new(),
            housekeeping: Housekeeping::default(),
            citations: Citations::default(),
            copies: Copies::default(),
            stranded: Stranded::default(),
        }
    }

    pub fn door(&self) -> Option<&Door> {
        self.door.as_ref()
    }

    pub fn applicants(&self, core: &Core) -> Vec<Applicant> {
        self.desk.applicants(core)
    }

    /// Changes whenever the approval queue may have.
    pub fn desk_version(&self) -> u64 {
        self.desk.version
    }

    pub fn is_staff(&self) -> bool {
        self.is_staff
    }

    pub fn has_company(&self, core: &Core) -> bool {
        self.presence.has_company(core)
    }

    pub fn is_busy(&self, core: &Core) -> bool {
        let reading_desk = self.door.is_some()
            && core.settled
            && core.net.hearing(Topic::Requests).len() < core.quorum;
        reading_desk
            || self.rotors.values().any(Rotor::is_busy)
            || self.handover.is_busy()
            || self.housekeeping.is_busy()
            || self.copies.is_busy()
    }

    /// How many stewards should get to refill a relay before us, if we should at all.
    pub fn place_in_line(&self, core: &Core) -> Option<u32> {
        self.presence
            .turn(core, Scope::Community, Permissions::empty())
            .filter(|_| self.unattended && self.is_staff)
    }

    /// Asks for a rotation, and gives its id once it is signed.
    pub fn rotate_now(&mut self, core: &mut Core, scope: Scope) -> Option<EventId> {
        self.rotors.entry(scope).or_default().demand(core)
    }

    /// Has a rotation follow the ending that we have just signed. Says whether it will be quick.
    pub fn follow_ending(&mut self) -> bool {
        self.rotors.entry(Scope::Community).or_default().follow_ending()
    }

    /// When we began to prepare a rotation of the community that can still take in more removals.
    pub fn preparing_since(&self) -> Option<Duration> {
        self.rotors.get(&Scope::Community)?.preparing_since()
    }

    pub fn welcome(&mut self, scope: Scope, members: Vec<MemberKey>) {
        self.handover.welcome(scope, members);
    }

    fn has_read_desk(&self, core: &Core) -> bool {
        self.door.is_none() || core.net.hearing(Topic::Requests).len() >= core.quorum
    }

    /// The edits that decline the requests of `members`. `None` while the desk is still being read.
    pub fn decline(&self, core: &Core, members: &[MemberKey]) -> Option<Vec<(Field, Setting)>> {
        let edit = |&member: &MemberKey| {
            let field = Field::Declined(member);
            // Applicants date their own requests, and one that was declined before must stay so.
            let asked = self.desk.asked_at(member).max(rules::number(&core.authority, field));
            (field, Setting::Number(asked.max(core.io.unix_s() + RESUME_SLACK_S)))
        };
        self.has_read_desk(core).then(|| members.iter().map(edit).collect())
    }

    /// `None` while the desk is still being read.
    pub fn approve(
        &mut self,
        core: &mut Core,
        signer: &mut Signer,
        members: &[MemberKey],
    ) -> Option<Result<Vec<EventId>, Refusal>> {
        let unknown = members.iter().find(|&&member| !self.desk.can_approve(core, member));
        if let Some(&member) = unknown {
            return self.has_read_desk(core).then_some(Err(Refusal::NoSuchApplicant(member)));
        }
        self.desk.admit(core, signer, &mut self.handover, members.iter().copied().collect())
    }

    pub fn receive(
        &mut self,
        core: &mut Core,
        catch_up: &mut CatchUp,
        incoming: &Incoming,
        cargo: &Cargo,
    ) {
        core.net.stirred = true;
        let request = match (cargo, &self.door) {
            (&Cargo::Presence { device, claim_ms }, _) => {
                return self.presence.receive(core, incoming, device, claim_ms);
            }
            (Cargo::Request(sealed), Some(door)) => door.open(core.address.community, sealed).ok(),
            _ => None,
        };
        let (Some(request), Some(door)) = (request, &self.door) else { return };
        match request.ask {
            Ask::Join { .. } | Ask::Leave => self.desk.receive(core, door, request),
            _ if !self.desk.is_new(core, &request) => {}
            Ask::Keys { epochs, rubbish } => {
                for (&scope, rotor) in self.rotors.iter_mut().filter(|_| rubbish) {
                    if core.authority.epoch(scope).is_some_and(|current| epochs.contains(&current))
                    {
                        rotor.complaint(core, scope, request.member);
                    }
                }
                self.handover.asked(core, request.member, epochs);
            }
            Ask::Stuck { events } => {
                events.iter().for_each(|&id| catch_up.hear_of(core, id));
                // A rotation does nothing for a member who waits for events that we lack too.
                let rotation_may_help =
                    events.is_empty() || events.iter().any(|&id| core.authority.is_placed(id));
                self.housekeeping.asked_for(core, events);
                // A new steward reads the desk's backlog. Whoever is still stuck says so again.
                if rotation_may_help
                    && request.at.saturating_add(STUCK.as_secs()) >= core.io.unix_s()
                {
                    self.rotors.values_mut().for_each(|rotor| rotor.someone_is_stuck());
                }
            }
        }
    }

    pub fn drive(&mut self, core: &mut Core, mut tools: Tools<'_>) {
        let changes_staff = |action: &Action| {
            !matches!(action, Action::Admit { .. } | Action::Edit { .. } | Action::Merge { .. })
        };
        if core.news.has(changes_staff) {
            self.take_office(core);
        }
        if !self.is_staff {
            return;
        }
        self.presence.drive(core, self.unattended);
        self.citations.drive(core, tools.signer);
        let may_rotate = |core: &Core, scope| {
            rules::may(&core.authority, core.key(), rotation::permissions(scope))
        };
        let lost: Vec<_> = self
            .rotors
            .extract_if(.., |&scope, _| !core.scopes.contains(&scope) || !may_rotate(core, scope))
            .collect();
        lost.into_iter().for_each(|(_, mut rotor)| rotor.abandon(core));
        for scope in core.scopes.clone() {
            if may_rotate(core, scope) {
                self.rotors.entry(scope).or_default().drive(
                    core,
                    &mut tools,
                    &mut self.presence,
                    scope,
                    self.unattended,
                );
            }
        }
        for scope in self.handover.drive(core, &mut tools, &self.presence) {
            if scope == Scope::Community {
                self.desk.note_return(core.io.now);
            }
            self.rotors
                .get_mut(&scope)
                .into_iter()
                .for_each(|rotor| rotor.someone_is_left_out(core));
        }
        let rotating = self.rotors.values().any(Rotor::is_busy) || tools.signer.unsaved() > 0;
        self.copies.drive(core, !rotating);
        if self.unattended {
            // Whoever is admitted during a rotation is left out of it.
            let rotating = self.rotors.get(&Scope::Community).is_some_and(Rotor::is_dealing);
            self.desk.drive(core, &mut tools, &self.presence, &mut self.handover, rotating);
            self.stranded.drive(core, &mut tools, &self.presence);
            self.housekeeping.drive(core, &mut tools, &self.presence, &mut self.copies);
        }
    }

    fn take_office(&mut self, core: &mut Core) {
        let is_staff = rules::is_staff(&core.authority, core.key());
        if !is_staff && self.is_staff {
            self.rotors.values_mut().for_each(|rotor| rotor.abandon(core));
            self.housekeeping.abandon(core);
            self.citations.abandon(core);
            self.copies.abandon(core);
            *self = Self::new(core, self.unattended);
            core.net.listen(Topic::Requests, BTreeMap::new());
        }
        if is_staff && self.door.is_none() {
            self.door = find_door(core);
            let since = core.io.unix_s().saturating_sub(REQUESTS_KEPT.as_secs());
            let requests = BTreeMap::from([(core.at(Place::Desk), since.into())]);
            core.net.listen(Topic::Requests, requests);
            // Without the key, the requests so far were of no use to us.
            if self.is_staff && self.door.is_some() {
                core.net.search_unattended(
                    Search::new(Purpose::Requests, vec![core.at(Place::Desk)])
                        .since(since)
                        .sample(REQUESTS_BACKLOG),
                    &core.io,
                );
            }
        }
        self.is_staff = is_staff;
    }
}

fn find_door(core: &Core) -> Option<Door> {
    if core.authority.owner() == Some(core.key()) {
        return Some(Door::of_owner(&core.me));
    }
    let public = core.door()?;
    core.authority.admissions(Scope::Community, core.key()).iter().find_map(|event| {
        match event.action() {
            Action::Grant { door, .. } => {
                Door::from_grant(&core.me, core.address.community, door, public)
            }
            _ => None,
        }
    })
}
