//! Altered clients. Beside each runs an honest one, which keeps it up to date; what the insider publishes goes past
//! that client, on connections of its own.

mod attacker;
mod chat;
mod control;
mod rotation;
#[cfg(test)]
mod tests;
mod voucher;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock};

use folkmoot_protocol::wire::{Envelope, Filter, Received};
use folkmoot_runtime::driver::{Connector, Handle};
use futures_util::future::join_all;
use rand::Rng;
use tokio::sync::mpsc;

use crate::direct;
use crate::plan::{Deed, MemberNo, Origin, Plan, channel_id};
use crate::run::Run;
use crate::scenario::InsiderBehaviour;
use crate::tally::Tally;
use crate::time::{Micros, SECOND};
pub use attacker::{Aim, Attack, Attacker, Known};
pub use voucher::forged;

/// More insiders than this share their process's connections. A raid would otherwise double the sockets in use.
const MOST_WITH_OWN_CONNECTIONS: usize = 16;

/// Frames waiting for one relay. More are dropped: an insider does not wait for a relay that is down.
const UNSENT_FRAMES: usize = 4096;

/// How long a newcomer is given to get a key before its turns begin.
const JOINING: Micros = 3 * SECOND;

/// The default rate of the attacks that make every cohort anew, each of which takes seconds in a large community.
const REBUILDS_PER_S: f64 = 1.0 / 30.0;

/// A turn this late is skipped, so that a slow attack does not outlast its time. With `at_least`, it is made up.
const LATE: Micros = SECOND;

/// How often an insider listens for messages to replay, and saves its tally.
const CHORES_EVERY: Micros = SECOND;

/// The way to each relay.
type Mouth = Vec<mpsc::Sender<Arc<str>>>;

/// One process's share of the scenario's insiders.
#[derive(Debug)]
pub struct Insiders {
    run: Arc<Run>,
    plots: Vec<Plot>,
    /// With the time at which it was last saved.
    tally: Mutex<(Tally, Micros)>,
}

/// One `[[insider]]`.
#[derive(Debug)]
struct Plot {
    attack: Arc<Attack>,
    turns: HashMap<MemberNo, Vec<Micros>>,
    shared_mouth: OnceLock<Mouth>,
}

impl Insiders {
    pub fn new(run: Arc<Run>) -> Arc<Self> {
        let plan = &run.plan;
        let plot = |index: usize| {
            let (insider, cast) = (&plan.scenario.insiders[index], &plan.insiders[index]);
            let channels =
                insider.channels.unwrap_or(1).clamp(1, plan.scenario.population.channels);
            let attack = Attack {
                behaviour: insider.behaviour,
                bytes: insider.bytes.unwrap_or(100) as usize,
                channels: (0..channels).map(channel_id).collect(),
                victims: cast.victims.iter().map(|&no| run.past.members[no as usize]).collect(),
            };
            Plot {
                attack: Arc::new(attack),
                turns: turns(plan, index),
                shared_mouth: OnceLock::new(),
            }
        };
        let plots = (0..plan.insiders.len()).map(plot).collect();
        Arc::new(Self { run, plots, tally: Mutex::default() })
    }

    /// Takes the member's turns for as long as its client runs. `connector` must reach the relays that the log names.
    pub async fn attack(
        self: Arc<Self>,
        member: MemberNo,
        client: Handle,
        connector: impl Connector + Clone,
    ) {
        let plots = 0..self.plots.len();
        join_all(plots.map(|plot| self.take_turns(plot, member, &client, connector.clone()))).await;
    }

    async fn take_turns(
        &self,
        index: usize,
        member: MemberNo,
        client: &Handle,
        connector: impl Connector + Clone,
    ) -> Option<()> {
        let (Run { plan, past, clock, .. }, plot) = (&*self.run, &self.plots[index]);
        let turns = plot.turns.get(&member)?;
        let relays = &past.address().relays;
        let own_mouth = OnceLock::new();
        let mouth = if plot.turns.len() > MOST_WITH_OWN_CONNECTIONS {
            &plot.shared_mouth
        } else {
            &own_mouth
        };
        let mouth = mouth
            .get_or_init(|| relays.iter().map(|url| open_mouth(connector.clone(), url)).collect());

        let first = turns.partition_point(|&turn| turn + LATE < clock.now());
        let rng = plan.seed().rng(&format!("insider {index} from turn {first}"), member.into());
        let mut attacker = Attacker::new(plan.seed().identity(member), past.invite.clone(), rng);
        let (mut overheard, mut listened) = (Arc::default(), Micros::MIN);
        let makes_up = plan.scenario.insiders[index].at_least.is_some();
        let mut turns = turns[first..].iter().peekable();
        while let Some(&turn) = turns.next() {
            clock.sleep_until(turn).await;
            if clock.now() > turn + LATE && !makes_up {
                continue;
            }
            let overdue = || turns.next_if(|&&turn| makes_up && turn <= clock.now());
            let count = 1 + std::iter::from_fn(overdue).count();
            let look = client.call(|client, _| {
                (client.view().authority().clone(), client.view().keyring().clone())
            });
            let (log, keys) = look.await.ok()?;
            let mut known = Known { log, keys, overheard };
            if plot.attack.behaviour == InsiderBehaviour::ReplayMessages
                && turn > listened + CHORES_EVERY
            {
                let addresses =
                    plot.attack.channels.iter().filter_map(|&id| known.address_of(id)).collect();
                let url = &relays[(turn / CHORES_EVERY) as usize % relays.len()];
                known.overheard =
                    overhear(&connector, url, Filter { addresses, ..Filter::default() }).await;
                listened = turn;
            }
            overheard = known.overheard.clone();

            let (attack, now_ms) = (plot.attack.clone(), clock.unix_ms(clock.now()));
            let strike = move || {
                let strikes = (0..count).map(|_| attacker.strike(&attack, &known, now_ms));
                (Vec::from_iter(strikes), attacker)
            };
            let strikes;
            (strikes, attacker) =
                tokio::task::spawn_blocking(strike).await.expect("an attack does not panic");
            for shots in strikes {
                if shoot(mouth, shots) {
                    self.count(index);
                }
            }
        }
        self.save_tally();
        // Its connections close with it, and the last attack may still be on its way.
        std::future::pending().await
    }

