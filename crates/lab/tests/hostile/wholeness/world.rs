//! One channel on relays that fail, and a judge who knows what each of them really did.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use folkmoot_client::{Cause, Command, Event, Gap, Outcome, SAVED_ACKS};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::tally::TallyKey;
use folkmoot_protocol::wire::{Received, ShortId};
use moot_lab::simulate::{Relay, RelayPlot};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::filled_gaps::stored_gaps;
use crate::moot::*;
use crate::moves::{Move, stop, urls};
use crate::traffic::{general_address, withhold};

/// For how long the owner is online when she visits: time to refill the relays and to tally them, for good or only early.
pub const VISIT_S: u64 = 150;
pub const SHORT_VISIT_S: u64 = 15;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Weather {
    /// At most a minority of the relays fails between two visits, though all may in turn.
    Calm,
    Wild,
}

/// What is kept from readers without the judge's knowledge, to show that the checks can fail.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Blindness {
    None,
    ToTallies,
    ToWipesAndTallies,
}

#[derive(Debug)]
struct Post {
    text: String,
    date: u64,
    id: ShortId,
    /// The majority that acknowledged it, or that a move gave it to.
    holders: Vec<usize>,
}

pub struct World {
    moot: Moot,
    rng: ChaCha8Rng,
    weather: Weather,
    blindness: Blindness,
    visit_s: u64,
    stock_share: f64,
    listed: Range<usize>,
    down: BTreeMap<usize, Relay>,
    backups: BTreeMap<usize, (u64, Relay)>,
    /// The relays that have lied, or lost data without a sign.
    untrue: BTreeSet<usize>,
    /// Those whose stores were replaced since the last visit that found all of them up.
    unsettled: BTreeSet<usize>,
    posts: Vec<Post>,
    pub story: Vec<String>,
}

impl World {
    pub fn new(seed: u64, weather: Weather, blindness: Blindness, visit_s: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let count = *[1, 3, 3, 3, 5, 8].choose(&mut rng).unwrap();
        let stock_share = *[0.0, 0.0, 0.4, 1.0].choose(&mut rng).unwrap();
        let mut moot = Moot::unstarted(count, true);
        moot.relays.fill_with(|| Some(relay(&mut rng, stock_share)));
        let mut moot = moot.with_the_cast();
        stop(&mut moot, ANN..=YUL);
        let (down, backups, untrue, unsettled, posts) = Default::default();
        let kinds =
            Vec::from_iter(moot.relays.iter().flatten().map(|it| it.incarnation().is_some()));
        let (listed, story) = (0..count, vec![format!("feeds: {kinds:?}")]);
        let mut world = Self {
            moot,
            rng,
            weather,
            blindness,
            visit_s,
            stock_share,
            listed,
            down,
            backups,
            untrue,
            unsettled,
            posts,
            story,
        };
        if blindness != Blindness::None {
            let address = world.tally_key().address(world.moot.general());
            withhold(&mut world.moot, move |passing| {
                passing.member > YUL
                    && passing.cause.reads(address)
                    && passing.frame.offers_events()
            });
        }
        world.back_up();
        world.talk();
        world.visit();
        world
    }

    fn tally_key(&mut self) -> TallyKey {
        TallyKey(self.moot.seal(XAN, "", 0).2.address_secret)
    }

    fn majority(&self) -> usize {
        self.listed.len() / 2 + 1
    }

    fn saving(&self) -> usize {
        SAVED_ACKS.min(self.majority())
    }

    fn up(&self) -> Vec<usize> {
        self.listed.clone().filter(|relay| !self.down.contains_key(relay)).collect()
    }

    fn is_stock(&self, relay: usize) -> bool {
        self.moot.relays[relay].as_ref().is_some_and(|it| it.incarnation().is_none())
    }

    fn may_fail(&self, relays: &[usize]) -> bool {
        let faulty = self.down.keys().chain(&self.untrue).chain(&self.unsettled).chain(relays);
        let faulty = BTreeSet::from_iter(faulty.filter(|relay| self.listed.contains(relay)));
        self.weather == Weather::Wild || faulty.len() <= self.listed.len() - self.majority()
    }

    pub fn step(&mut self) {
        self.talk();
        let most = if self.rng.random() { 1 } else { self.listed.len() };
        let count = self.rng.random_range(1..=most);
        let mut victims = self.up().into_iter().choose_multiple(&mut self.rng, count);
        // The worst luck: just those that have the newest post.
        if let Some(post) = self.posts.last().filter(|_| self.rng.random_bool(0.3)) {
            victims = post.holders.iter().copied().filter(|it| self.up().contains(it)).collect();
        }
        while !self.may_fail(&victims) && victims.pop().is_some() {}
        match self.rng.random_range(0..10) {
            0..4 => self.wipe(&victims),
            4 | 5 => self.restore(&victims),
            6 => self.take_down(&victims),
            7 => self.lie(&victims),
            8 => self.move_away(),
            _ => self.back_up(),
        }
        self.moot.wait(self.rng.random_range(1..20));
        if self.rng.random_bool(0.6) {
            self.story.extend(self.down.keys().map(|relay| format!("{relay} is back")));
            for (relay, server) in std::mem::take(&mut self.down) {
                self.moot.relays[relay] = Some(server);
            }
        }
        if self.rng.random_bool(0.7) {
            self.visit();
        }
    }

