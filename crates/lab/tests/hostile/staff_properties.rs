//! Staff act at random from two devices each, while relays are wiped, restored, cut off and replaced.
//!
//! The owner's laptop gives commands that stay queued, or that it signs and cannot publish, and comes back later.

use std::collections::BTreeMap;

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_protocol::control::{Field, Rank};
use moot_lab::simulate::{Relay, RelayPlot};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::lost_powers::demotion;
use crate::member_roles::{channel, give, role, say, view};
use crate::moot::*;
use crate::moves::{Move, NEW, stop};
use crate::old_decisions::{ban, grant};

const SEEDS: std::ops::Range<u64> = 0..6;
const RELAYS: usize = 3;

struct Play {
    moot: Moot,
    rng: ChaCha20Rng,
    laptop: usize,
    /// The first of the listed relays.
    first_relay: usize,
    /// What each of them held when it was listed.
    backups: Vec<Vec<String>>,
}

impl Play {
    fn new(seed: u64) -> Self {
        let mut moot = Moot::on(RELAYS, seed.is_multiple_of(2));
        let laptop = moot.second_device(OWNER);
        moot.wait(5);
        stop(&mut moot, [laptop]);
        let rng = ChaCha20Rng::seed_from_u64(seed);
        let mut play = Self { moot, rng, laptop, first_relay: 0, backups: Vec::new() };
        play.back_up();
        play
    }

    fn back_up(&mut self) {
        let relays = self.moot.relays[self.first_relay..][..RELAYS].iter().flatten();
        self.backups = relays.map(|relay| relay.events().map(str::to_owned).collect()).collect();
    }

