//! Staff commands, from being accepted to being saved.

mod signing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::control::{Action, ControlEvent, Field};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::{codec_enum, codec_struct};

use super::elsewhere::RemovalElsewhere;
use super::overruled::Overruled;
use super::overtaken::{Division, Known, overtakes, reconsidered};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::private_channels::{sealed_in, sealing_epoch};
use crate::net::batching::Batches;
use crate::record::Key;
use crate::signing::actions::{check, ended_terms};
use crate::signing::{Pen, Reread, Signer, steps};
use crate::steward::{Errand, Steward};
use crate::wake::{Change, Part};
use crate::withdrawals::{self, Name, Picks};
use crate::{
    Event, InviteTerms, Outcome, QueuedWork, Refusal, Setting, StaffCommand, Task, View, WorkId,
};

codec_enum!(Setting { 0 => Flag(flag), 1 => Number(number), 2 => Text(text) });
codec_struct!(InviteTerms { valid_for_s, max_uses, needs_approval, withholds_history });
codec_enum!(StaffCommand {
    0 => Grant { to, rank, permissions, role },
    1 => Demote(target),
    2 => Kick { scope, targets, reason },
    3 => Ban { targets, purge, reason },
    4 => Unban(targets),
    5 => Rotate(scope),
    6 => Resign,
    7 => Edit(edits),
    8 => AddToChannel { channel, members },
    9 => Invite(terms),
    10 => Approve(members),
    11 => Decline(members),
    12 => Revoking { removal, edits },
    16 => GiveRole { role, members },
    17 => Dismiss(target),
    18 => SealedEdit(edits),
});

/// A command as the disk has it.
#[derive(Debug)]
struct Order {
    command: StaffCommand,
    known: Known,
    /// The Unix second in which it was given, by the clock that any times in it were worked out from.
    given_s: u64,
}

codec_struct!(Order { command, known, given_s });

impl Order {
    /// Earlier versions stored no time. Their commands are signed as they stand.
    fn read(record: &[u8]) -> Result<Self, DecodeError> {
        Self::from_bytes(record).or_else(|_| {
            let (command, known) = Codec::from_bytes(record)?;
            Ok(Self { command, known, given_s: u64::MAX })
        })
    }

    /// The command as it would be given at `now_s`. It may have waited, or been given offline by a wrong clock.
    fn as_of(&self, now_s: u64) -> StaffCommand {
        let mut command = self.command.clone();
        let StaffCommand::Edit(edits) = &mut command else { return command };
        let is_near = |second: u64| second.abs_diff(self.given_s) <= STAFF_TIME_SLACK_S;
        for (field, setting) in edits.iter_mut().filter(|_| !is_near(now_s)) {
            match (field, setting) {
                (Field::Timeout(_), Setting::Number(until)) if *until > self.given_s => {
                    *until = now_s.saturating_add(*until - self.given_s)
                }
                (Field::Lockdown | Field::ChannelAnnouncementOnly(_), Setting::Number(since))
                    if *since > 0 && is_near(*since) =>
                {
                    *since = now_s
                }
                _ => {}
            }
        }
        command
    }
}

#[derive(Debug)]
struct SetAside {
    command: StaffCommand,
    reason: String,
}

codec_struct!(SetAside { command, reason });

#[derive(Debug)]
struct Job {
    /// Absent after a restart, when nobody is waiting to hear.
    task: Option<Task>,
    /// The other commands that shared the event which it was [taken back](StaffQueue::take_back) from.
    sharers: Vec<Task>,
    /// That event may be on a relay that was out of reach when it was discarded.
    may_be_out: bool,
    /// When this client took it on.
    taken: Duration,
    /// Sorts as the jobs were asked for.
    name: [u8; 16],
    order: Order,
    /// When it began to wait for a key or a rotation.
    began: Option<Duration>,
    reread: Option<Reread>,
}

impl Job {
    fn withdrawal(&self, core: &Core) -> Name {
        withdrawals::name(core, &Key::Staff(self.name))
    }

    fn ends_a_term(&self, core: &Core, fold: &Fold, keys: &Keys) -> bool {
        let command = &self.order.command;
        !ended_terms(fold, command).is_empty() && check(core, fold, keys, command).is_ok()
    }

    /// What it takes to carry it out now. It takes no role that an equal or a senior has given since it was asked for.
    fn steps(&self, core: &Core, fold: &Fold, keys: &Keys) -> Vec<StaffCommand> {
        let Order { command, known, given_s } = &self.order;
        let is_newer =
            |&id: &EventId| fold.authority.event(id).is_some_and(|it| it.at() > *given_s);
        let view = View::of(core, fold, &keys.keyring);
        let mut steps = steps::of(&view, &self.order.as_of(core.io.unix_s()));
        steps.retain(|step| {
            step == command
                || !matches!(step, StaffCommand::Kick { .. })
                || !self.is_unwatched(core)
                || !known.spared(core, fold, step).values().any(is_newer)
        });
        steps
    }

