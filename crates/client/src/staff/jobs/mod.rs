//! Staff commands, from being accepted to being saved.

mod signing;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use folkmoot_protocol::control::{ControlEvent, Field};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::invite::Invite;

use super::overruled::Overruled;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::private_channels::{sealed_in, sealing_epoch};
use crate::net::batching::Batches;
use crate::queue::judge::{Facts, Verdict};
use crate::queue::{Item, Known, Queue};
use crate::signing::actions::{check, ended_terms};
use crate::signing::{Pen, Reread, Signer, steps};
use crate::steward::{Errand, Steward};
use crate::wake::{Change, Part};
use crate::withdrawals::{self, Withdrawn};
use crate::{Event, Outcome, Refusal, Setting, StaffCommand, Task, View, Work, WorkId};

/// A command as it would be given at `now_s`. It may have waited, or been given offline by a wrong clock.
fn as_of(mut command: StaffCommand, given_s: u64, now_s: u64) -> StaffCommand {
    let StaffCommand::Edit(edits) = &mut command else { return command };
    let is_near = |second: u64| second.abs_diff(given_s) <= STAFF_TIME_SLACK_S;
    for (field, setting) in edits.iter_mut().filter(|_| !is_near(now_s)) {
        match (field, setting) {
            (Field::Timeout(_), Setting::Number(until)) if *until > given_s => {
                *until = now_s.saturating_add(until.saturating_sub(given_s))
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

/// An item of the queue that is a staff command, and is not held.
#[derive(Debug)]
struct Job {
    id: WorkId,
    place: u64,
    command: StaffCommand,
    /// Those who wait to hear how it ends. There are several if it shared an event, and was [taken back](Jobs::take_back).
    tasks: Vec<Task>,
    /// That event may be on a relay that was out of reach when it was discarded.
    may_be_out: bool,
    /// The rest of the command that it was split from goes ahead.
    is_part: bool,
    /// When it began to wait for a key or a rotation.
    began: Option<Duration>,
    reread: Option<Reread>,
}

impl Job {
    fn new(item: &Item, command: StaffCommand, tasks: Vec<Task>) -> Self {
        let (id, place) = (item.id, item.place);
        Self {
            id,
            place,
            command,
            tasks,
            may_be_out: false,
            is_part: false,
            began: None,
            reread: None,
        }
    }

    fn ends_a_term(&self, core: &Core, fold: &Fold, keys: &Keys) -> bool {
        !ended_terms(fold, &self.command).is_empty()
            && check(core, fold, keys, &self.command).is_ok()
    }

    /// What it takes to carry it out now. It takes no role that an equal or a senior has given since it was asked for.
    fn steps(&self, core: &Core, fold: &Fold, keys: &Keys, queue: &Queue) -> Vec<StaffCommand> {
        let Some(Item { basis, given_s, .. }) = queue.get(self.id) else { return Vec::new() };
        let is_newer =
            |&id: &EventId| fold.authority.event(id).is_some_and(|it| it.at() > *given_s);
        let view = View::of(core, fold, &keys.keyring);
        let mut steps = steps::of(&view, &as_of(self.command.clone(), *given_s, core.io.unix_s()));
        steps.retain(|step| {
            *step == self.command
                || !matches!(step, StaffCommand::Kick { .. })
                || queue.is_watched(core, self.id)
                || !basis.log.spared(core, fold, step).values().any(is_newer)
        });
        steps
    }

    /// The private channels whose texts it cannot seal until they have a key.
    fn awaited_keys<'a>(
        &'a self,
        fold: &'a Fold,
        keys: &'a Keys,
    ) -> impl Iterator<Item = Scope> + 'a {
        let edits = match &self.command {
            StaffCommand::Edit(edits) | StaffCommand::Revoking { edits, .. } => &edits[..],
            _ => &[],
        };
        let scopes = edits.iter().filter_map(|(field, setting)| sealed_in(*field, setting));
        scopes.filter(|&scope| sealing_epoch(&fold.authority, &keys.keyring, scope).is_none())
    }

    /// Whether it waits for others: for relays to take its keys, or for stewards.
    fn may_wait_long(&self) -> bool {
        matches!(self.command, StaffCommand::Rotate(_) | StaffCommand::Approve(_))
    }

    fn is_pardon(&self) -> bool {
        matches!(self.command, StaffCommand::Unban(_) | StaffCommand::Restore(_))
    }

    fn changes_relays(&self) -> bool {
        let StaffCommand::Edit(edits) = &self.command else { return false };
        edits.iter().any(|(field, _)| *field == Field::Relays)
    }
}

#[derive(Debug)]
struct Signed {
    task: Task,
    events: Vec<EventId>,
    invite: Option<Box<Invite>>,
}

/// What the jobs work with in their turn.
pub struct Turn<'a, 'p> {
    pub fold: &'a mut Fold,
    pub keys: &'a Keys,
    pub queue: &'a mut Queue,
    pub pen: &'a mut Pen<'p>,
    pub steward: &'a Steward,
    pub withdrawn: &'a Withdrawn,
}

impl Turn<'_, '_> {
    fn judge(&self, core: &Core, job: &Job) -> Verdict {
        let (keys, withdrawn) = (self.keys, self.withdrawn);
        self.queue.judge(core, Facts { fold: self.fold, keys, withdrawn }, job.id)
    }
}

#[derive(Debug, Default)]
pub struct Jobs {
    jobs: VecDeque<Job>,
    signed: Vec<Signed>,
    removals: Batches,
    /// Counted apart, so that no ban waits because of a pardon.
    pardons: Batches,
    pub overruled: Overruled,
    warrant: crate::signing::warrants::Renewal,
}

type Done = Result<(Vec<EventId>, Option<Box<Invite>>), Refusal>;

impl Jobs {
    /// For an item of the queue, which is passed over unless it is a command that may go.
    pub fn take_on(&mut self, item: &Item, task: Option<Task>) {
        if let Some(command) = item.command().filter(|_| item.held.is_none()) {
            self.insert(Job::new(item, command.clone(), Vec::from_iter(task)));
        }
    }

    fn insert(&mut self, job: Job) {
        let after = self.jobs.iter().rposition(|earlier| earlier.place <= job.place);
        self.jobs.insert(after.map_or(0, |earlier| earlier + 1), job);
    }

    /// Puts a command at the end of the queue. One without a `task` is the client's own idea.
    pub fn push(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        (queue, pen): (&mut Queue, &Pen<'_>),
        task: Option<Task>,
        command: StaffCommand,
    ) {
        let mut item = queue.draft(core, fold, Work::Staff(command));
        item.basis.log.anchor(&fold.authority, pen.unsaved());
        self.take_on(&item, task);
        match task {
            Some(_) => queue.push(core, item),
            None => queue.push_unwatched(core, item),
        }
    }

    /// Takes up again what a discarded event was to do, as if it had waited at `place` since it was signed.
    pub fn take_back(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        queue: &mut Queue,
        (event, place): (&ControlEvent, u64),
        (command, known): (StaffCommand, Known),
    ) -> WorkId {
        let draft = queue.draft(core, fold, Work::Staff(command.clone()));
        let mut item = Item { place, given_s: event.at(), ..draft };
        item.basis.log = known;
        // An invite's link is good whichever event makes the invite.
        let is_waiting =
            |signed: &mut Signed| signed.invite.is_none() && signed.events.contains(&event.id());
        let tasks = self.signed.extract_if(.., is_waiting).map(|signed| signed.task).collect();
        let may_be_out = core.net.read() != core.net.all();
        self.insert(Job { may_be_out, ..Job::new(&item, command, tasks) });
        let id = item.id;
        queue.push_unwatched(core, item);
        id
    }

    /// Drops the job of an item that is cancelled or held, if it has one.
    pub fn stop(&mut self, core: &mut Core, id: WorkId, why: Refusal) -> Result<(), Refusal> {
        let Some(index) = self.jobs.iter().position(|job| job.id == id) else { return Ok(()) };
        let job = &self.jobs[index];
        if matches!(job.command, StaffCommand::Rotate(_)) && job.began.is_some() {
            return Err(Refusal::Invalid("that change of key has already begun".into()));
        }
        for task in self.jobs.remove(index).into_iter().flat_map(|job| job.tasks) {
            core.io.emit(Event::Finished { task, result: Err(why.clone()) });
        }
        Ok(())
    }

    /// The item that a task waits for, until that is signed.
    pub fn item_of(&self, task: Task) -> Option<WorkId> {
        self.jobs.iter().find(|job| job.tasks.contains(&task)).map(|job| job.id)
    }

    /// The invite that a task has signed and not yet saved.
    pub fn invite_of(&self, task: Task) -> Option<Box<Invite>> {
        self.signed.iter().find(|signed| signed.task == task)?.invite.clone()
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
        self.jobs.iter().any(|job| Self::shuts_out(fold, &job.command))
    }

    fn shuts_out(fold: &Fold, command: &StaffCommand) -> bool {
        match command {
            StaffCommand::Rotate(_) | StaffCommand::Kick { scope: Scope::Channel(_), .. } => true,
            command => !ended_terms(fold, command).is_empty(),
        }
    }

    /// `ready` says that we are caught up with a quorum.
    pub fn drive(&mut self, core: &mut Core, turn: &mut Turn<'_, '_>, ready: bool) -> Vec<Errand> {
        // A queued job may be a newer decision still, or the remedy itself.
        if self.jobs.is_empty() {
            for remedy in self.overruled.remedies(core, turn.fold, turn.keys, ready) {
                self.push(core, turn.fold, (turn.queue, turn.pen), None, remedy);
            }
        }
        if !self.jobs.is_empty() {
            core.net.attend(&core.io);
        }
        let mut errands = Vec::new();
        if ready && !turn.queue.has_unread(|item| item.command().is_some()) {
            self.sign_next(core, turn, &mut errands);
        }
        self.warrant.drive(core, turn.fold, turn.pen, ready);
        errands
    }

    /// The steward has answered the errand of the first job.
    pub fn take_answer(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        queue: &mut Queue,
        answer: Result<Vec<EventId>, Refusal>,
    ) {
        if let Some(job) = self.jobs.pop_front() {
            self.finish(core, fold, queue, job, answer.map(|events| (events, None)));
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

    fn finish(&mut self, core: &mut Core, fold: &Fold, queue: &mut Queue, job: Job, done: Done) {
        core.io.raise(Change::Progress(Part::Staff));
        let refusal = match done {
            Ok((events, mut invite)) => {
                let is_late = queue.is_late(core, job.id);
                queue.end(core, job.id);
                for event in events.iter().filter_map(|&id| fold.authority.event(id)) {
                    queue.note_signed(core, fold, event, job.place);
                    if is_late {
                        queue.note_late(core, event);
                    }
                }
                let signed = |task| Signed { task, events: events.clone(), invite: invite.take() };
                return self.signed.extend(job.tasks.into_iter().map(signed));
            }
            Err(refusal) => refusal,
        };
        queue.get(job.id).into_iter().for_each(|item| withdrawals::withdraw(core, item.name));
        let mut reason = match &refusal {
            Refusal::Held(reason) => reason.clone(),
            refusal => refusal.to_string(),
        };
        if job.is_part {
            reason += ". That is so for this part of the command only, and the rest goes ahead";
        }
        if job.may_be_out {
            reason += ". But it had been signed, and if a relay that is out of reach has a copy, it takes effect when that relay is back";
        }
        // Nobody may be waiting to hear.
        let refusal = if queue.is_watched(core, job.id) && !job.tasks.is_empty() {
            queue.end(core, job.id);
            refusal
        } else {
            queue.hold(core, job.id, reason.clone());
            if matches!(refusal, Refusal::Held(_)) || job.may_be_out {
                Refusal::Held(reason)
            } else {
                refusal
            }
        };
        for task in job.tasks {
            core.io.emit(Event::Finished { task, result: Err(refusal.clone()) });
        }
    }
}
