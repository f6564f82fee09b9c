//! Signing the jobs at the front of the queue.

use std::collections::{BTreeSet, VecDeque};

use folkmoot_protocol::control::{Action, Permissions};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::keys::TextError;

use super::{Done, Job, Jobs, Turn};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::rules;
use crate::queue::judge::Verdict;
use crate::queue::{Item, Queue};
use crate::signing::actions::{actions, check, editions, ended_terms, invite_edits};
use crate::signing::steps::{self, bears_on_holders};
use crate::signing::{Reread, removals};
use crate::steward::Errand;
use crate::{Refusal, StaffCommand, View, Work};

/// A command cannot be signed yet.
struct Wait;

impl From<TextError> for Wait {
    fn from(_: TextError) -> Self {
        Self
    }
}

impl Jobs {
    /// Signs one job or one batch. That must be taken in by everything else before the next job looks at it.
    pub(super) fn sign_next(
        &mut self,
        core: &mut Core,
        turn: &mut Turn<'_, '_>,
        errands: &mut Vec<Errand>,
    ) {
        let (keys, steward) = (turn.keys, turn.steward);
        self.let_remedy_overtake_rotation(core, turn.fold, keys);
        self.let_removals_overtake_rotation(turn.fold);
        self.join_before_naming(core, turn.fold, keys);
        loop {
            if !self.let_others_pass(turn.fold, turn.queue) {
                return;
            } else if !self.heed_verdict(core, turn) {
                break;
            }
        }
        let fold = &*turn.fold;
        let is_removal = |job: &&Job| removals::can_share(fold, &job.command);
        let count = self.jobs.iter().take_while(is_removal).count();
        let pardons = self.jobs.iter().take_while(|job| job.is_pardon()).count();
        if count > 0 {
            // Waiting for more must not hold up another command, or make these miss our own rotation.
            let is_urgent = count < self.jobs.len()
                || steward.preparing_since().is_some_and(|since| !self.removals.any_since(since));
            if (is_urgent || core.io.due(self.removals.next_prompt(&core.net)))
                && self.sign_together(core, turn, count)
            {
                self.removals.published(core.io.now);
            }
        } else if pardons > 0 {
            let is_urgent = pardons < self.jobs.len();
            if (is_urgent || core.io.due(self.pardons.next(&core.net, BATCH_INTERVAL)))
                && self.sign_together(core, turn, pardons)
            {
                self.pardons.published(core.io.now);
            }
        } else if let Some(job) = self.jobs.front_mut()
            && let Ok(done) = carry_out(job, core, turn, errands)
            && let Some(job) = self.jobs.pop_front()
        {
            self.finish(core, turn.fold, turn.queue, job, done);
        }
    }

    /// Brings the first job that need not wait for other work to the front, and says whether there is one.
    fn let_others_pass(&mut self, fold: &Fold, queue: &Queue) -> bool {
        let waits = |job: &Job| queue.get(job.id).is_some_and(|it| queue.waits_its_turn(fold, it));
        let first = self.jobs.iter().position(|job| !waits(job));
        first
            .and_then(|index| self.jobs.remove(index))
            .map(|job| self.jobs.push_front(job))
            .is_some()
    }

    /// Ends, holds or divides the first job if it was overtaken, and says whether it was.
    fn heed_verdict(&mut self, core: &mut Core, turn: &mut Turn<'_, '_>) -> bool {
        let Some(mut job) = self.jobs.pop_front() else { return false };
        let done = match turn.judge(core, &job) {
            Verdict::Go => {
                self.jobs.push_front(job);
                return false;
            }
            Verdict::Done => Ok((Vec::new(), None)),
            Verdict::Ended(refusal) => Err(refusal),
            Verdict::Held(reason) => Err(Refusal::Held(reason)),
            // The rest goes on as a job of its own, since one pardon must not save a whole raid.
            Verdict::Divided { overtaken, rest } => {
                let Some(whole) = turn.queue.end(core, job.id) else { return true };
                let Item { id, name, work, .. } =
                    turn.queue.draft(core, turn.fold, Work::Staff(rest.clone()));
                let other = Item { id, name, work, ..whole.clone() };
                let may_be_out = job.may_be_out;
                self.jobs.push_front(Job { may_be_out, ..Job::new(&other, rest, Vec::new()) });
                turn.queue.push_unwatched(core, other);
                turn.queue
                    .push_unwatched(core, Item { work: Work::Staff(overtaken.clone()), ..whole });
                (job.command, job.is_part) = (overtaken, true);
                self.jobs.push_front(job);
                return true;
            }
        };
        self.finish(core, turn.fold, turn.queue, job, done);
        true
    }

