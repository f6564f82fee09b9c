//! A seeded test of the rule that each read is whole, or says that it is not.
//!
//! Others post, edit, delete, purge, undo and lock down, while relays go down and lose their disks. Bo follows and unfollows, is killed
//! and upgraded, and reads in every way that there is. Each answer must have every saved post as it now is, or say that it may not.
//! Once the relays are back, every answer must be whole, and the same as a new device's.
//!
//! `READ_SEEDS=A..B` plays other seeds. `READ_PROGRAM` names another `moot` for Bo to run, and `READ_UPGRADED_FROM` one that he runs
//! until his upgrade. Without that, an upgrade first puts his messages into an archive of version 0.1.0 with false stretches.

mod device;
mod judge;
mod said;

use std::thread::sleep;
use std::time::Duration;

use folkmoot_client::RESUME_SLACK_S;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use serde_json::Value;

use self::device::Device;
use self::judge::{Judge, Read};
use self::said::{EDIT, Place, Post, Said, WORD};
use crate::harness::{Kind, Member, World, together, until};

const RELAYS: usize = 3;
const SEEDS_AT_ONCE: usize = 3;
/// More than the first fetch of a search takes.
const BURST: usize = 40;
/// The kinds of read that one seed uses before its end. With all of them, those that fetch everything would mend what the others miss.
const KINDS_OF_READ: usize = 4;

#[derive(Debug, Clone, Copy)]
enum Step {
    Post,
    Burst,
    Reply,
    Mention,
    React,
    Edit,
    Delete,
    Pin,
    /// Or undoes the purge.
    Purge,
    /// Or ends it.
    Lockdown,
    Follow,
    Unfollow,
    Kill,
    Upgrade,
    Outage,
    Heal,
    Wipe,
    Read,
}

/// How often each comes in one round.
const DECK: [(Step, usize); 18] = [
    (Step::Post, 4),
    (Step::Burst, 2),
    (Step::Reply, 2),
    (Step::Mention, 1),
    (Step::React, 1),
    (Step::Edit, 2),
    (Step::Delete, 2),
    (Step::Pin, 1),
    (Step::Purge, 1),
    (Step::Lockdown, 2),
    (Step::Follow, 3),
    (Step::Unfollow, 1),
    (Step::Kill, 1),
    (Step::Upgrade, 1),
    (Step::Outage, 3),
    (Step::Heal, 1),
    (Step::Wipe, 1),
    (Step::Read, 12),
];

struct Play {
    seed: u64,
    rng: StdRng,
    bo: Device,
    ann: Member,
    cy: Member,
    world: World,
    said: Said,
    reads: Vec<Read>,
    down: Vec<usize>,
    /// The only relay that ever loses its disk, so that nothing saved is lost.
    frail: usize,
    /// The entry of the log that purged Cy, while it stands.
    purge: Option<String>,
    story: Vec<String>,
}

impl Play {
    fn new(seed: u64) -> Self {
        let (mut rng, world) = (StdRng::seed_from_u64(seed), World::on(Kind::Ours, RELAYS));
        let ([ann, cy], olive) = (world.admit(["ann", "cy"]), &world.owner);
        let bo = Device::join(&world);
        olive.ok(["channel", "create", "hall"]);
        olive.ok(["channel", "create", "den", "--private"]);
        olive.ok(["channel", "add", "den", &ann.key(), &bo.key]);
        let (said, frail) = (Said::new(ann.key()), rng.random_range(0..RELAYS));
        let reads = Read::ALL.into_iter().choose_multiple(&mut rng, KINDS_OF_READ);
        let (down, purge, story) = Default::default();
        let mut play =
            Self { seed, rng, bo, ann, cy, world, said, reads, down, frail, purge, story };
        for place in Place::ALL {
            play.send(&play.ann.clone(), place, "", 1);
        }
        play.send(&play.cy.clone(), Place::General, "", 2);
        play.bo.ask(["dms", "accept", &play.ann.key()]).expect("the request has come");
        play
    }

    fn heal(&mut self) {
        self.down.clear();
        self.world.only(0..RELAYS);
    }

    /// Gives a command, and sees it saved, if need be by bringing the relays back.
    fn save(&mut self, member: &Member, command: &[&str], input: &str) -> Value {
        if self.down.len() > 1 {
            self.down.truncate(1);
            self.world.only((0..RELAYS).filter(|relay| !self.down.contains(relay)));
        }
        self.said.began_ms = said::now_ms();
        let patience = if self.down.is_empty() { "--timeout=60" } else { "--timeout=2" };
        let mut running = member.start([&["--json", patience], command].concat()).input(input);
        let code = if running.wait().success() { 0 } else { 3 };
        let answer = running.exits(code).output().parse().unwrap();
        if code != 0 {
            self.heal();
            until("it is saved", || member.start(["outbox"]).wait().success());
        }
        answer
    }

