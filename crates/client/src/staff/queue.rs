//! Staff commands, from being accepted to being saved.

use std::collections::VecDeque;
use std::time::Duration;

use folkmoot_protocol::codec::{Codec, DecodeError, Reader};
use folkmoot_protocol::control::{Action, Permissions};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::keys::TextError;
use folkmoot_protocol::{codec_enum, codec_struct};

use super::Signer;
use super::actions::{actions, check, editions, ends_term, invite_edits};
use crate::core::Core;
use crate::limits::*;
use crate::record::Key;
use crate::steward::Steward;
use crate::{Event, InviteTerms, Outcome, Refusal, Setting, StaffCommand, Task, View, rules};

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
});

#[derive(Debug)]
struct Job {
    /// Absent after a restart, when nobody is waiting to hear.
    task: Option<Task>,
    /// Sorts as the jobs were asked for.
    name: [u8; 16],
    command: StaffCommand,
    /// When the relays were asked for their newest events on its account.
    began: Option<Duration>,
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
    last_name: u64,
}

/// A command cannot be signed yet.
struct Wait;

impl From<TextError> for Wait {
    fn from(_: TextError) -> Self {
        Self
    }
}

type Done = Result<(Vec<EventId>, Option<Box<Invite>>), Refusal>;

impl StaffQueue {
    pub fn restore(&mut self, name: [u8; 16], record: &[u8]) -> Result<(), DecodeError> {
        let job = Job {
            task: None,
            name,
            command: StaffCommand::decode(&mut Reader::new(record))?,
            began: None,
        };
        self.jobs.insert(self.jobs.partition_point(|earlier| earlier.name < name), job);
        Ok(())
    }

    pub fn push(&mut self, core: &mut Core, task: Task, command: StaffCommand) {
        self.last_name = core.io.local_ms().max(self.last_name + 1);
        let mut name: [u8; 16] = crypto::random(&mut core.io.rng);
        name[..8].copy_from_slice(&self.last_name.to_be_bytes());
        core.io.put(Key::Staff(name), &command);
        self.jobs.push_back(Job { task: Some(task), name, command, began: None });
    }

    pub fn len(&self) -> usize {
        self.jobs.len()
    }

    /// `ready` says that we are caught up with a quorum.
    pub fn drive(
        &mut self,
        core: &mut Core,
        signer: &mut Signer,
        steward: &mut Steward,
        ready: bool,
    ) {
        if !self.jobs.is_empty() {
            core.net.attend(&core.io);
        }
        // What we have just signed must be taken in by everything else before the next job looks at it.
        if ready
            && let Some(job) = self.jobs.front_mut()
            && let Ok(done) = carry_out(job, core, signer, steward)
        {
            core.io.delete(Key::Staff(job.name));
            match (job.task, done) {
                (Some(task), Ok((events, invite))) => {
                    self.signed.push(Signed { task, events, invite })
                }
                (Some(task), Err(refusal)) => {
                    core.io.emit(Event::Finished { task, result: Err(refusal) })
                }
                (None, _) => {}
            }
            self.jobs.pop_front();
            core.net.stirred = true;
        }
        for Signed { task, events, invite } in
            self.signed.extract_if(.., |signed| signed.events.iter().all(|&id| signer.is_saved(id)))
        {
            core.io.emit(Event::Finished {
                task,
                result: Ok(invite.map_or(Outcome::Saved(events), Outcome::Invite)),
            });
        }
    }
}

fn carry_out(
    job: &mut Job,
    core: &mut Core,
    signer: &mut Signer,
    steward: &mut Steward,
) -> Result<Done, Wait> {
    if let Err(refusal) = check(core, &job.command) {
        return Ok(Err(refusal));
    }
    let ending = ends_term(core, &job.command);
    if ending {
        // Whatever the target did that was saved before now must be in the ending's past, or it would be voided.
        let began = *job.began.get_or_insert_with(|| {
            core.net.probe_all();
            core.io.now
        });
        core.has_read_since(began).then_some(()).ok_or(Wait)?;
    }
    let mut invite = None;
    let actions = match job.command {
        StaffCommand::Rotate(scope) => {
            return steward.rotate_now(core, scope).map(|id| Ok((vec![id], None))).ok_or(Wait);
        }
        StaffCommand::Approve(ref members) => {
            return steward
                .approve(core, signer, members)
                .map(|done| done.map(|events| (events, None)))
                .ok_or(Wait);
        }
        StaffCommand::Decline(ref members) => {
            let edits = steward.decline(core, members).ok_or(Wait)?;
            editions(core, edits.into_iter())?
        }
        StaffCommand::Invite(terms) => {
            let (view, secret) = (View::of(core), crypto::random(&mut core.io.rng));
            let made = Invite { address: view.address(&core.address), secret, name: view.name() };
            let edits = invite_edits(made.id(), terms, core.io.unix_s());
            invite = Some(Box::new(made));
            editions(core, edits.into_iter())?
        }
        ref command => actions(core, steward.door(), command)?,
    };
    let welcomed = match &job.command {
        StaffCommand::AddToChannel { channel, members } => Some((channel.scope(), members.clone())),
        StaffCommand::Grant { to, .. } if !core.authority.is_member(Scope::Community, *to) => {
            Some((Scope::Community, vec![*to]))
        }
        _ => None,
    };
    let events: Result<Vec<_>, _> =
        actions.into_iter().map(|action: Action| signer.sign(core, action)).collect();
    if let Some((scope, members)) = welcomed {
        steward.welcome(scope, members);
    }
    // An ending holds everyone's sends until a rotation follows it.
    if ending
        && rules::may(&core.authority, core.key(), Permissions::ROTATE)
        && steward.follow_ending()
    {
        signer.withheld_until = core.io.now + ENDING_WAITS;
    }
    Ok(events.map(|events| (events, invite)))
}