    /// Staff can keep a rotation waiting for as long as they sit, so the ending of a term must not wait behind one.
    /// Full relays can too, so neither must a change of relays. They can keep an approval waiting as well.
    fn let_remedy_overtake_rotation(&mut self, core: &Core, fold: &Fold, keys: &Keys) {
        let is_remedy = |job: &Job| job.changes_relays() || job.ends_a_term(core, fold, keys);
        if self.jobs.front().is_some_and(Job::may_wait_long)
            && let Some(remedy) = self.jobs.iter().rposition(is_remedy)
        {
            self.jobs.make_contiguous()[..=remedy].sort_by_key(Job::may_wait_long);
        }
    }

    /// Nor must a kick or a ban. They pass whatever is not about their targets, and take the pardons along to keep their order.
    fn let_removals_overtake_rotation(&mut self, fold: &Fold) {
        if !self.jobs.front().is_some_and(Job::may_wait_long) {
            return;
        }
        let mut named = BTreeSet::new();
        let (passing, staying): (VecDeque<_>, _) = self.jobs.drain(..).partition(|job| {
            let accounts = accounts_of(&job.command);
            let passes = (removals::can_share(fold, &job.command) || job.is_pardon())
                && accounts.iter().all(|account| !named.contains(account));
            named.extend(accounts.into_iter().filter(|_| !passes));
            passes
        });
        self.jobs = passing.into_iter().chain(staying).collect();
    }

    /// 0.1.0 queued a private channel's name ahead of its maker's place in it, which sealing the name needs.
    fn join_before_naming(&mut self, core: &Core, fold: &Fold, keys: &Keys) {
        if let Some(StaffCommand::AddToChannel { channel, members }) =
            self.jobs.get(1).map(|job| &job.command)
            && *members == [core.key()]
            && self.jobs[0].awaited_keys(fold, keys).any(|scope| scope == channel.scope())
        {
            self.jobs.swap(0, 1);
        }
    }

    /// Signs the first `count` jobs, which are all removals or all pardons, in as few events as their terms allow. Says whether it signed any.
    fn sign_together(&mut self, core: &mut Core, turn: &mut Turn<'_, '_>, count: usize) -> bool {
        let mut has_signed = false;
        // One that was overtaken waits until it is the first.
        let going =
            self.jobs.iter().take(count).take_while(|job| turn.judge(core, job) == Verdict::Go);
        let mut count = going.count();
        let Turn { fold, keys, queue, pen, .. } = turn;
        while let Some(first) = self.jobs.front().filter(|_| count > 0) {
            if let Err(refusal) = vet(first, core, fold, keys)
                && let Some(job) = self.jobs.pop_front()
            {
                self.finish(core, fold, queue, job, Err(refusal));
                count -= 1;
                continue;
            }
            let (mut shared, mut places) = (self.jobs[0].command.clone(), vec![0]);
            for (place, job) in self.jobs.iter().enumerate().take(count).skip(1) {
                if removals::fits(&shared, &job.command) && vet(job, core, fold, keys).is_ok() {
                    removals::add(&mut shared, &job.command);
                    places.push(place);
                }
            }
            let steps = steps::of(&View::of(core, fold, &keys.keyring), &shared);
            let Ok(actions) = actions_of(core, fold, keys, &steps) else { break };
            let events = pen.sign_all(core, fold, actions, None);
            has_signed = true;
            count -= places.len();
            let done = places.into_iter().enumerate();
            let done: Vec<_> =
                done.filter_map(|(gone, place)| self.jobs.remove(place - gone)).collect();
            for job in done {
                self.finish(core, fold, queue, job, events.clone().map(|events| (events, None)));
            }
        }
        has_signed
    }
}

