//! Whatever befalls the relays, nothing is sealed by a device that lacks a rotation which was saved ten seconds before.
//!
//! `STALE_KEY_SEEDS=FIRST..END` plays other seeds.

use std::time::Duration;

use folkmoot_client::{Command, Event, Outcome, Progress, RelayList, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::message::Body;
use moot_lab::simulate::{Relay, RelayPlot};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::flooder::TICKS_A_SECOND;
use crate::moot::*;
use crate::moves::urls;
use crate::witnesses::wipe;

const RELAYS: usize = 7;
const ADOPTION: Duration = Duration::from_secs(10);

struct Play {
    seed: u64,
    rng: ChaCha20Rng,
    moot: Moot,
    /// The two devices of the owner's, and of an admin's.
    owners: [usize; 2],
    admins: [usize; 2],
    /// Of relays with feeds. A stock one that is restored passes for one that was down.
    backups: Option<Vec<Option<Relay>>>,
    saved: Vec<(EventId, Duration)>,
    sealings: usize,
}

impl Play {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let feeds = rng.random_ratio(2, 3);
        let mut moot = Moot::on(rng.random_range(3..=5), feeds);
        let plot = RelayPlot { feeds, page: 500, tricks: Vec::new() };
        moot.relays.resize_with(RELAYS, || Some(Relay::new(&plot)));
        let [owners, admins] = [OWNER, ANN].map(|member| [member, moot.second_device(member)]);
        moot.members[ANN].is_steward = true;
        moot.restart_with_records(ANN);
        crate::moves::stop(&mut moot, [MEG, XAN]);
        moot.wait(10);
        moot.members.iter_mut().for_each(|member| member.events.clear());
        let backups = feeds.then(|| moot.relays.clone());
        Self { seed, rng, moot, owners, admins, backups, saved: Vec::new(), sealings: 0 }
    }

    fn devices(&self) -> Vec<usize> {
        [&self.owners[..], &self.admins, &[YUL]].concat()
    }

    fn note(&self, what: String) {
        println!("seed {}, {:?}: {what}", self.seed, self.moot.now().elapsed);
    }

    fn watch(&mut self, seconds: usize) {
        (0..seconds * TICKS_A_SECOND).for_each(|_| self.tick());
    }

    fn tick(&mut self) {
        self.moot.tick();
        let now = self.moot.now().elapsed;
        for device in self.devices() {
            for event in std::mem::take(&mut self.moot.members[device].events) {
                match event {
                    Event::Finished { result: Ok(Outcome::Saved(ids)), .. } => {
                        let fold = self.moot.fold(device);
                        let rotations = ids.into_iter().filter(|&id| {
                            matches!(fold.event(id).unwrap().action(), Action::Rotate { .. })
                        });
                        self.saved.extend(rotations.map(|id| (id, now)));
                    }
                    Event::Outbox { progress: Progress::Sending { .. }, .. } => {
                        let fold = self.moot.fold(device);
                        let mut due = self.saved.iter().filter(|(_, at)| *at + ADOPTION < now);
                        let lacked = due.find(|(id, _)| !fold.is_placed(*id));
                        assert_eq!(lacked, None, "seed {}: device {device} at {now:?}", self.seed);
                        self.sealings += 1;
                    }
                    _ => {}
                }
            }
        }
    }

    fn command(&mut self, device: usize, command: Command) {
        let now = self.moot.now();
        if let Err(refusal) = self.moot.members[device].client.handle_command(now, command) {
            self.note(format!("device {device} refuses: {refusal}"));
        }
    }

    fn all_speak(&mut self) {
        let channel = self.moot.general();
        for device in self.devices() {
            self.command(device, Command::Send { channel, body: Body::text("secret") });
        }
    }

    fn partition(&mut self) {
        let (near, far): (Vec<_>, Vec<_>) = (0..RELAYS).partition(|_| self.rng.random());
        for device in self.devices() {
            let side = if self.rng.random() { &near } else { &far };
            self.note(format!("device {device} is parted from {side:?}"));
            self.moot.part(device, side.clone());
        }
    }

    fn lose_data(&mut self, relay: usize) {
        self.note(format!("relay {relay} loses data"));
        wipe(&mut self.moot, [relay]);
        if let Some(backups) = self.backups.as_ref().filter(|_| self.rng.random()) {
            let mut backup = backups[relay].clone().unwrap();
            backup.restore(Duration::from_secs(self.moot.unix_s()));
            self.moot.relays[relay] = Some(backup);
        }
    }

    /// A partition begins just as the list is published.
    fn change_relays(&mut self) {
        let owner = *self.owners.choose(&mut self.rng).unwrap();
        let old = self.moot.members[owner].client.view().relay_list();
        let count = self.rng.random_range(3..=5);
        let listed = match old.listed.len() > count {
            true => old.listed.iter().cloned().choose_multiple(&mut self.rng, count),
            false => {
                let spare = urls(0..RELAYS).into_iter().filter(|url| !old.listed.contains(url));
                [old.listed.clone(), spare.choose_multiple(&mut self.rng, 2)].concat()
            }
        };
        let list = RelayList::new(listed, [old.listed, old.former].concat());
        self.note(format!("device {owner} lists {list:?}"));
        self.moot.swallowing = (0..RELAYS).filter(|_| self.rng.random()).collect();
        let edit = (Field::Relays, Setting::Text(list.to_text()));
        self.command(owner, Command::Staff(StaffCommand::Edit(vec![edit])));
        (0..self.rng.random_range(1..20)).for_each(|_| self.tick());
        let far = std::mem::take(&mut self.moot.swallowing);
        self.note(format!("it has not reached {far:?}"));
        for device in self.devices() {
            let is_far = device != owner && self.rng.random();
            self.moot.part(device, (0..RELAYS).filter(|relay| far.contains(relay) != is_far));
        }
    }

    /// What no relay and no device of the owner's has is lost for good. So most relays lose their data only at the start, when
    /// she knows all, and else only one does.
    fn storm(&mut self) {
        let mut may_lose = true;
        match self.rng.random_range(0..4) {
            0 => {
                self.admins.into_iter().chain([YUL]).for_each(|it| self.moot.part(it, 0..RELAYS));
                self.command(OWNER, Command::Staff(StaffCommand::Rotate(Scope::Community)));
                self.watch(11);
                self.owners.into_iter().for_each(|it| self.moot.part(it, 0..RELAYS));
                (0..RELAYS).for_each(|relay| self.lose_data(relay));
                self.admins.into_iter().chain([YUL]).for_each(|it| self.moot.part(it, []));
                may_lose = false;
            }
            1 => self.partition(),
            _ => self.change_relays(),
        }
        for _ in 0..4 {
            let staff = *[self.owners, self.admins].concat().choose(&mut self.rng).unwrap();
            self.command(staff, Command::Staff(StaffCommand::Rotate(Scope::Community)));
            self.watch(14);
            self.all_speak();
            self.watch(3);
            match self.rng.random_range(0..3) {
                0 if std::mem::take(&mut may_lose) => {
                    let relay = self.rng.random_range(0..5);
                    self.lose_data(relay);
                    self.partition();
                }
                1 => {
                    let device = *self.devices().choose(&mut self.rng).unwrap();
                    self.note(format!("device {device} restarts"));
                    self.moot.restart_as_stored(device);
                }
                _ => self.partition(),
            }
        }
    }

    fn heal(&mut self) {
        self.note("it heals".into());
        self.devices().into_iter().for_each(|device| self.moot.part(device, []));
        self.watch(180);
        for device in self.devices() {
            let status = self.moot.members[device].client.status();
            self.note(format!("device {device}: {:?}, {} unsaved", status.hold, status.unsaved));
        }
        for device in self.devices() {
            let client = &self.moot.members[device].client;
            assert_eq!(client.outbox(), [], "seed {}: device {device}", self.seed);
        }
    }
}

#[test]
fn nothing_goes_out_under_a_stale_key_while_relays_are_wiped_restored_cut_off_and_replaced() {
    let seeds = std::env::var("STALE_KEY_SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let mut play = Play::new(seed);
        for _ in 0..3 {
            play.storm();
            play.heal();
        }
        assert!(!play.saved.is_empty() && play.sealings > 0, "seed {seed}");
    }
}