    /// Each post reaches a majority, and perhaps no more.
    fn talk(&mut self) {
        for _ in 0..self.rng.random_range(0..3) {
            // A sender does not count a stock relay that has yet to be given the log again.
            let mut up = self.up();
            up.retain(|&it| !self.is_stock(it) || !self.unsettled.contains(&it));
            if up.len() < self.majority() {
                return;
            }
            let count = self.rng.random_range(self.majority()..=up.len());
            let holders = up.into_iter().choose_multiple(&mut self.rng, count);
            let (moot, text) = (&mut self.moot, format!("post {}", self.posts.len()));
            let (content, sealed, address) = moot.seal(XAN, &text, moot.now().unix_ms);
            let (key, date) = (moot.secret_key(XAN), moot.unix_s());
            let publisher = Publisher { control: &moot.address.control, key: &key, date };
            let envelope = publisher.message(&content, &sealed, &address);
            holders.iter().for_each(|&relay| moot.publish_to(relay, &envelope.frame));
            self.story.push(format!("{text} at {date} on {holders:?}"));
            self.posts.push(Post { text, date, id: envelope.id.short(), holders });
            self.moot.wait(self.rng.random_range(0..40));
        }
    }

    fn visit(&mut self) {
        self.story.push(format!("a visit at {}", self.moot.unix_s()));
        self.moot.restart_as_stored(OWNER);
        self.moot.wait(self.visit_s);
        if self.down.is_empty() {
            self.unsettled.clear();
        }
        if self.rng.random() {
            self.story.push("the owner goes".into());
            stop(&mut self.moot, [OWNER]);
        }
    }

    fn back_up(&mut self) {
        self.story.push(format!("backups at {}", self.moot.unix_s()));
        for relay in self.up() {
            self.backups
                .insert(relay, (self.moot.unix_s(), self.moot.relays[relay].clone().unwrap()));
        }
    }

    fn wipe(&mut self, relays: &[usize]) {
        self.story.push(format!("{relays:?} are wiped at {}", self.moot.unix_s()));
        for &relay in relays {
            if self.blindness == Blindness::ToWipesAndTallies {
                self.delete_posts(relay);
                continue;
            }
            let mut server = self.moot.stop_relay(relay).unwrap();
            server.wipe_at(Duration::from_secs(self.moot.unix_s()));
            self.moot.relays[relay] = Some(server);
            self.unsettled.insert(relay);
        }
    }

    /// Ours says so, unless its disk is rolled back in place. A stock relay never does.
    fn restore(&mut self, relays: &[usize]) {
        let is_in_place = self.rng.random_bool(0.3);
        for &relay in relays {
            let Some((made_s, mut backup)) = self.backups.get(&relay).cloned() else { continue };
            let is_silent = is_in_place || self.is_stock(relay);
            self.story.push(format!(
                "{relay} is restored at {}, silently: {is_silent}",
                self.moot.unix_s()
            ));
            self.moot.stop_relay(relay);
            if is_silent {
                backup.restart();
                self.untrue.insert(relay);
            } else {
                backup.restore_backup(made_s, Duration::from_secs(self.moot.unix_s()));
                self.unsettled.insert(relay);
            }
            self.moot.relays[relay] = Some(backup);
        }
    }

    fn take_down(&mut self, relays: &[usize]) {
        self.story.push(format!("{relays:?} go down at {}", self.moot.unix_s()));
        self.down.extend(relays.iter().map(|&it| (it, self.moot.stop_relay(it).unwrap())));
    }

    fn lie(&mut self, relays: &[usize]) {
        self.story.push(format!("{relays:?} delete the posts at {}", self.moot.unix_s()));
        relays.iter().for_each(|&relay| self.delete_posts(relay));
        self.untrue.extend(relays);
    }

    fn delete_posts(&mut self, relay: usize) {
        let address = general_address(&mut self.moot);
        self.moot.relays[relay].as_mut().unwrap().delete_at(address);
    }