    fn count(&self, plot: usize) {
        let mut guard = self.tally.lock().expect("no holder panics");
        let (tally, saved) = &mut *guard;
        let count = tally.insiders.entry(plot).or_default();
        *count += 1;
        let now = self.run.clock.now();
        if *count == 1 || now > *saved + CHORES_EVERY {
            *saved = now;
            drop(guard);
            self.save_tally();
        }
    }

    fn save_tally(&self) {
        let (tally, _) = &*self.tally.lock().expect("no holder panics");
        // A tally that cannot be saved has its attacks reported as not run, which is the safe mistake.
        let _ = tally.save(&self.run.args.out, &format!("insiders-{}", std::process::id()));
    }
}

/// Says whether anything was sent.
fn shoot(mouth: &Mouth, shots: Vec<(Aim, Envelope)>) -> bool {
    let mut sent = false;
    for (aim, envelope) in shots {
        for (_, relay) in mouth.iter().enumerate().filter(|(relay, _)| aim.hits(*relay)) {
            sent |= relay.try_send(envelope.frame.clone()).is_ok();
        }
    }
    sent
}

fn open_mouth(connector: impl Connector, url: &str) -> mpsc::Sender<Arc<str>> {
    let (mouth, frames) = mpsc::channel(UNSENT_FRAMES);
    tokio::spawn(direct::shout(connector, url.to_owned(), frames));
    mouth
}

async fn overhear(connector: &impl Connector, url: &str, filter: Filter) -> Arc<[Vec<u8>]> {
    let filters = [Filter { limit: Some(100), ..filter }];
    let patience = std::time::Duration::from_micros(LATE as u64);
    let events = tokio::time::timeout(patience, direct::query(connector, url, &filters)).await;
    let events = events.into_iter().flatten().flatten();
    events.filter_map(|json| Some(Received::parse(&json).ok()?.content)).collect()
}

/// When each insider attacks. The rate is for all of them together, so each turn goes to one who is running by then.
fn turns(plan: &Plan, index: usize) -> HashMap<MemberNo, Vec<Micros>> {
    let (insider, cast) = (&plan.scenario.insiders[index], &plan.insiders[index]);
    let mut ready_at = HashMap::new();
    for act in plan.acts.iter().filter(|act| cast.who.binary_search(&act.member).is_ok()) {
        if matches!(act.deed, Deed::Start(_) | Deed::Join) {
            ready_at.entry(act.member).or_insert(act.at + JOINING);
        }
    }
    let online = cast.who.iter().filter(|&&no| plan.members[no as usize].origin == Origin::Online);
    ready_at.extend(online.map(|&member| (member, 0)));
    let mut ready: Vec<_> = ready_at.into_iter().map(|(member, at)| (at, member)).collect();
    ready.sort_unstable();

    let mut rng = plan.seed().rng("insiders' turns", index as u64);
    let rebuilds = matches!(
        insider.behaviour,
        InsiderBehaviour::BadKeyRotation | InsiderBehaviour::TwoKeysOneEpoch
    );
    let per_s = insider.per_s.unwrap_or(if rebuilds { REBUILDS_PER_S } else { 1.0 });
    let gap = (SECOND as f64 / per_s).max(1.0) as usize;
    let mut turns: HashMap<_, Vec<_>> = HashMap::new();
    for turn in cast.during.clone().step_by(gap) {
        let able = ready.partition_point(|&(at, _)| at <= turn);
        if able > 0 {
            turns.entry(ready[rng.random_range(0..able)].1).or_default().push(turn);
        }
    }
    turns
}