    /// The private channels whose texts it cannot seal until they have a key.
    fn awaited_keys<'a>(
        &'a self,
        fold: &'a Fold,
        keys: &'a Keys,
    ) -> impl Iterator<Item = Scope> + 'a {
        let edits = match &self.order.command {
            StaffCommand::Edit(edits) | StaffCommand::Revoking { edits, .. } => &edits[..],
            _ => &[],
        };
        let scopes = edits.iter().filter_map(|(field, setting)| sealed_in(*field, setting));
        scopes.filter(|&scope| sealing_epoch(&fold.authority, &keys.keyring, scope).is_none())
    }

    fn changes_relays(&self) -> bool {
        let StaffCommand::Edit(edits) = &self.order.command else { return false };
        edits.iter().any(|(field, _)| *field == Field::Relays)
    }

    fn division(&self, core: &Core, fold: &Fold) -> Option<Division> {
        self.is_unwatched(core).then(|| self.order.known.divide(core, fold, &self.order.command))?
    }

    /// Whether its author may have been told that it is queued. Until then it overlaps whatever else is done, and
    /// may come after that. Two clocks are asked, since one stops while the device sleeps and the other can be set back.
    fn is_unwatched(&self, core: &Core) -> bool {
        let asked_ms = (u128::from_be_bytes(self.name) >> 64) as u64;
        let waited = Duration::from_millis(core.io.local_ms().saturating_sub(asked_ms));
        let waited = waited.max(core.io.now.saturating_sub(self.taken));
        self.task.is_none() || waited >= STAFF_WATCHED
    }
}

#[derive(Debug)]
struct Signed {
    task: Task,
    events: Vec<EventId>,
    invite: Option<Box<Invite>>,
}

#[derive(Debug, Default)]
pub struct StaffQueue {
    jobs: VecDeque<Job>,
    signed: Vec<Signed>,
    set_aside: BTreeMap<[u8; 16], SetAside>,
    last_name: u64,
    removals: Batches,
    /// Counted apart, so that no ban waits because of a pardon.
    pardons: Batches,
    pub overruled: Overruled,
    pub elsewhere: RemovalElsewhere,
}

type Done = Result<(Vec<EventId>, Option<Box<Invite>>), Refusal>;

impl StaffQueue {
    pub fn restore(&mut self, name: [u8; 16], record: &[u8]) -> Result<(), DecodeError> {
        let job = Job {
            task: None,
            may_be_out: false,
            sharers: Vec::new(),
            taken: Duration::ZERO,
            name,
            order: Order::read(record)?,
            began: None,
            reread: None,
        };
        self.jobs.insert(self.jobs.partition_point(|earlier| earlier.name < name), job);
        Ok(())
    }

    pub fn restore_set_aside(&mut self, name: [u8; 16], record: &[u8]) -> Result<(), DecodeError> {
        self.set_aside.insert(name, SetAside::from_bytes(record)?);
        Ok(())
    }

    pub fn push(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        pen: &Pen<'_>,
        task: Option<Task>,
        command: StaffCommand,
    ) {
        self.last_name = core.io.local_ms().max(self.last_name + 1);
        let mut name: [u8; 16] = crypto::random(&mut core.io.rng);
        name[..8].copy_from_slice(&self.last_name.to_be_bytes());
        let mut known = Known::now(&fold.authority);
        known.anchor(&fold.authority, pen.unsaved());
        let order = Order { command, known, given_s: core.io.unix_s() };
        core.io.put(Key::Staff(name), &order);
        self.jobs.push_back(Job {
            task,
            sharers: Vec::new(),
            may_be_out: false,
            taken: core.io.now,
            name,
            order,
            began: None,
            reread: None,
        });
    }

    /// For jobs that were stored by an earlier release, or by a process that did not know these events to be unsaved.
    pub fn anchor(&mut self, core: &mut Core, fold: &Fold, pen: &Pen<'_>) {
        for job in &mut self.jobs {
            if job.order.known.anchor(&fold.authority, pen.unsaved()) {
                core.io.put(Key::Staff(job.name), &job.order);
            }
        }
    }