    /// To as many new relays. The owner does that only while she can reach and trust enough of the old ones.
    fn move_away(&mut self) {
        if !self.down.is_empty() || self.listed.len() > 3 {
            return;
        }
        self.visit();
        self.moot.restart_as_stored(OWNER);
        self.moot.wait(10);
        let (old, new) =
            (self.listed.clone(), self.listed.end..self.listed.end + self.listed.len());
        self.story.push(format!("a move to {new:?} at {}", self.moot.unix_s()));
        self.moot.relays.truncate(old.end);
        self.moot.relays.extend(new.clone().map(|_| Some(relay(&mut self.rng, self.stock_share))));
        let mut change = Move::new(&mut self.moot);
        change.list(old.start..new.end, 0..0);
        change.finish(Command::Fill(urls(new.clone())));
        change.list(new.clone(), old.clone());
        let owed = change.finish(Command::CopyFromFormerRelays);
        assert!(
            matches!(&owed, Outcome::Owed(owed) if owed.is_empty()),
            "{owed:?} {:#?}",
            self.story
        );
        change.list(new.clone(), 0..0);
        drop(change);
        let moved = self.held_by(new.clone());
        for post in self.posts.iter_mut().filter(|post| moved.contains(&post.id)) {
            post.holders = new.clone().collect();
        }
        old.for_each(|relay| _ = self.moot.stop_relay(relay));
        self.listed = new;
    }

    fn envelopes(&self, relays: Range<usize>) -> impl Iterator<Item = Received> {
        let servers = self.moot.relays[relays].iter().flatten();
        servers.flat_map(Relay::events).map(|json| Received::parse(json).unwrap())
    }

    fn held_by(&self, relays: Range<usize>) -> BTreeSet<ShortId> {
        self.envelopes(relays).map(|envelope| envelope.id.short()).collect()
    }

    /// The ids in the owner's tallies that some relay in reach has.
    fn tallied(&mut self) -> BTreeSet<ShortId> {
        let key = self.tally_key();
        let tallies = self.envelopes(self.listed.clone()).filter_map(|it| key.open(&it).ok());
        let owners = tallies.filter(|(signer, _)| *signer == self.moot.key(OWNER));
        owners.flat_map(|(_, tally)| tally.ids).map(|(_, id)| id).collect()
    }

    /// What a new device is shown and told, unless it cannot finish a read at all.
    fn read(&mut self) -> Option<(Vec<String>, Vec<Gap>)> {
        let (channel, moot) = (self.moot.general(), &mut self.moot);
        let device = moot.second_device(YUL);
        moot.wait(5);
        moot.command(device, Command::History { channel, until: None, count: 500 });
        let has_ended = (0..60).any(|_| {
            moot.wait(1);
            moot.members[device].events.iter().any(|event| {
                matches!(
                    event,
                    Event::Finished { result: Ok(Outcome::History { next: None, .. }), .. }
                )
            })
        });
        stop(moot, [device]);
        let shown = moot.shown(device).into_iter().map(str::to_owned).collect();
        let gaps =
            stored_gaps(moot, device).into_iter().filter(|gap| gap.cause != Cause::Unfetched);
        has_ended.then(|| (shown, gaps.collect()))
    }

    pub fn judge(&mut self) -> Result<(), String> {
        let tallied = self.tallied();
        let doubtful = BTreeSet::from_iter(self.down.keys().chain(&self.unsettled)).len();
        let is_healthy =
            self.weather == Weather::Calm && (self.down.is_empty() || doubtful < self.saving());
        let Some((shown, gaps)) = self.read() else {
            return if is_healthy {
                Err("false alarm: the read never ended".into())
            } else {
                Ok(())
            };
        };
        self.story.push(format!("read {} of {}", shown.len(), self.posts.len()));
        for post in self.posts.iter().filter(|post| !shown.contains(&post.text)) {
            let told = Vec::from_iter(gaps.iter().filter(|gap| gap.seconds().contains(&post.date)));
            let truthful = post.holders.iter().filter(|it| !self.untrue.contains(it)).count();
            let is_warned = told.iter().any(|gap| matches!(gap.cause, Cause::Replaced { .. }));
            // The design's limits: too few acknowledgements were true, or a minority's were and those stores were replaced.
            let is_beyond_help = !tallied.contains(&post.id)
                && (truthful < self.saving() || (truthful < self.majority() && is_warned));
            if !told.iter().any(|gap| gap.is_firm()) && !is_beyond_help {
                return Err(format!("unsafe: {post:?} is missing, beside {gaps:?}"));
            }
        }
        match gaps.iter().find(|gap| gap.is_firm()).filter(|_| is_healthy) {
            Some(gap) => Err(format!("false alarm: {gap:?}")),
            None => Ok(()),
        }
    }
}

fn relay(rng: &mut ChaCha8Rng, stock_share: f64) -> Relay {
    Relay::new(&RelayPlot { feeds: !rng.random_bool(stock_share), page: 500, tricks: Vec::new() })
}
