//! Drives the real clients through a plot, one happening at a time.

use anyhow::{Context, ensure};
use folkmoot_check::{Account, Reach, Script, Start, Time};
use folkmoot_client::{
    Accepted, Client, Command, Event, Frame, Hold, Outcome, Output, Progress, Setup, WorkId,
};
use folkmoot_protocol::ids::ChannelId;
use folkmoot_protocol::invite::Invite;
use folkmoot_runtime::driver::Storage;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::START_UNIX_MS;
use super::member::{Member, Process};
use super::network::{Arrival, Network, Packet};
use super::plot::{ACCOUNTS, CHANNELS, Deed, FOUNDED, OWNER, PRIVATE, Plot, Scene};
use super::tape::{Entry, Observation, Tape};
use super::treachery::Treachery;
use super::vouchers::BAD_VOUCHER;
use crate::insider::Attacker;
use crate::plan::{Seed, member_name};
use crate::scenario::Checkpoints;

/// A run takes a few tens of thousands. One that takes this many is going round in circles.
const MOST_STEPS: usize = 2_000_000;

/// Small, so that history takes several pages.
const HISTORY_PAGE: usize = 10;

#[derive(Debug)]
pub struct World {
    pub tape: Tape,
    pub(super) now: Time,
    pub(super) members: Vec<Member>,
    pub(super) network: Network,
    pub(super) invite: Option<Box<Invite>>,
    pub(super) rng: ChaCha8Rng,
    pub(super) treachery: Option<Treachery>,
    pub(super) attacker: Option<Attacker>,
    pub(super) bad_voucher: Option<usize>,
}

pub(super) fn setup(seed: u64, account: usize, rng: &mut ChaCha8Rng) -> Setup {
    let (identity, name) = (Seed(seed).identity(account as u32), member_name(account as u32));
    Setup { identity, name, seed: rng.random(), steward: true }
}

impl World {
    /// The owner has just founded the community.
    pub fn new(seed: u64, plot: &Plot) -> anyhow::Result<Self> {
        let mut rng = Seed(seed).rng("clients", 0);
        let mut members: Vec<Member> = (0..ACCOUNTS).map(|_| Member::default()).collect();
        for (member, &cost) in members.iter_mut().zip(&plot.scarcity.frame_costs) {
            member.frame_cost = cost;
        }
        let relays =
            (0..plot.relays.len()).map(|relay| format!("ws://relay{relay}.test")).collect();
        let now = members[OWNER].clocks(FOUNDED);
        let client = Client::found(now, setup(seed, OWNER, &mut rng), "Simulated", relays)?;
        let address = client.address();
        let general = client.view().channels().first().context("the community has no channel")?.id;
        members[OWNER].process = Some(Process::new(client));

        let account = |number| Account {
            key: address.member_key(&Seed(seed).identity(number)).public(),
            name: member_name(number),
            class: 0,
            independent: true,
            passive: false,
            insider: plot
                .treachery
                .as_ref()
                .is_some_and(|treachery| treachery.insider == number as usize),
            removable: true,
        };
        let others = (1..CHANNELS).map(|channel| ChannelId::random(channel == PRIVATE, &mut rng));
        let heals = plot.scenes.iter().filter(|(_, scene)| matches!(scene, Scene::Heal));
        let lies = matches!(plot.checkpoints, Checkpoints::Lying | Checkpoints::Removed);
        let script = Script {
            seed,
            start_unix_ms: START_UNIX_MS,
            duration: plot.duration,
            end: plot.end,
            accounts: (0..ACCOUNTS as u32).map(account).collect(),
            channels: std::iter::once(general).chain(others).collect(),
            classes: Vec::new(),
            messages: plot.messages.clone(),
            latency_windows: Vec::new(),
            overload: None,
            heals: heals.map(|(at, _)| *at).chain([plot.healed]).collect(),
            send_quorum: plot.scenes.iter().find_map(|(_, scene)| match scene {
                Scene::Deed(_, Deed::SetQuorum(relays)) => Some(*relays),
                _ => None,
            }),
            unreliable_relays: plot.shaky.clone(),
            lying_vouchers: Vec::from_iter(lies.then(|| account(BAD_VOUCHER as u32).key)),
            address,
        };
        let network = Network::new(plot, &script.address.control, Seed(seed).rng("network", 0));
        let tape = Tape { script, entries: Vec::new(), holdings: Vec::new() };
        let mut world = Self {
            tape,
            now: FOUNDED,
            members,
            network,
            invite: None,
            rng,
            treachery: plot.treachery.clone(),
            attacker: None,
            bad_voucher: (lies || plot.checkpoints == Checkpoints::Absent).then_some(BAD_VOUCHER),
        };
        world.opened(OWNER, Start::Warm);
        Ok(world)
    }