/// The accounts that a command is about.
fn accounts_of(command: &StaffCommand) -> Vec<MemberKey> {
    use StaffCommand::*;
    match command {
        Revoking { removal, .. } => accounts_of(removal),
        Grant { to: one, .. } | Demote(one) | Dismiss(one) => vec![*one],
        Kick { targets: all, .. } | Ban { targets: all, .. } | Unban(all) | Restore(all) => {
            all.clone()
        }
        AddToChannel { members: all, .. } | GiveRole { members: all, .. } => all.clone(),
        Approve(all) | Decline(all) => all.clone(),
        Rotate(_) | Resign | Invite(_) | Edit(_) | SealedEdit(_) => Vec::new(),
    }
}

fn actions_of(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    steps: &[StaffCommand],
) -> Result<Vec<Action>, TextError> {
    let all = steps.iter().map(|step| actions(core, fold, keys, step));
    Ok(all.collect::<Result<Vec<_>, _>>()?.concat())
}

/// Whether a job may still be carried out.
fn vet(job: &Job, core: &Core, fold: &Fold, keys: &Keys) -> Result<(), Refusal> {
    if job.tasks.is_empty() && matches!(job.command, StaffCommand::Invite(_)) {
        return Err(Refusal::Invalid("nobody is waiting for its link any more".into()));
    }
    check(core, fold, keys, &job.command)
}

fn carry_out(
    job: &mut Job,
    core: &mut Core,
    Turn { fold, keys, queue, pen, steward, .. }: &mut Turn<'_, '_>,
    errands: &mut Vec<Errand>,
) -> Result<Done, Wait> {
    if let Err(refusal) = vet(job, core, fold, keys) {
        return Ok(Err(refusal));
    }
    let steps = job.steps(core, fold, keys, queue);
    let ending = steps.iter().any(|step| !ended_terms(fold, step).is_empty());
    let reread = (ending || bears_on_holders(&job.command))
        .then(|| *job.reread.get_or_insert_with(|| Reread::begin(core)));
    let permit = reread.map(|reread| reread.permit(core).ok_or(Wait)).transpose()?;
    let awaited = Vec::from_iter(job.awaited_keys(fold, keys));
    if !awaited.is_empty() {
        errands.extend(awaited.into_iter().map(Errand::NeedKey));
        let why = "the private channel has no key to seal that with yet, so try again when it has";
        let has_waited = core.io.due(*job.began.get_or_insert(core.io.now) + NAME_WAITS);
        return has_waited.then(|| Err(Refusal::Invalid(why.into()))).ok_or(Wait);
    }
    if steps.iter().any(|step| matches!(step, StaffCommand::Grant { .. }))
        && !ending
        && steward.awaits_request_key()
    {
        return Err(Wait);
    }
    let mut invite = None;
    let actions = match job.command {
        StaffCommand::Rotate(scope) => {
            job.began.get_or_insert(core.io.now);
            errands.push(Errand::Rotate(scope));
            return Err(Wait);
        }
        StaffCommand::Approve(ref members) => {
            errands.push(Errand::Approve(members.clone()));
            return Err(Wait);
        }
        StaffCommand::Decline(ref members) => {
            let edits = steward.decline(core, fold, keys, members).ok_or(Wait)?;
            editions(core, fold, keys, edits.into_iter())?
        }
        StaffCommand::Invite(terms) => {
            let (view, secret) =
                (View::of(core, fold, &keys.keyring), crypto::random(&mut core.io.rng));
            let made = Invite { address: view.address(&core.address), secret, name: view.name() };
            let edits = invite_edits(made.key().public(), terms, core.io.unix_s());
            invite = Some(Box::new(made));
            editions(core, fold, keys, edits.into_iter())?
        }
        _ => actions_of(core, fold, keys, &steps)?,
    };
    let welcomed = match &job.command {
        StaffCommand::AddToChannel { channel, members } => Some((channel.scope(), members.clone())),
        StaffCommand::GiveRole { role, members } => Some((role.scope(), members.clone())),
        StaffCommand::Grant { to, .. } if !fold.authority.is_member(Scope::Community, *to) => {
            Some((Scope::Community, vec![*to]))
        }
        _ => None,
    };
    let events = pen.sign_all(core, fold, actions, permit.as_ref());
    errands.extend(welcomed.map(|(scope, members)| Errand::Welcome(scope, members)));
    if ending && rules::may(&fold.authority, core.key(), Permissions::ROTATE) {
        errands.push(Errand::FollowEnding);
    }
    Ok(events.map(|events| (events, invite)))
}
