//! Posts that reached a relay without their sender hearing of it.

use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use serde_json::Value;

use crate::harness::{Front, Kind, Member, Passage, World};

/// A community whose relay is behind a line that can hold events back.
struct Stage {
    world: World,
    held: Arc<Mutex<Option<Vec<Value>>>>,
    _front: Front,
}

impl Stage {
    fn new() -> Self {
        let (world, held) = (World::empty(Kind::Ours, 1), Arc::new(Mutex::new(None::<Vec<_>>)));
        let holding = held.clone();
        let front = Front::before(&world.relays[0], move |frame| {
            match holding.lock().unwrap().as_mut().filter(|_| frame[0] == "EVENT") {
                Some(held) => {
                    held.push(frame);
                    Passage::Answered(Vec::new())
                }
                None => Passage::On(frame),
            }
        });
        world.owner.ok(["create", "Commons", "--relay", &front.url]);
        Self { world, held, _front: front }
    }

    /// The post stays in its author's outbox. Gives the frames that were meant for the relay.
    fn intercept(&self, author: &Member, text: &str) -> Vec<Value> {
        *self.held.lock().unwrap() = Some(Vec::new());
        // Only a post this long makes a frame this long.
        let padded = format!("{text}{}.", " ".repeat(5_000));
        let sender = author.start(["send", "general", &padded, "--timeout", "120"]);
        let is_post = |frame: &Value| frame.to_string().len() > 5_000;
        crate::harness::until("the post has left", || {
            self.held.lock().unwrap().iter().flatten().any(is_post)
                && author.json(["status", "--timeout", "1"])["queued"] == 1
        });
        drop(sender);
        self.held.lock().unwrap().take().unwrap().into_iter().filter(is_post).take(1).collect()
    }

    fn deliver(&self, frames: Vec<Value>) {
        let (mut socket, _) = tungstenite::connect(self.world.relays[0].url()).unwrap();
        for frame in frames {
            socket.send(frame.to_string().into()).unwrap();
            while !socket.read().unwrap().to_string().contains("\"OK\"") {}
        }
    }

    /// More than a short page fetches, in seconds of its own.
    fn talk(&self, pause: Duration) {
        for _ in 0..3 {
            sleep(pause);
            let sender = self.world.owner.start(["send", "general", "-", "--lines"]);
            sender.input(&"talk\n".repeat(20)).exits(0);
        }
    }
}

fn newest(reader: &Member, limit: &str) -> Vec<String> {
    let texts = reader.list(["read", "general", "--limit", limit], "text");
    texts.iter().map(|text| text.trim_end_matches([' ', '.']).into()).collect()
}

#[test]
fn a_resent_post_does_not_follow_its_answer() {
    let stage = Stage::new();
    let [ann, bo] = stage.world.admit(["ann", "bo"]);
    stage.deliver(stage.intercept(&ann, "question"));
    stage.talk(Duration::from_secs(2));
    stage.world.owner.say("answer");
    ann.say("thanks");
    assert_eq!(newest(&bo, "3"), ["talk", "answer", "thanks"]);
    assert_eq!(newest(&bo, "100")[0], "question");
}

#[test]
fn slow_mode_marks_a_second_post_and_hides_none() {
    const INTERVAL_S: u64 = 6 * 3_600;
    let left = INTERVAL_S - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() % INTERVAL_S;
    // Both posts have to lie in one interval.
    let interval = if left > 600 { INTERVAL_S } else { INTERVAL_S - 1 };
    let stage = Stage::new();
    let [ann, bo] = stage.world.admit(["ann", "bo"]);
    let phone = ann.second_device("phone");
    phone.ok(["recover", &ann.field(["address"], "address")]);
    stage.world.owner.ok(["channel", "set", "general", "--slow-mode", &format!("{interval}s")]);
    let first = stage.intercept(&ann, "first");
    // Any sooner, and the two devices would only have raced.
    sleep(Duration::from_secs(4));
    let follower = bo.follow();
    phone.say("second");
    stage.deliver(first);
    follower.prints("overSlowMode");
    let texts = follower.fields("text");
    assert_eq!(
        Vec::from_iter(texts.iter().map(|it| it.trim_end_matches([' ', '.']))),
        ["second", "first"]
    );
    assert_eq!(stage.world.owner.ok(["read", "general"]).matches("(over slow mode)").count(), 1);
    for reader in [&bo, &stage.world.owner] {
        assert_eq!(newest(reader, "9"), ["first", "second"]);
    }
}

#[test]
fn a_follower_prints_what_comes_with_a_date_before_its_first_page() {
    let stage = Stage::new();
    let [ann, bo] = stage.world.admit(["ann", "bo"]);
    stage.world.owner.say("too old");
    let late = stage.intercept(&ann, "late");
    stage.world.owner.say("newest");
    let follower = bo.start(["read", "general", "--follow", "--json", "--limit", "1"]);
    follower.prints("Following #general");
    stage.deliver(late);
    stage.world.owner.say("the last word");
    follower.prints("the last word");
    let texts = follower.fields("text");
    let texts = Vec::from_iter(texts.iter().map(|text| text.trim_end_matches([' ', '.'])));
    assert_eq!(texts, ["newest", "late", "the last word"]);
}
