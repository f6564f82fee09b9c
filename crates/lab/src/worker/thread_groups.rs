//! Puts members on threads, so that one who works for seconds in a single call holds up no reader or sender.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use folkmoot_check::Recorder;
use futures_util::future::try_join_all;
use tokio::sync::mpsc::{self, UnboundedReceiver};
use tokio::sync::oneshot;
use tokio::task::{JoinSet, LocalSet};

use super::Worker;
use super::conductor::{Inbox, Prompt};
use super::member::Member;
use crate::heap::Account;
use crate::plan::{MemberNo, Origin};
use crate::run::process;
use crate::time::Micros;

/// A thread of many members that runs out of work sleeps this long before it looks for more. Otherwise it is woken for
/// every frame, which costs it and the relay more than the frame does. It can only make the latencies worse. The second is
/// for passive members, who wait 300 ms for a ban anyway.
const GATHERING: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(10));

type Seat = (MemberNo, Inbox, UnboundedReceiver<(Micros, Prompt)>);

/// Which thread a member runs on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ThreadGroup {
    /// An unshared member, alone so that its memory can be told from the rest.
    Unshared(MemberNo),
    /// A steward, who rebuilds keys, or a reader who has catching up to do first.
    Alone(MemberNo),
    /// Those who join or return, and whose reading is not timed.
    Arrivals(usize),
    Idlers(usize),
    Readers(usize),
}

#[derive(Default)]
pub struct Outcome {
    pub recorders: Vec<Recorder>,
    /// Among honest unshared members.
    pub memory_max_bytes: Option<usize>,
}

pub fn seat(
    worker: &Worker,
    members: &[MemberNo],
    threads: usize,
) -> (BTreeMap<MemberNo, Inbox>, BTreeMap<ThreadGroup, Vec<Seat>>) {
    let (mut inboxes, mut groups) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    let mut dealt = [0; 3];
    let mut next = |kind: usize| {
        dealt[kind] += 1;
        dealt[kind] % threads
    };
    for &number in members {
        let member = &worker.run.plan.members[number as usize];
        let arrives = member.origin != Origin::Online;
        let group = if member.unshared {
            ThreadGroup::Unshared(number)
        } else if member.stewards || arrives && member.active && !worker.run.plan.is_insider(number)
        {
            ThreadGroup::Alone(number)
        } else if arrives {
            ThreadGroup::Arrivals(next(0))
        } else if member.active {
            ThreadGroup::Readers(next(1))
        } else {
            ThreadGroup::Idlers(next(2))
        };
        let (inbox, prompts) = mpsc::unbounded_channel();
        inboxes.insert(number, inbox.clone());
        groups.entry(group).or_default().push((number, inbox, prompts));
    }
    (inboxes, groups)
}

pub async fn run(
    worker: &Arc<Worker>,
    groups: BTreeMap<ThreadGroup, Vec<Seat>>,
) -> anyhow::Result<Outcome> {
    let groups = groups.into_iter().map(async |(group, seats)| {
        let ((done, outcome), worker) = (oneshot::channel(), worker.clone());
        let thread = std::thread::Builder::new().name(format!("{group:?}").to_lowercase());
        thread.spawn(move || _ = done.send(drive(&worker, group, seats)))?;
        outcome.await.context("a member's thread panicked")?
    });
    let mut all = Outcome::default();
    for outcome in try_join_all(groups).await? {
        all.recorders.extend(outcome.recorders);
        all.memory_max_bytes = all.memory_max_bytes.max(outcome.memory_max_bytes);
    }
    Ok(all)
}

fn drive(worker: &Arc<Worker>, group: ThreadGroup, seats: Vec<Seat>) -> anyhow::Result<Outcome> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let passive = matches!(group, ThreadGroup::Arrivals(_) | ThreadGroup::Idlers(_));
    let mut shared = worker.shared.clone();
    if seats.len() > 1 {
        crate::heap::use_huge_pages();
        shared = shared.for_one_thread();
        let gathering = if passive { GATHERING.1 } else { GATHERING.0 };
        runtime.on_thread_park(move || std::thread::sleep(gathering));
    }
    if passive && worker.readers_apart {
        process::keep_to_a_corner()?;
    }
    // Otherwise a thread of forty senders, or of hundreds who need a key, gets no more of a full machine than one returner.
    let plays_one = matches!(group, ThreadGroup::Unshared(_) | ThreadGroup::Alone(_));
    if plays_one && worker.readers_apart && process::is_crowded(&worker.run.plan)? {
        process::take_a_smaller_share()?;
    }
    let judged =
        matches!(group, ThreadGroup::Unshared(member) if !worker.run.plan.is_insider(member));
    let account = judged.then(Account::open);
    if let Some(account) = account {
        runtime.on_thread_start(|| account.charge_this_thread());
    }
    LocalSet::new().block_on(&runtime.enable_all().build()?, async {
        let mut members = JoinSet::new();
        for (number, inbox, prompts) in seats {
            members.spawn_local(
                Member::new(worker.clone(), number, inbox, shared.clone())?.live(prompts),
            );
        }
        account.inspect(|account| account.charge_this_thread());
        let mut recorders = Vec::new();
        while let Some(recorder) = members.join_next().await {
            recorders.extend(recorder??);
        }
        Ok(Outcome { recorders, memory_max_bytes: account.map(Account::peak_bytes) })
    })
}
