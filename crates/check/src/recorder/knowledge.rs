//! Which control events a client folded, and when.

use std::sync::Arc;

use foldhash::HashMap;
use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::ids::Scope;

use super::Presence;
use crate::histogram::Code;
use crate::limits::{BATCH, GRACE};
use crate::record::{Record, Slice, Spread, Witness};
use crate::{SECOND, Short, Stage, Time, short};

/// When any client of a process first folded each of the run's bans.
#[derive(Debug, Default)]
pub struct FirstFolded(HashMap<Short, Time>);

impl FirstFolded {
    pub fn add(&mut self, stage: &Stage, knowledge: &Knowledge) {
        for (at, ban) in knowledge.bans().filter(|(_, ban)| stage.claimed(ban.at()) > -BATCH) {
            let first = self.0.entry(short(&ban.id().0)).or_insert(at);
            *first = at.min(*first);
        }
    }
}

#[derive(Debug, Default)]
pub struct Knowledge {
    pub life: u32,
    /// Those folded since the client was opened, and not cited by another since.
    heads: Vec<Short>,
    /// Only those that change who has rank, who is out, or the key.
    folded: Vec<(Time, Arc<ControlEvent>)>,
    last_shown: Option<Time>,
    /// For each ban, when the client last showed any message before it folded that ban.
    shown_before: HashMap<Short, Time>,
}

impl Knowledge {
    pub fn restart(&mut self) {
        self.life += 1;
        self.heads.clear();
    }

    /// Says whether the event could change which key may be used.
    pub fn folded(&mut self, now: Time, event: &Arc<ControlEvent>) -> bool {
        self.heads.retain(|&head| !event.parents().iter().any(|parent| short(&parent.0) == head));
        self.heads.push(short(&event.id().0));
        let (kept, rekeys) = match event.action() {
            Action::Rotate { .. }
            | Action::Demote { .. }
            | Action::Grant { .. }
            | Action::Succeed { .. } => (true, true),
            Action::Ban { .. } | Action::Kick { left: false, .. } => (true, false),
            _ => (false, false),
        };
        if let Some(at) = self.last_shown.filter(|_| matches!(event.action(), Action::Ban { .. })) {
            self.shown_before.entry(short(&event.id().0)).or_insert(at);
        }
        if kept {
            self.folded.push((now, event.clone()));
        }
        rekeys
    }

    pub fn shown(&mut self, now: Time) {
        self.last_shown = Some(now);
    }

    pub fn heads(&self) -> &[Short] {
        &self.heads
    }

    fn events(&self) -> impl Iterator<Item = (Time, &ControlEvent)> {
        self.folded.iter().map(|(at, event)| (*at, &**event))
    }

    fn bans(&self) -> impl Iterator<Item = (Time, &ControlEvent)> {
        self.events().filter(|(_, event)| matches!(event.action(), Action::Ban { .. }))
    }

    pub fn removals(&self) -> impl Iterator<Item = (Time, &ControlEvent)> {
        self.events().filter(|(_, event)| crate::rules::removes(event.action(), Scope::Community))
    }

    pub fn rotations(&self) -> impl Iterator<Item = &ControlEvent> {
        let events = self.events().map(|(_, event)| event);
        events.filter(|event| matches!(event.action(), Action::Rotate { .. }))
    }

    /// Adds how long after the first client of its process this one had each ban.
    ///
    /// A passive member may take bans in batches, but must have them all before it shows anything. So its time is that of the
    /// last message, by anyone, that it showed without the ban. If it showed none, and had the ban within the usual allowance,
    /// it is left out.
    pub fn time_bans(
        &self,
        stage: &Stage,
        witness: &Witness,
        first: &FirstFolded,
        record: &mut Record,
    ) {
        let mut own = FirstFolded::default();
        own.add(stage, self);
        let slice = Slice::of(stage, witness.account);
        for (&ban, &first) in &first.0 {
            if witness.presence.attending(first).is_some_and(|spell| spell.is_whole()) {
                let mut had = own.0.get(&ban).copied();
                if stage.account(witness.account).passive
                    && had.is_some_and(|at| at <= first + GRACE)
                {
                    had = self.shown_before.get(&ban).copied().filter(|&at| at >= first);
                    if had.is_none() {
                        continue;
                    }
                }
                let spread = record.bans.entry((ban, slice));
                let spread = spread.or_insert_with(|| Spread { first, later: Default::default() });
                spread.later.add(had.map(|at| Code::of(at - first)), 1);
            }
        }
    }

    /// For each heal that the client saw, how long it took to have what was signed before it and be able to send
    /// again. `None` is never.
    pub fn healed(&self, stage: &Stage, presence: &Presence) -> Vec<Option<Time>> {
        let after = |&heal: &Time| {
            let spell = presence.at(heal + SECOND)?;
            (spell.is_whole() && spell.during.end >= heal + GRACE).then_some(())?;
            let late = self.events().filter(|&(at, event)| {
                (heal..spell.during.end).contains(&at) && stage.claimed(event.at()) + SECOND <= heal
            });
            let informed = late.map(|(at, _)| at).max().unwrap_or(heal);
            // The news from the other side may be what holds sends up.
            let holds =
                presence.holds.iter().filter(|(during, _)| during.start <= informed + SECOND);
            let ready = holds.map(|(during, _)| during.end).fold(informed, Time::max);
            Some((ready < Time::MAX).then(|| ready - heal))
        };
        stage.script().heals.iter().filter_map(after).collect()
    }
}
