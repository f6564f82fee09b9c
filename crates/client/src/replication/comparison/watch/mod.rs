//! Deciding when the relays must be compared in one subject, and how far back.
//!
//! A look reads each relay's marks. A relay whose marks end before our connection to it began may have been away, or have
//! lost its disk, so it is compared with the others from where they end. One that has stayed connected since has been
//! sent whatever was said meanwhile, so its marks move on without that.
//!
//! Marks from before a relay last started may have been published again on a disk that lacks what they cover. They say where
//! to begin, and then an *audit* slowly compares all the rest.

mod filling;
mod planning;
mod results;

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_pool::Budget;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::wire::NostrId;

use self::filling::Filling;
use super::bookmarks::Bookmarks;
use super::marks::{Covered, Marks, Rotations};
use super::subject::NOTHING_UNKNOWN;
use super::{Comparisons, Subject, Ticket};
use crate::Connection;
use crate::core::Core;
use crate::io::Io;
use crate::keys::Keys;
use crate::keys::epochs::Epochs;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Incoming, RelayId, RelaySet, SearchId};
use crate::wake::{Change, Part};

/// The present connection to a relay.
#[derive(Debug, Clone, Copy)]
pub struct Link {
    pub connection: Connection,
    pub since: Duration,
}

impl Link {
    /// The Unix second that a relay's marks must pass. It is when the connection began, by our clock as it is corrected now.
    fn since_s(&self, io: &Io, role: Role) -> u64 {
        let grace = if role == Role::Member { MEMBERS_GRACE } else { Duration::ZERO };
        self.began_s(io).saturating_sub(grace.as_secs())
    }

    fn began_s(&self, io: &Io) -> u64 {
        io.unix_ms().saturating_sub((io.now - self.since).as_millis() as u64) / 1000
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    FirstSteward,
    SecondSteward,
    Member,
}

#[derive(Debug)]
pub struct Context<'a> {
    pub core: &'a mut Core,
    pub fold: &'a Fold,
    pub keys: &'a Keys,
    pub epochs: &'a Epochs,
    pub comparisons: &'a mut Comparisons,
    pub links: &'a BTreeMap<RelayId, Link>,
    pub bookmarks: &'a mut Bookmarks,
    /// The relays to leave alone for now.
    pub refilling: RelaySet,
}

/// What we know of a listed relay on its present connection.
#[derive(Debug, Default)]
struct Target {
    reading: Option<SearchId>,
    is_read: bool,
    covered: Covered,
    /// `covered` says more than its marks do.
    is_ahead: bool,
    /// The sources with which it has been compared all the way back since it last started.
    audited: RelaySet,
    /// It has been seen to lack what its marks from before this Unix second promise. Anyone can publish an old mark again.
    doubted_s: Option<u64>,
    /// Our last mark, which must not reach it on another connection.
    written: Option<NostrId>,
}

impl Target {
    /// The Unix second at which it was last compared with anyone.
    fn compared_s(&self) -> u64 {
        self.covered.values().copied().max().unwrap_or_default()
    }

    fn forget(&mut self) {
        (self.covered, self.audited) = Default::default();
    }

    /// The sources for which we have only marks that may be replays.
    fn unaudited(&self) -> RelaySet {
        self.covered.keys().copied().collect::<RelaySet>() - self.audited
    }

    fn covered_s(&self, source: RelayId) -> u64 {
        self.covered.get(&source).copied().unwrap_or_default()
    }
}

/// Why a comparison was made. Each relay can bring about only so many for each reason.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    /// The targets may have missed something.
    Targets,
    /// The sources were left out the last time.
    Sources,
    /// To see that the newest messages have reached every relay.
    Skim,
    /// To see, at a random date, that the marks are true.
    SpotCheck,
    /// To see that all of them are, since the targets may have lost their disks.
    Audit,
    /// The same for sources that were left out of the last audit.
    AuditSources,
}

impl Reason {
    fn is_audit(self) -> bool {
        matches!(self, Self::Audit | Self::AuditSources)
    }
}