    /// Takes up again what a discarded event was to do, as if it had waited here since it was signed. `place` orders those of one second.
    pub fn take_back(
        &mut self,
        core: &mut Core,
        (event, place): (&ControlEvent, usize),
        command: StaffCommand,
        known: Known,
    ) {
        let mut name: [u8; 16] = crypto::random(&mut core.io.rng);
        let signed_ms =
            (event.at().saturating_mul(1000)).saturating_add_signed(-core.io.correction_ms);
        let latest_ms = core.io.local_ms().saturating_sub(2 * STAFF_WATCHED.as_millis() as u64);
        name[..8].copy_from_slice(&(signed_ms.min(latest_ms) + place as u64).to_be_bytes());
        let order = Order { command, known, given_s: event.at() };
        core.io.put(Key::Staff(name), &order);
        // An invite's link is good whichever event makes the invite.
        let is_waiting =
            |signed: &mut Signed| signed.invite.is_none() && signed.events.contains(&event.id());
        let mut tasks =
            Vec::from_iter(self.signed.extract_if(.., is_waiting).map(|signed| signed.task));
        let job = Job {
            task: tasks.pop(),
            sharers: tasks,
            may_be_out: core.net.read() != core.net.all(),
            taken: core.io.now,
            name,
            order,
            began: None,
            reread: None,
        };
        self.jobs.insert(self.jobs.partition_point(|earlier| earlier.name < name), job);
    }

    pub fn list(&self) -> Vec<QueuedWork> {
        let set_aside = self.set_aside.iter().map(|(&name, aside)| QueuedWork {
            id: work_id(name),
            command: aside.command.clone(),
            set_aside: Some(aside.reason.clone()),
        });
        let waiting = self.jobs.iter().map(|job| QueuedWork {
            id: work_id(job.name),
            command: job.order.command.clone(),
            set_aside: None,
        });
        set_aside.chain(waiting).collect()
    }

    pub fn cancel(&mut self, core: &mut Core, id: WorkId) -> Result<(), Refusal> {
        if let Some((name, _)) =
            self.set_aside.extract_if(.., |&name, _| work_id(name) == id).next()
        {
            core.io.delete(Key::SetAside(name));
            return Ok(());
        }
        let mut jobs = self.jobs.iter().enumerate();
        let (place, job) =
            jobs.find(|(_, job)| work_id(job.name) == id).ok_or(Refusal::NoSuchWork)?;
        if matches!(job.order.command, StaffCommand::Rotate(_)) && job.began.is_some() {
            return Err(Refusal::Invalid("that change of key has already begun".into()));
        }
        self.cancel_at(core, place);
        Ok(())
    }

    fn cancel_at(&mut self, core: &mut Core, place: usize) {
        let Some(job) = self.jobs.remove(place) else { return };
        core.io.delete(Key::Staff(job.name));
        withdrawals::withdraw(core, job.withdrawal(core));
        for task in job.task.into_iter().chain(job.sharers) {
            core.io.emit(Event::Finished { task, result: Err(Refusal::Cancelled) });
        }
    }

    /// The invite that a task has signed and not yet saved. If it has signed none, it is cancelled.
    pub fn take_invite(&mut self, core: &mut Core, task: Task) -> Option<Box<Invite>> {
        if let Some(place) = self.jobs.iter().position(|job| job.task == Some(task)) {
            self.cancel_at(core, place);
        }
        self.signed.iter().find(|signed| signed.task == task)?.invite.clone()
    }

    pub fn set_aside(&mut self, core: &mut Core, fold: &Fold, refusal: &Refusal, picks: Picks<'_>) {
        for job in std::mem::take(&mut self.jobs) {
            if picks(job.withdrawal(core)) {
                self.close(core, fold, job, Err(refusal.clone()));
            } else {
                self.jobs.push_back(job);
            }
        }
    }

    pub fn set_aside_count(&self) -> usize {
        self.set_aside.len()
    }

    pub fn len(&self) -> usize {
        self.jobs.len()
    }