    pub fn play(&mut self, plot: &Plot) -> anyhow::Result<()> {
        let mut scenes = plot.scenes.iter().peekable();
        for step in 0.. {
            ensure!(step < MOST_STEPS, "the clients are going round in circles at {} µs", self.now);
            let Some((scene_at, _)) = scenes.peek() else { break };
            let sleepers = self.members.iter_mut().enumerate();
            let alarm = sleepers
                .filter_map(|(account, member)| {
                    Some((member.ready_at()?.max(member.awake()?.wakes), account))
                })
                .min();
            let (alarm_at, sleeper) = alarm.unwrap_or((Time::MAX, 0));
            let network_at = self.network.next().unwrap_or(Time::MAX);
            self.now = self.now.max(network_at.min(alarm_at).min(*scene_at));
            if network_at <= self.now {
                let members = &self.members;
                if let Some(arrival) =
                    self.network.step(self.now, |account| members[account].ready_at())?
                {
                    self.arrive(arrival);
                }
            } else if let Some((_, scene)) = scenes.next_if(|(at, _)| *at <= self.now) {
                self.enact(scene)?;
            } else {
                let now = self.members[sleeper].clocks(self.now);
                self.members[sleeper]
                    .awake()
                    .into_iter()
                    .for_each(|process| process.client.handle_timeout(now));
                self.members[sleeper].work(self.now, 1);
                self.drain(sleeper);
            }
        }
        let events =
            self.network.relays.iter().map(|relay| relay.events().map(String::from).collect());
        self.tape.holdings = events.collect();
        Ok(())
    }

    fn enact(&mut self, scene: &Scene) -> anyhow::Result<()> {
        match scene {
            Scene::Deed(account, deed) => return self.act(*account, deed),
            Scene::Storm { reach, silent } => {
                self.network.set_storm(self.now, Some((reach.clone(), *silent)))
            }
            Scene::Heal => self.network.set_storm(self.now, None),
            Scene::Junk(junk) => self.network.publish_junk(self.now, junk)?,
            Scene::RelayUp(relay) => self.network.set_running(self.now, *relay, true),
            Scene::RelayDown { relay, wiped } => {
                self.network.set_running(self.now, *relay, false);
                if *wiped {
                    self.network.relays[*relay].wipe();
                }
            }
        }
        self.observe(OWNER, Observation::Note(format!("{scene:x?}")));
        (0..ACCOUNTS).for_each(|account| self.observe_reach(account));
        Ok(())
    }

    pub(super) fn observe(&mut self, account: usize, what: Observation) {
        self.tape.entries.push(Entry { at: self.now, account, what });
    }

    /// In a storm nobody is promised anything but safety.
    pub(super) fn observe_reach(&mut self, account: usize) {
        let reach = if self
            .treachery
            .as_ref()
            .is_some_and(|treachery| treachery.excuses(account, self.now))
        {
            Reach::Out
        } else if self.members[account].is_awake() && self.network.is_calm() {
            Reach::Connected { side: 0 }
        } else {
            Reach::Away
        };
        self.observe(account, Observation::Reach(reach));
    }

    fn observe_status(&mut self, account: usize) {
        if let Some(status) = self.members[account].awake().map(|process| process.client.status()) {
            self.observe(account, Observation::Status(Box::new(status)));
        }
    }

    pub(super) fn opened(&mut self, account: usize, start: Start) {
        self.observe(account, Observation::Started(start));
        self.observe_reach(account);
        self.observe_status(account);
        self.drain(account);
    }

    fn arrive(&mut self, Arrival { account, relay, connection, packets }: Arrival) {
        let now = self.members[account].clocks(self.now);
        self.members[account].work(self.now, packets.len());
        for packet in packets {
            if let Packet::Frame(frame) = &packet {
                self.observe(account, Observation::Received(relay, frame.clone()));
            }
            let Some(Process { client, links, .. }) = self.members[account].awake() else { return };
            match packet {
                Packet::Opened(info) => client.handle_connected(now, connection, *info),
                Packet::Frame(Frame::Text(text)) => client.handle_text(now, connection, &text),
                Packet::Frame(Frame::Binary(message)) => {
                    client.handle_binary(now, connection, &message)
                }
                Packet::Closed => {
                    links.remove(&connection);
                    client.handle_disconnected(now, connection);
                }
            }
        }
        self.drain(account);
    }

    /// The caller drains the client afterwards.
    pub(super) fn ask(&mut self, account: usize, command: Command) -> Option<Accepted> {
        let now = self.members[account].clocks(self.now);
        let answer = self.members[account].awake()?.client.handle_command(now, command.clone());
        self.observe(account, Observation::Asked(command, answer.clone()));
        answer.ok()
    }