    /// Staff sign nothing on a doubtful view, so the relays come back for this.
    fn order(&mut self, command: &[&str]) -> Value {
        self.heal();
        self.save(&self.world.owner.clone(), command, "")
    }

    fn note(&mut self, author: &Member, place: Place, id: &Value, text: String) -> &mut Post {
        self.story.push(format!("  {place:?}: {text}"));
        self.said.add(author, place, id.as_str().unwrap(), text)
    }

    fn send(&mut self, author: &Member, place: Place, opening: &str, count: usize) {
        let first = self.said.posts.len();
        let texts =
            Vec::from_iter((first..first + count).map(|it| format!("{opening}{WORD} {it}")));
        let (key, name) = (self.bo.key.clone(), self.said.name(place));
        let [verb, to] = if place == Place::Direct { ["dm", &key] } else { ["send", &name] };
        if let [text] = &texts[..] {
            let id = &self.save(author, &[verb, to, text], "")["id"];
            self.note(author, place, id, text.clone());
        } else {
            self.heal();
            let answer = self.save(author, &[verb, to, "-", "--lines"], &texts.join("\n"));
            for (sent, text) in answer["messages"].as_array().unwrap().iter().zip(texts) {
                self.said.add_filler(author, place, sent["id"].as_str().unwrap(), text);
            }
        }
    }

    /// One of the posts that are worth a closer look.
    fn pick(&mut self, fits: impl Fn(&Post) -> bool) -> Option<usize> {
        let posts = self.said.posts.iter().enumerate();
        let fitting = posts.filter(|(_, post)| !post.is_filler() && !post.is_deleted && fits(post));
        fitting.map(|(number, _)| number).choose(&mut self.rng)
    }

    fn speak(&mut self, step: Step) -> Option<()> {
        let is_locked = self.said.is_locked_down;
        let author = if is_locked { self.world.owner.clone() } else { self.ann.clone() };
        let places = if is_locked { &Place::CHANNELS[..] } else { &Place::READ[..] };
        let (place, channel) =
            (*places.choose(&mut self.rng)?, Place::CHANNELS.choose(&mut self.rng));
        let is_in_a_channel = |post: &Post| Place::CHANNELS.contains(&post.place);
        match step {
            Step::Post => self.send(&author, place, "", 1),
            Step::Burst => self.send(&author, *channel?, "", BURST),
            Step::Mention => self.send(&author, Place::Hall, "@bo ", 1),
            Step::Reply => {
                let root = self.pick(|post| is_in_a_channel(post) && post.thread.is_none())?;
                let (link, place) = (self.said.posts[root].link(), self.said.posts[root].place);
                let text = format!("{WORD} {}", self.said.posts.len());
                if self.said.posts[root].author.name != author.name {
                    self.heal();
                }
                let id = &self.save(&author, &["reply", &link, &text, "--thread"], "")["id"];
                self.note(&author, place, id, text).thread = Some(root);
            }
            Step::Pin => {
                let post = self.pick(|post| is_in_a_channel(post) && !post.is_pinned)?;
                self.order(&["pin", &self.said.posts[post].link()]);
                self.said.posts[post].is_pinned = true;
            }
            _ => self.amend(step, &author)?,
        }
        Some(())
    }

    fn amend(&mut self, step: Step, author: &Member) -> Option<()> {
        let number = self.pick(|post| post.author.name == author.name)?;
        let mut post = self.said.posts[number].clone();
        self.story.push(format!("  {}", post.text));
        let command = match step {
            Step::React => {
                post.has_reaction = true;
                vec!["react", &post.id, "👍"]
            }
            Step::Edit => {
                post.text += EDIT;
                vec!["edit", &post.id, &post.text]
            }
            _ => {
                post.is_deleted = true;
                vec!["delete", &post.id]
            }
        };
        self.save(author, &command, "");
        self.said.posts[number] = post;
        Some(())
    }

