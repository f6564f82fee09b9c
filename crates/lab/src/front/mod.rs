//! A lying relay: `moot-lab front` stands before a real, unmodified relay and tells the scenario's lies. It works out
//! what to do from its command line and the clock. A busy one is several processes that share a port.

mod marks;
mod pipe;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Context;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::wire::{Filter, Place};
use folkmoot_runtime::driver::WebSockets;
use tokio::net::{TcpListener, TcpSocket};
use tokio::process::Child;
use tokio::sync::mpsc;
use tokio::task::{LocalSet, spawn_local};

use crate::history::Folder;
use crate::liar::{self, Facts, Liar, Lie};
use crate::plan::Plan;
use crate::run::process::subcommand;
use crate::run::{Run, RunArgs, cluster};
use crate::tally::Tally;
use crate::time::unix_micros;
use crate::{direct, victims};
use marks::Marks;
use pipe::Shared;

/// Each takes two of a process's 20,000 open files, and one thread keeps up with this many.
const CONNECTIONS_PER_PROCESS: usize = 4000;

/// A front that runs out of work sleeps this long, so as not to be woken for every frame. Liars may be slow.
const GATHERING: Duration = Duration::from_millis(2);

/// Events that may wait to be passed on to one other relay.
const PASSED_ON_QUEUE: usize = 1024;

/// How many of the history's messages a liar starts with, to replay them.
const OLD_MESSAGES: usize = 500;

const BACKLOG: u32 = 8192;
const SAVE_TALLY_EVERY: Duration = Duration::from_millis(500);
const MEMBER_QUERY: &str = "?member=";

#[derive(Debug, Clone, clap::Args)]
pub struct FrontArgs {
    #[command(flatten)]
    run: RunArgs,
    /// Which of the scenario's relays this is
    #[arg(long, value_name = "N")]
    index: usize,
    /// Where members connect
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// Where the real relay listens
    #[arg(long, value_name = "ADDR")]
    backend: SocketAddr,
}

/// The faults that may have this relay lie.
fn lies_of(plan: &Plan, relay: usize) -> impl Iterator<Item = usize> {
    let faults = plan.scenario.relay_faults.iter().enumerate();
    faults
        .filter(|(_, fault)| !fault.behaviour.is_outage())
        .filter(move |(_, fault)| victims::candidates(&plan.scenario, fault).contains(&relay))
        .map(|(index, _)| index)
}

pub fn needed(plan: &Plan, relay: usize) -> bool {
    lies_of(plan, relay).next().is_some()
}

/// How a member tells a front who it is, so that lies can be aimed.
pub fn url_for(url: &str, member: MemberKey) -> String {
    format!("{}/{MEMBER_QUERY}{member}", url.trim_end_matches('/'))
}

/// The processes run until they are dropped.
pub fn spawn(
    run: &Run,
    relay: usize,
    listen: SocketAddr,
    backend: SocketAddr,
) -> std::io::Result<Vec<Child>> {
    let clients = run.plan.members.iter().filter(|member| member.runs).count();
    let own =
        [format!("--index={relay}"), format!("--listen={listen}"), format!("--backend={backend}")];
    (0..clients.div_ceil(CONNECTIONS_PER_PROCESS).max(1))
        .map(|_| subcommand("front")?.args(run.args.to_args()).args(&own).spawn())
        .collect()
}

pub fn main(args: FrontArgs) -> anyhow::Result<()> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.on_thread_park(|| std::thread::sleep(GATHERING)).enable_all().build()?;
    LocalSet::new().block_on(&runtime, stand(args))
}

async fn stand(FrontArgs { run, index: relay, listen, backend }: FrontArgs) -> anyhow::Result<()> {
    // Listening comes first, so that early members wait for this process instead of crowding its siblings.
    let listener = share_port(listen)?;
    let run = Rc::new(Run::load_without_sends(run)?);
    let facts = Facts {
        start: Duration::from_millis(run.args.start),
        members: &run.past.members,
        epoch_times: &run.past.epoch_times,
    };
    let (faults, lies): (Vec<usize>, Vec<Lie>) = lies_of(&run.plan, relay)
        .filter_map(|fault| Some((fault, liar::lie(&run.plan, fault, facts)?)))
        .unzip();

    let control = &run.past.address().control;
    let unscheduled = |lie: &Lie| Lie { during: Duration::ZERO..Duration::ZERO, ..lie.clone() };
    let liar = Liar::new(lies.iter().map(unscheduled).collect(), control.clone());
    let marks = run.args.out.join(format!("marks-{relay}"));
    let marks = liar.marks_events().then(|| Marks::open(&marks)).transpose()?;
    let shared = Rc::new(RefCell::new(Shared::new(liar, marks)));
    for (place, (&fault, lie)) in faults.iter().zip(lies).enumerate() {
        let (run, shared) = (run.clone(), shared.clone());
        spawn_local(async move {
            if victims::of(&run, fault).await.contains(&relay) {
                shared.borrow_mut().liar.reschedule(place, lie.during);
            }
        });
    }
    if shared.borrow().liar.keeps_events() {
        let control =
            Filter { addresses: vec![control.address(Place::Control)], ..Filter::default() };
        let (url, filters) = (format!("ws://{backend}"), [control]);
        for json in direct::query(&WebSockets::default(), &url, &filters).await? {
            shared.borrow_mut().liar.remember(&json);
        }
        // A relay does not give out chat to someone who cannot name its addresses, so that comes from the history's file.
        let [_, messages] = Folder(&run.args.history).events();
        let file =
            File::open(&messages).with_context(|| format!("cannot read {}", messages.display()))?;
        for json in BufReader::new(file).lines().take(OLD_MESSAGES) {
            shared.borrow_mut().liar.remember(&json?);
        }
    }
    if shared.borrow().liar.passes_on() {
        for (_, url) in run.args.relays.iter().enumerate().filter(|&(other, _)| other != relay) {
            let (sender, frames) = mpsc::channel(PASSED_ON_QUEUE);
            spawn_local(direct::shout(WebSockets::default(), cluster::any(url).into(), frames));
            shared.borrow_mut().other_relays.push(sender);
        }
    }

    let count = async {
        loop {
            let fired = faults.iter().copied().zip(shared.borrow().liar.fired().to_vec()).collect();
            let writer = format!("front-{relay}-{}", std::process::id());
            Tally { relay_faults: fired, ..Tally::default() }.save(&run.args.out, &writer)?;
            tokio::time::sleep(SAVE_TALLY_EVERY).await;
        }
    };
    tokio::select! {
        failure = count => failure,
        failure = accept(listener, shared.clone(), backend, relay as u64) => Ok(failure?),
    }
}

fn share_port(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_reuseport(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn accept(
    listener: TcpListener,
    shared: Rc<RefCell<Shared>>,
    backend: SocketAddr,
    salt: u64,
) -> std::io::Result<()> {
    loop {
        let (client, from) = listener.accept().await?;
        let shared = shared.clone();
        let salt = BuildHasherDefault::<DefaultHasher>::new().hash_one((salt, from));
        // A failure at either end closes the other, which is all that a client should learn of it.
        spawn_local(async move { pipe::serve(&shared, (client, from.ip()), backend, salt).await });
    }
}

fn unix_now() -> Duration {
    Duration::from_micros(unix_micros() as u64)
}