    pub(super) fn fetch(&mut self, account: usize, channel: u32, until: Option<u64>, began: Time) {
        let command = Command::History {
            channel: self.tape.script.channels[channel as usize],
            until,
            count: HISTORY_PAGE,
        };
        if let (Some(Accepted::Task(task)), Some(process)) =
            (self.ask(account, command), self.members[account].awake())
        {
            process.fetches.insert(task, (channel, began));
        }
    }

    pub(super) fn drain(&mut self, account: usize) {
        while let Some(process) = self.members[account].awake() {
            match process.client.poll_output() {
                Some(Output::Connect { connection, url }) => {
                    let script = &self.tape.script;
                    let Some(relay) = script.address.relays.iter().position(|known| *known == url)
                    else {
                        continue;
                    };
                    let link = self.network.connect(
                        self.now,
                        (account, script.accounts[account].key),
                        relay,
                        connection,
                    );
                    process.links.insert(connection, (relay, link));
                }
                Some(Output::Disconnect(connection)) => {
                    process
                        .links
                        .remove(&connection)
                        .into_iter()
                        .for_each(|(_, link)| self.network.hang_up(link));
                }
                Some(Output::Send { connection, frame }) => {
                    let Some(&(relay, link)) = process.links.get(&connection) else { continue };
                    self.network.send(self.now, link, Some(frame.clone()));
                    self.observe(account, Observation::Sent(relay, frame));
                }
                Some(Output::Store(write)) => {
                    self.members[account].store.write(write.clone());
                    self.observe(account, Observation::Stored(write));
                }
                Some(Output::Event(Event::WantsTallies)) => {
                    let member = &mut self.members[account];
                    let (now, records) = (member.clocks(self.now), member.store.memory.records());
                    member
                        .awake()
                        .into_iter()
                        .for_each(|it| it.client.handle_tallies(now, &records));
                }
                Some(Output::Event(Event::WantsSummary(job))) => {
                    let now = self.members[account].clocks(self.now);
                    if let Some(process) = self.members[account].awake() {
                        process.client.handle_summary(now, job.run());
                    }
                }
                Some(Output::Event(Event::WantsStored)) => {
                    let now = self.members[account].clocks(self.now);
                    self.members[account]
                        .awake()
                        .into_iter()
                        .for_each(|it| it.client.handle_stored(now));
                }
                Some(Output::Event(event)) => self.told(account, event),
                None => {
                    let elapsed = process.client.poll_timeout();
                    let wakes = self.members[account].time_of(elapsed);
                    self.members[account]
                        .awake()
                        .into_iter()
                        .for_each(|process| process.wakes = wakes);
                    return;
                }
            }
        }
    }

    /// A moderator is asked about what she wrote behind a kick or a ban that has failed, and says yes. No other hold is lifted,
    /// so the checker still finds those.
    fn send_in_spite_of_a_failed_removal(&mut self, account: usize, id: WorkId) {
        let queue = self.members[account].awake().map_or(vec![], |it| it.client.queue());
        let reason = queue.into_iter().find(|it| it.id == id).and_then(|it| it.held);
        if reason.is_some_and(|reason| reason.starts_with("a kick or ban that you gave")) {
            self.ask(account, Command::ResumeWork(id));
        }
    }

    fn told(&mut self, account: usize, event: Event) {
        self.observe(account, Observation::Told(event.clone()));
        match event {
            Event::Message(arrival) => {
                if let Some(arrival) = self.members[account].store.memory.keep(arrival) {
                    self.observe(account, Observation::Shown(arrival.message));
                }
            }
            Event::Status => self.observe_status(account),
            Event::Outbox { id, progress: Progress::Queued(Hold::Held), .. } => {
                self.send_in_spite_of_a_failed_removal(account, id.into());
            }
            Event::Finished { result: Ok(Outcome::Invite(invite)), .. } => {
                self.invite = Some(invite)
            }
            // A fetch that is refused has shown nothing, which is a violation unless its reader was removed.
            Event::Finished { task, result } => {
                let next = match result {
                    Ok(Outcome::History { next, .. }) => next,
                    _ => None,
                };
                let fetch =
                    self.members[account].awake().and_then(|process| process.fetches.remove(&task));
                match (fetch, next) {
                    (Some((channel, began)), Some(_)) => self.fetch(account, channel, next, began),
                    (Some((channel, began)), None) => {
                        self.observe(account, Observation::Fetched(began, channel, None))
                    }
                    (None, _) => {}
                }
            }
            _ => {}
        }
    }
}