/// The audit whose progress is noted on disk.
#[derive(Debug, Clone, Copy)]
struct Bookmarked {
    ticket: Ticket,
    began: Duration,
}

#[derive(Debug, Default)]
struct Account {
    caused: Budget,
    failures: u32,
    retry_at: Duration,
}

#[derive(Debug)]
struct Running {
    reason: Reason,
    sources: RelaySet,
    /// Less those that have reconnected since.
    targets: RelaySet,
    /// It goes on from marks that reach this Unix second.
    from_s: u64,
    /// Whether we had the whole log. If not, we may take messages for junk, so it earns no mark.
    counts: bool,
    /// It is an audit that began at a bookmark, and so proves nothing of what is newer.
    is_resumed: bool,
}

#[derive(Debug, Clone, Copy)]
enum Look {
    /// Something happened then that calls for one, but how long to wait has yet to be chosen.
    Called(Duration),
    Due {
        called: Duration,
        at: Duration,
    },
}

#[derive(Debug)]
pub struct Watch {
    subject: Subject,
    role: Role,
    /// Whether the last look was made as one of the first stewards.
    has_looked_as_steward: bool,
    look: Look,
    /// Set while the readings of a look have yet to be acted on. It has the time at which the first of them ended.
    gathering: Option<Option<Duration>>,
    marks: Option<Marks>,
    /// How many epochs the keyring knew when we last checked whether it leads to more addresses.
    known_epochs: usize,
    /// The scope's rotations, and their version when we took them from the log.
    rotations: (Rotations, (Option<u32>, usize)),
    targets: BTreeMap<RelayId, Target>,
    accounts: BTreeMap<(Reason, RelayId), Account>,
    fillings: BTreeMap<RelayId, Filling>,
    running: BTreeMap<Ticket, Running>,
    bookmarked: Option<Bookmarked>,
    /// The dates of the newest mark that we have read, and of the newest that we have written.
    read_s: u64,
    written_s: u64,
    /// The first look from then on also skims and spot-checks.
    routine_at: Duration,
}

impl Watch {
    pub fn new(subject: Subject, now: Duration) -> Self {
        Self {
            subject,
            role: Role::Member,
            has_looked_as_steward: false,
            look: Look::Called(now),
            gathering: None,
            marks: None,
            known_epochs: 0,
            rotations: Default::default(),
            targets: BTreeMap::new(),
            accounts: BTreeMap::new(),
            fillings: BTreeMap::new(),
            running: BTreeMap::new(),
            bookmarked: None,
            read_s: 0,
            written_s: 0,
            routine_at: now + LOOK_EVERY / 2,
        }
    }

    pub fn stop(self, core: &mut Core, comparisons: &mut Comparisons) {
        self.running.into_keys().for_each(|ticket| comparisons.cancel(core, ticket));
        self.targets
            .values()
            .filter_map(|target| target.reading)
            .for_each(|search| core.net.cancel(search));
    }

    /// Leaves what we began as one of the first stewards to those who have turned out to be ahead of us. Stewards who connect
    /// together, or hear each other late, all take themselves for the first.
    pub fn give_way(&mut self, core: &mut Core, comparisons: &mut Comparisons) {
        if !std::mem::take(&mut self.has_looked_as_steward) {
            return;
        }
        let running = std::mem::take(&mut self.running);
        running.into_keys().for_each(|ticket| comparisons.cancel(core, ticket));
        let readings = self.targets.values_mut().filter_map(|target| target.reading.take());
        readings.for_each(|search| core.net.cancel(search));
        self.gathering = None;
        self.call(core.io.now);
    }

    pub fn is_reading(&self) -> bool {
        self.gathering.is_some()
    }

    pub fn audited(&self) -> RelaySet {
        let audited = self.targets.iter().filter(|(_, target)| !target.audited.is_empty());
        audited.map(|(&relay, _)| relay).collect()
    }

    /// Has a look follow `time`, unless one is coming sooner.
    fn call(&mut self, time: Duration) {
        let (Look::Called(called) | Look::Due { called, .. }) = self.look;
        if time < called {
            self.look = Look::Called(time);
        }
    }