    pub fn awaited_keys<'a>(
        &'a self,
        fold: &'a Fold,
        keys: &'a Keys,
    ) -> impl Iterator<Item = Scope> + 'a {
        self.jobs.front().into_iter().flat_map(|job| job.awaited_keys(fold, keys))
    }

    /// Whether a queued job will end someone's term.
    pub fn ends_a_term(&self, core: &Core, fold: &Fold, keys: &Keys) -> bool {
        self.jobs.iter().any(|job| job.ends_a_term(core, fold, keys))
    }

    /// Whether a queued job will change who can read what is sent next. The member's own messages must not overtake it.
    pub fn shuts_anyone_out(&self, fold: &Fold) -> bool {
        self.jobs.iter().any(|job| Self::shuts_out(fold, &job.order.command))
    }

    /// The same for the record of another process's job.
    pub(super) fn record_shuts_out(fold: &Fold, record: &[u8]) -> bool {
        Order::read(record).is_ok_and(|order| Self::shuts_out(fold, &order.command))
    }

    pub fn shuts_out(fold: &Fold, command: &StaffCommand) -> bool {
        match command {
            StaffCommand::Rotate(_) | StaffCommand::Kick { scope: Scope::Channel(_), .. } => true,
            command => !ended_terms(fold, command).is_empty(),
        }
    }

    /// `ready` says that we are caught up with a quorum.
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        keys: &Keys,
        pen: &mut Pen<'_>,
        steward: &Steward,
        ready: bool,
    ) -> Vec<Errand> {
        // A queued job may be a newer decision still, or the remedy itself.
        if self.jobs.is_empty() {
            for remedy in self.overruled.remedies(core, fold, keys, ready) {
                self.push(core, fold, pen, None, remedy);
            }
        }
        if !self.jobs.is_empty() {
            core.net.attend(&core.io);
        }
        let mut errands = Vec::new();
        if ready {
            self.sign_next(core, fold, keys, pen, steward, &mut errands);
        }
        errands
    }

    /// The steward has answered the errand of the first job.
    pub fn take_answer(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        answer: Result<Vec<EventId>, Refusal>,
    ) {
        if let Some(job) = self.jobs.pop_front() {
            self.finish(core, fold, job, answer.map(|events| (events, None)));
        }
    }

    pub fn report_saved(&mut self, core: &mut Core, signer: &Signer) {
        let unsaved = BTreeSet::from_iter(signer.unsaved_ids());
        for signed in std::mem::take(&mut self.signed) {
            if signed.events.iter().any(|id| unsaved.contains(id)) {
                self.signed.push(signed);
                continue;
            }
            let Signed { task, events, invite } = signed;
            let result = Ok(invite.map_or(Outcome::Saved(events), Outcome::Invite));
            core.io.emit(Event::Finished { task, result });
        }
    }

    fn finish(&mut self, core: &mut Core, fold: &Fold, job: Job, done: Done) {
        if done.is_err() {
            withdrawals::withdraw(core, job.withdrawal(core));
        }
        self.close(core, fold, job, done);
    }

    fn close(&mut self, core: &mut Core, fold: &Fold, job: Job, done: Done) {
        core.io.delete(Key::Staff(job.name));
        core.io.raise(Change::Progress(Part::Staff));
        let done = done.map_err(|refusal| match job.may_be_out {
            true => Refusal::Invalid(format!(
                "{refusal}. But it had been signed, and if a relay that is out of reach has a copy, it takes effect when that relay is back"
            )),
            false => refusal,
        });
        match (job.task, done) {
            (task, Ok((events, invite))) => {
                self.note_own_events(core, fold, &events);
                let shared = |task| Signed { task, events: events.clone(), invite: None };
                self.signed.extend(job.sharers.into_iter().map(shared));
                self.signed.extend(task.map(|task| Signed { task, events, invite }));
            }
            (task, Err(refusal)) => {
                // Nobody may be waiting to hear, so the reason is kept.
                if job.is_unwatched(core) {
                    let aside =
                        SetAside { command: job.order.command, reason: refusal.to_string() };
                    core.io.put(Key::SetAside(job.name), &aside);
                    self.set_aside.insert(job.name, aside);
                }
                for task in task.into_iter().chain(job.sharers) {
                    core.io.emit(Event::Finished { task, result: Err(refusal.clone()) });
                }
            }
        }
    }

    /// A queued ban must not count as having overtaken the unban that is queued behind it.
    fn note_own_events(&mut self, core: &mut Core, fold: &Fold, events: &[EventId]) {
        let (authority, me) = (fold.authority.clone(), core.key());
        for event in events.iter().filter_map(|&id| authority.event(id)) {
            // A demotion, a lowering or the change of a staff role may take a member role among its steps.
            let gives_a_role =
                matches!(event.action(), Action::Admit { scope, .. } if scope.role().is_some());
            let bears_on = |command: &StaffCommand| {
                gives_a_role
                    && matches!(
                        command,
                        StaffCommand::Dismiss(_)
                            | StaffCommand::Grant { .. }
                            | StaffCommand::Edit(_)
                    )
                    || overtakes(fold, event, me, command)
                    || !reconsidered(event, me, command).is_empty()
            };
            for job in self.jobs.iter_mut().filter(|job| bears_on(&job.order.command)) {
                job.order.known.add_own(event.id());
                core.io.put(Key::Staff(job.name), &job.order);
            }
        }
    }
}

/// The random half of a job's name.
fn work_id(name: [u8; 16]) -> WorkId {
    WorkId(u128::from_be_bytes(name) as u64)
}