    fn take(&mut self, step: Step) {
        let place = *Place::READ.choose(&mut self.rng).unwrap();
        self.story.push(format!("{step:?} ({place:?}, down: {:?})", self.down));
        match step {
            Step::Purge => {
                match self.purge.take() {
                    Some(entry) => _ = self.order(&["undo", "--entry", &entry]),
                    None => {
                        self.heal();
                        let ban = self.order(&["ban", &self.cy.key(), "--purge"]);
                        self.purge = Some(ban["events"][0].as_str().unwrap().into());
                    }
                }
                let his = self.said.posts.iter_mut().filter(|it| it.author.name == self.cy.name);
                his.for_each(|post| post.is_purged = self.purge.is_some());
            }
            Step::Lockdown => {
                self.said.is_locked_down ^= true;
                if self.said.is_locked_down {
                    // Its date counts whole seconds, so a post from the same one is marked as doubtful for good.
                    sleep(Duration::from_millis(1_000 - said::now_ms() % 1_000));
                }
                self.order(&["lockdown", if self.said.is_locked_down { "on" } else { "off" }]);
            }
            Step::Follow => self.bo.follow(&self.said.channel(place)),
            Step::Unfollow => self.bo.unfollow(),
            Step::Kill => self.bo.kill(),
            Step::Upgrade => self.bo.upgrade(&self.said),
            Step::Outage => {
                let count = *[1, 1, 2, 3].choose(&mut self.rng).unwrap();
                self.down = (0..RELAYS).choose_multiple(&mut self.rng, count);
                self.down.shuffle(&mut self.rng);
                self.world.only((0..RELAYS).filter(|relay| !self.down.contains(relay)));
                self.take(Step::Read);
            }
            Step::Heal => self.heal(),
            Step::Wipe => {
                let relay = &mut self.world.relays[self.frail];
                relay.kill();
                std::fs::remove_dir_all(relay.data()).unwrap();
                relay.start();
                self.down.retain(|&relay| relay != self.frail);
            }
            Step::Read => {
                let read = *self.reads.choose(&mut self.rng).unwrap();
                self.story.push(format!("  {read:?}"));
                let post = self.pick(|post| post.place == place);
                self.judge().read(read, place, post);
            }
            _ => _ = self.speak(step),
        }
    }

    fn judge(&mut self) -> Judge<'_> {
        self.bo.is_hurried = !self.down.is_empty();
        Judge { device: &mut self.bo, said: &self.said }
    }

    fn play(&mut self) {
        for is_last in [false, true] {
            let mut steps = Vec::from_iter(DECK.iter().flat_map(|&(it, times)| vec![it; times]));
            // An upgrade has everything fetched again, which must not be how most seeds come right.
            steps.retain(|step| !matches!(step, Step::Upgrade) || is_last == (self.seed % 3 == 2));
            steps.shuffle(&mut self.rng);
            steps.into_iter().for_each(|step| self.take(step));
            if !is_last {
                // No second is stored as whole until it is this old.
                sleep(Duration::from_secs(RESUME_SLACK_S));
            }
        }
        self.story.push("The end".into());
        self.heal();
        if self.said.is_locked_down {
            self.take(Step::Lockdown);
        }
        let _steward = self.world.owner.steward();
        let address = self.world.owner.field(["address"], "address");
        self.judge().awaits_unread_marks();
        let shown = self.judge().reads_all_whole();
        let mut phone = self.bo.another(&address);
        self.story.push("On a new device".into());
        assert_eq!(shown, Judge { device: &mut phone, said: &self.said }.reads_all_whole());
    }
}

impl Drop for Play {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("Seed {} failed after:\n{}", self.seed, self.story.join("\n"));
        }
    }
}

#[test]
fn every_read_is_whole_or_says_that_it_is_not_and_is_whole_once_the_relays_are_back() {
    let chosen = std::env::var("READ_SEEDS").unwrap_or(format!("0..{SEEDS_AT_ONCE}"));
    let (first, end) = chosen.split_once("..").expect("READ_SEEDS is like 10..20");
    let seeds = Vec::from_iter(first.parse::<u64>().unwrap()..end.parse().unwrap());
    for seeds in seeds.chunks(SEEDS_AT_ONCE) {
        together(seeds, |&seed| Play::new(seed).play());
    }
}

#[test]
fn an_undo_shows_the_posts_that_were_purged_before_an_upgrade() {
    let mut play = Play::new(0);
    play.judge().read(Read::Channel, Place::General, None);
    play.take(Step::Purge);
    until("both of Cy's posts are erased", || {
        play.judge().read(Read::Channel, Place::General, None);
        play.bo.erased_posts() == 2
    });
    play.take(Step::Upgrade);
    play.take(Step::Purge);
    play.judge().reads_all_whole();
}
