//! Hands each member its part of the plan: at once where the time is known, and on cue where a step waits.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::mpsc::UnboundedSender;

use super::Worker;
use crate::plan::{Act, Deed, MemberNo, NEXT_ROTATOR, Origin, Plan, SendNo};
use crate::scenario::State;
use crate::time::Micros;

/// Members connect evenly over this much of the warm-up, and have the rest to catch up.
const CONNECTING_SHARE: f64 = 0.6;

#[derive(Debug)]
pub enum Prompt {
    Do(Deed, Option<usize>),
    Press(SendNo),
    /// What this deed began is over.
    Recover(Deed),
    /// It begins or ceases to be an insider or a victim.
    Excuse(bool),
    /// The plan's partition of this number is now in force.
    Partition(usize),
    /// Too few relays are in reach for a quorum or its machine is out of action, or that is over.
    Stranded(bool),
    /// From now on, its next rotation is the cue for this step.
    WatchRotation(usize),
    /// The timed part starts.
    RollCall,
    Finish,
}

pub type Inbox = UnboundedSender<(Micros, Prompt)>;

pub struct Conductor {
    pub worker: Arc<Worker>,
    pub members: BTreeMap<MemberNo, Inbox>,
}

/// The run's own sends, with their numbers.
fn sends(plan: &Plan) -> impl Iterator<Item = (SendNo, &crate::plan::Send)> {
    (0..).zip(&plan.sends).skip(plan.scenario.history.messages as usize)
}

/// Who has to finish something before a step counts as saved, once for each thing.
pub fn units(plan: &Plan, step: usize) -> impl Iterator<Item = MemberNo> {
    let acts = plan.acts.iter().filter(move |act| act.step == Some(step)).map(|act| act.member);
    let sends = sends(plan).filter(move |(_, send)| send.step() == Some(step));
    acts.filter(|&member| member != NEXT_ROTATOR).chain(sends.map(|(_, send)| send.member))
}

impl Conductor {
    pub fn start(self) {
        let conductor = Arc::new(self);
        conductor.hand_out_known_times();
        let plan = &conductor.worker.run.plan;
        for step in (0..plan.steps.len()).filter(|&step| plan.steps[step].waits()) {
            tokio::spawn(conductor.clone().hand_out_on_cue(step));
        }
        for partition in 0..plan.partitions.len() {
            tokio::spawn(conductor.clone().partition(partition));
        }
    }

    fn prompt(&self, member: MemberNo, at: Micros, prompt: Prompt) {
        // Other workers prompt the others, and one that has finished needs no more.
        if let Some(member) = self.members.get(&member) {
            let _ = member.send((at, prompt));
        }
    }

    fn hand_out_known_times(&self) {
        let (plan, now) = (&self.worker.run.plan, self.worker.run.clock.now());
        for (place, &number) in self.members.keys().enumerate() {
            let member = &plan.members[number as usize];
            if member.origin == Origin::Online {
                let progress = CONNECTING_SHARE * place as f64 / self.members.len() as f64;
                let at = (now.min(0) as f64 * (1.0 - progress)) as Micros;
                self.prompt(number, at, Prompt::Do(Deed::Start(State::Kept), None));
                self.prompt(number, 0, Prompt::RollCall);
            }
            for (step, cast) in plan.steps.iter().enumerate() {
                if member.stewards && cast.rotation == Some(step) {
                    self.prompt(number, cast.at, Prompt::WatchRotation(step));
                }
            }
            let faults = plan.relay_faults.iter().map(|cast| cast.during.clone());
            for at in faults.chain(plan.troubles.absences()).flat_map(|time| [time.start, time.end])
            {
                let stranded = plan.is_stranded(number, at);
                if stranded != plan.is_stranded(number, at - 1) {
                    self.prompt(number, at, Prompt::Stranded(stranded));
                }
            }
            self.prompt(number, self.worker.end, Prompt::Finish);
        }
        for insider in &plan.insiders {
            for &member in insider.who.iter().chain(&insider.victims) {
                self.prompt(member, insider.during.start, Prompt::Excuse(true));
                self.prompt(member, insider.during.end, Prompt::Excuse(false));
            }
        }
        self.hand_out(|step| !plan.waits(step), 0, NEXT_ROTATOR);
    }

    fn hand_out(&self, chosen: impl Fn(Option<usize>) -> bool, delay: Micros, rotator: MemberNo) {
        let plan = &self.worker.run.plan;
        let known = |member| if member == NEXT_ROTATOR { rotator } else { member };
        for Act { at, member, deed, step } in plan.acts.iter().filter(|act| chosen(act.step)) {
            let mut deed = deed.clone();
            deed.targets_mut().iter_mut().for_each(|target| *target = known(*target));
            let step = step.filter(|_| *member != NEXT_ROTATOR);
            self.prompt(known(*member), at + delay, Prompt::Do(deed, step));
        }
        for (number, send) in sends(plan).filter(|(_, send)| chosen(send.step())) {
            self.prompt(send.member, send.at + delay, Prompt::Press(number));
        }
    }

    async fn hand_out_on_cue(self: Arc<Self>, step: usize) {
        let Some(delay) = self.release(step).await else {
            return self.worker.cannot(format!("step {}: what it waits for never came", step + 1));
        };
        let cue = self.worker.run.plan.steps[step].rotation;
        let rotator = cue.and_then(|cue| self.worker.cues.rotator(cue));
        self.hand_out(|other| other == Some(step), delay, rotator.unwrap_or(NEXT_ROTATOR));
    }

    async fn partition(self: Arc<Self>, index: usize) {
        let Worker { run, network, .. } = &*self.worker;
        let partition = &run.plan.partitions[index];
        run.clock.sleep_until(partition.at).await;
        if let Some(step) = partition.step
            && self.release(step).await.is_none()
        {
            return;
        }
        if !partition.real {
            network.enter(index);
        }
        let now = run.clock.now();
        self.members.keys().for_each(|&member| self.prompt(member, now, Prompt::Partition(index)));
    }

    /// Waits until a step may start, and says how late that is. Nothing if the load stops first.
    async fn release(&self, step: usize) -> Option<Micros> {
        let Worker { run, cues, .. } = &*self.worker;
        let cast = run.plan.steps[step];
        let needed = cast.after.map(|earlier| (earlier, units(&run.plan, earlier).count() as u64));
        let waiting = async {
            if let Some((earlier, needed)) = needed {
                Box::pin(self.release(earlier)).await?;
                cues.until(|known| known.saved(earlier) >= needed).await;
            }
            if let Some(cue) = cast.rotation {
                cues.until(|known| known.rotator(cue).is_some()).await;
            }
            run.clock.sleep_until(cast.at).await;
            Some(run.clock.now() - cast.at)
        };
        let last = if cast.at < run.plan.duration() { run.plan.duration() } else { run.plan.end() };
        tokio::time::timeout_at(run.clock.instant(last).into(), waiting).await.ok()?
    }
}