    /// At most one relay is harmed at a time, and the steward has time to refill it.
    fn fault(&mut self) {
        let place = self.rng.random_range(0..RELAYS);
        let (moot, relay) = (&mut self.moot, self.first_relay + place);
        match self.rng.random_range(0..8) {
            0 => {
                let away = moot.stop_relay(relay);
                moot.wait(10);
                moot.relays[relay] = away;
            }
            kind @ (1 | 2) => {
                let feeds = moot.stop_relay(relay).unwrap().incarnation().is_some();
                moot.relays[relay] =
                    Some(Relay::new(&RelayPlot { feeds, page: 500, tricks: Vec::new() }));
                for json in self.backups[place].iter().filter(|_| kind == 2) {
                    moot.publish_to(relay, &format!(r#"["EVENT",{json}]"#));
                }
                moot.wait(60);
            }
            3 if self.first_relay == 0 => {
                Move::new(moot).begin().finish(Command::CopyFromFormerRelays);
                self.first_relay = NEW.start;
                self.back_up();
            }
            _ => {}
        }
    }

    /// The laptop is off afterwards, with what `plan` makes of its view either queued or signed.
    fn give_on_the_laptop(&mut self, plan: impl FnOnce(&Moot, usize) -> Vec<StaffCommand>) {
        let (moot, laptop, signs) = (&mut self.moot, self.laptop, self.rng.random());
        if signs {
            moot.restart_with_records(laptop);
            moot.wait(20);
            moot.swallowing = (0..moot.relays.len()).collect();
        } else {
            moot.connect_time.extend((0..moot.relays.len()).map(|relay| (relay, TICK * 250)));
            moot.restart_with_records(laptop);
        }
        for command in plan(moot, laptop) {
            moot.command(laptop, Command::Staff(command));
        }
        moot.wait(3);
        stop(moot, [laptop]);
        moot.swallowing.clear();
        moot.connect_time.clear();
        moot.wait(10);
    }

    fn run_the_laptop(&mut self) {
        self.moot.restart_with_records(self.laptop);
        self.moot.wait(30);
        assert_eq!(self.moot.members[self.laptop].client.status().unsaved, 0);
        stop(&mut self.moot, [self.laptop]);
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Matter {
    HistoryIsWithheld,
    XanIsBanned,
    MegIsAnAdmin,
}

impl Matter {
    const ALL: [Self; 3] = [Self::HistoryIsWithheld, Self::XanIsBanned, Self::MegIsAnAdmin];

    fn decide(self, moot: &Moot, on: bool) -> StaffCommand {
        match self {
            Self::HistoryIsWithheld => {
                StaffCommand::Edit(vec![(Field::WithholdHistory, Setting::Flag(on))])
            }
            Self::XanIsBanned if on => ban(moot.key(XAN)),
            Self::XanIsBanned => StaffCommand::Unban(vec![moot.key(XAN)]),
            Self::MegIsAnAdmin => {
                grant(moot.key(MEG), if on { Rank::ADMIN } else { Rank::MODERATOR })
            }
        }
    }

    fn holds(self, moot: &Moot) -> bool {
        match self {
            Self::HistoryIsWithheld => {
                view(moot, YUL).setting(Field::WithholdHistory) == Some(Setting::Flag(true))
            }
            Self::XanIsBanned => moot.fold(YUL).is_banned(moot.key(XAN)),
            Self::MegIsAnAdmin => moot.fold(YUL).rank(moot.key(MEG)) == Rank::ADMIN,
        }
    }
}

#[test]
fn the_last_decision_on_each_matter_stands_and_no_saved_action_turns_void() {
    for seed in SEEDS {
        let (mut play, mut last) =
            (Play::new(seed), BTreeMap::from(Matter::ALL.map(|it| (it, false))));
        let mut reverse = |play: &mut Play| {
            let matter = Matter::ALL[play.rng.random_range(0..Matter::ALL.len())];
            let on = *last.entry(matter).and_modify(|on| *on = !*on).or_default();
            (matter.decide(&play.moot, on), last.clone())
        };
        for round in 0..4 {
            let (old, mut expected) = reverse(&mut play);
            play.give_on_the_laptop(|_, _| vec![old]);
            for _ in 0..play.rng.random_range(0..4) {
                play.fault();
                let newer;
                (newer, expected) = reverse(&mut play);
                play.moot.order(OWNER, newer);
            }
            play.run_the_laptop();
            let found =
                BTreeMap::from(Matter::ALL.map(|matter| (matter, matter.holds(&play.moot))));
            assert_eq!(found, expected, "seed {seed}, round {round}");
            let fold = play.moot.fold(YUL);
            assert!(
                fold.events().all(|event| fold.event_rank(event.id()).is_some()),
                "seed {seed}"
            );
            assert_eq!(
                play.moot.fold(play.laptop).fingerprint(),
                fold.fingerprint(),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn an_admin_who_loses_her_rank_by_any_path_reads_none_of_her_roles_channels() {
    for seed in SEEDS {
        let mut play = Play::new(seed);
        for round in 0..3 {
            let (moot, name) = (&mut play.moot, format!("council{round}"));
            let (ann, council) = (moot.key(ANN), role(moot, &name, false));
            let chamber = channel(moot, &name, council);
            give(moot, ANN, council, &[OWNER, YUL]);
            let is_deleted = play.rng.random();
            moot.set(OWNER, Field::RoleDeleted(council), Setting::Flag(is_deleted));
            play.fault();
            match play.rng.random_range(0..4) {
                0 => _ = play.moot.order(ANN, StaffCommand::Resign),
                1 => play.give_on_the_laptop(|_, _| vec![grant(ann, Rank::MODERATOR)]),
                2 => play.give_on_the_laptop(|_, _| vec![ban(ann)]),
                _ => play.give_on_the_laptop(|moot, laptop| demotion(moot, laptop, ANN)),
            }
            play.fault();
            play.run_the_laptop();
            let moot = &mut play.moot;
            moot.set(OWNER, Field::RoleDeleted(council), Setting::Flag(false));
            moot.wait(2);
            say(moot, YUL, chamber, "after");
            assert!(moot.fold(YUL).rank(ann) < Rank::ADMIN, "seed {seed}, round {round}");
            assert_eq!(moot.shown(YUL).len(), round + 1, "seed {seed}: the post was not saved");
            let epoch = moot.fold(YUL).epoch(council.scope()).unwrap();
            let has_key =
                [OWNER, ANN].map(|member| view(moot, member).keyring().secret(epoch).is_some());
            assert_eq!(has_key, [true, false], "seed {seed}, round {round}");
            moot.order(OWNER, grant(ann, Rank::ADMIN));
            // A removal gives way to a grant that its author had not seen.
            play.run_the_laptop();
        }
    }
}