    /// For a connection that has ended or begun.
    pub fn reconnected(&mut self, core: &mut Core, relay: RelayId) {
        if let Some(Target { reading, written, doubted_s, .. }) = self.targets.remove(&relay) {
            reading.into_iter().for_each(|search| core.net.cancel(search));
            written.iter().for_each(|mark| core.net.withdraw(mark));
            self.targets.insert(relay, Target { doubted_s, ..Target::default() });
        }
        self.running
            .values_mut()
            .for_each(|running| running.targets = running.targets - relay.into());
        if core.net.reachable().contains(relay) {
            let accounts = self.accounts.iter_mut().filter(|((_, other), _)| *other == relay);
            accounts.for_each(|(_, account)| account.retry_at = Duration::ZERO);
            self.call(core.io.now);
            // A member lets the stewards go first, but a relay that keeps reconnecting must not put that off for ever.
            if let Look::Due { called, at } = &mut self.look
                && self.role == Role::Member
            {
                *at = (core.io.now.min(*called + 2 * MEMBER_LOOKS) + MEMBER_LOOKS).max(*at);
            }
        }
    }

    /// Stops believing the marks that a relay has now.
    pub fn doubt(&mut self, core: &Core, relay: RelayId) {
        self.doubt_before(core, relay, core.io.unix_s());
    }

    /// The same for those from before a Unix second.
    pub fn doubt_before(&mut self, core: &Core, relay: RelayId, second: u64) {
        let target = self.targets.entry(relay).or_default();
        target.forget();
        target.doubted_s = Some(second);
        self.call(core.io.now);
    }

    pub fn receive(&mut self, core: &Core, fold: &Fold, link: &Link, incoming: &Incoming) {
        let (relay, event) = (incoming.receipt.relay, &incoming.event);
        let (Some(marks), Some(target)) = (&self.marks, self.targets.get_mut(&relay)) else {
            return;
        };
        let is_ours = |address| event.addresses == [address];
        if target.reading.is_none()
            || !marks.address(core, relay).is_some_and(is_ours)
            || !marks.is_believed(fold, event)
        {
            return;
        }
        self.read_s = self.read_s.max(event.created_at);
        if Some(event.created_at) >= target.doubted_s {
            let mark = marks.read(core, fold, event);
            let is_of_this_run = match core.net.incarnation(relay) {
                Some(present) => mark.incarnation == Some(present),
                None => event.created_at > link.began_s(&core.io).saturating_add(MARK_CLOCKS_S),
            };
            if is_of_this_run {
                target.audited = target.audited | mark.audited;
            }
            for (source, until) in mark.covered {
                target.covered.insert(source, until.max(target.covered_s(source)));
            }
        }
    }

    fn members(&self, fold: &Fold) -> usize {
        fold.authority.member_count(self.subject.scope())
    }

    fn spread(&self, fold: &Fold) -> Duration {
        let members = self.members(fold).try_into().unwrap_or(u32::MAX);
        LOOK_SPREAD.saturating_mul(members).min(LONGEST_LOOK_SPREAD)
    }

    /// For how many seconds after someone's mark the members leave the work to them, if they are a crowd.
    fn lately_s(&self, fold: &Fold) -> Option<u64> {
        (self.members(fold) > CROWD)
            .then(|| self.spread(fold).clamp(LATELY_AT_LEAST, LATELY_AT_MOST).as_secs())
    }

    pub fn drive(&mut self, context: &mut Context<'_>, role: Role, may_read: bool) {
        if std::mem::replace(&mut self.role, role) != role
            && let Look::Due { called, .. } = self.look
        {
            self.look = Look::Called(called);
        }
        self.follow_rotations(context.core, context.fold);
        self.follow_comparisons(context);
        self.gather(context);
        let core = &mut *context.core;
        if let Some(marks) = self.marks.as_ref().filter(|marks| marks.unknown != NOTHING_UNKNOWN)
            && std::mem::replace(&mut self.known_epochs, context.keys.keyring.known_epochs())
                != self.known_epochs
            && self.subject.unknown(core, context.fold, context.keys) != marks.unknown
        {
            self.call(core.io.now);
        }
        if let Look::Called(called) = self.look {
            let wait = match role {
                Role::FirstSteward => FIRST_STEWARD_LOOKS,
                Role::SecondSteward => SECOND_STEWARD_LOOKS,
                Role::Member => MEMBER_LOOKS + core.io.up_to(self.spread(context.fold)),
            };
            let more = if self.subject == Subject::Log { LOG_LOOK_DELAY } else { Duration::ZERO };
            self.look = Look::Due { called, at: called + wait + more };
        }
        if let Look::Due { at, .. } = self.look
            && core.io.due(at)
            && may_read
            && !self.is_reading()
        {
            self.read_marks(context);
        }
    }

    /// Forgets what has been compared, if an old rotation has turned up.
    fn follow_rotations(&mut self, core: &Core, fold: &Fold) {
        let version = || fold.authority.rotations_version(self.subject.scope());
        if self.marks.is_none() || version() == self.rotations.1 {
            return;
        }
        let now = (Rotations::of(fold, self.subject, core.io.unix_s()), version());
        let (before, _) = std::mem::replace(&mut self.rotations, now);
        // The clock may have been set back.
        let second = core.io.unix_s().max(before.from);
        if self.rotations.0.old_at(second) > before.old_at(second) {
            self.targets.values_mut().for_each(Target::forget);
            self.running.values_mut().for_each(|running| running.counts = false);
            self.call(core.io.now);
        }
    }

    fn read_marks(&mut self, Context { core, fold, keys, epochs, .. }: &mut Context<'_>) {
        let Some(marks) = Marks::of(core, fold, keys, self.subject) else { return };
        if self.subject != Subject::Log
            && (self.role != Role::Member || self.subject.scope() != Scope::Community)
        {
            epochs.try_for_rivals(core, fold, keys, self.subject.scope());
        }
        if self.marks.as_ref().is_some_and(|earlier| earlier.unknown != marks.unknown) {
            self.targets.values_mut().for_each(Target::forget);
        }
        for relay in core.net.open().iter() {
            let Target { reading, .. } = self.targets.entry(relay).or_default();
            if reading.is_none() {
                *reading =
                    Some(core.net.search(marks.search(core, fold, relay).patient(true), &core.io));
            }
        }
        self.rotations = (
            Rotations::of(fold, self.subject, core.io.unix_s()),
            fold.authority.rotations_version(self.subject.scope()),
        );
        (self.marks, self.gathering) = (Some(marks), Some(None));
        self.has_looked_as_steward = self.role != Role::Member;
        self.look = Look::Called(core.io.now + LOOK_EVERY);
        core.io.raise(Change::Progress(Part::Replication));
    }

    fn gather(&mut self, context: &mut Context<'_>) {
        let core = &mut *context.core;
        let (mut has_news, mut failed) = (false, RelaySet::default());
        for (&relay, target) in &mut self.targets {
            if let Some(found) = target.reading.and_then(|search| core.net.finished(search)) {
                // One that will not show its marks may still take copies.
                has_news |= !target.is_read || self.gathering.is_some();
                target.is_read |= found.is_from(relay) || found.failed.contains(relay);
                target.reading = None;
                if !target.is_read {
                    failed.insert(relay);
                }
            }
        }
        for relay in failed.iter() {
            self.settle(core, Reason::Targets, relay, 0, false);
        }
        let is_complete = self.targets.values().all(|target| target.reading.is_none());
        let is_time = match &mut self.gathering {
            Some(_) if is_complete => true,
            Some(first) => {
                *first = first.or(has_news.then_some(core.io.now));
                first.is_some_and(|first| core.io.has_waited(first, MARKS_WAIT))
            }
            None => has_news,
        };
        if is_time {
            self.gathering = None;
            self.plan(context);
        }
    }
}
