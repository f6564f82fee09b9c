//! Staff work on relays that limit events, or are slow to answer for them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::InviteTerms;
use folkmoot_client::{Command, Event, Outcome, Refusal, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::keys::open_delivery;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::request::{Ask, Endorsement};
use folkmoot_protocol::wire::{Payload, Received};

use crate::moot::*;
use crate::throttle::Throttle;

const SECOND: Duration = Duration::from_secs(1);

fn ban(moot: &mut Moot, by: usize, target: MemberKey, purge: bool) {
    let ban = StaffCommand::Ban { targets: vec![target], purge, reason: String::new() };
    moot.command(by, Command::Staff(ban));
}

fn stranger(moot: &mut Moot) -> MemberKey {
    SecretKey::random(&mut moot.rng).public()
}

fn answers(moot: &Moot, member: usize) -> Vec<Result<Outcome, Refusal>> {
    let answer = |event: &Event| match event {
        Event::Finished { result, .. } => Some(result.clone()),
        _ => None,
    };
    moot.members[member].events.iter().filter_map(answer).collect()
}

fn ban_events(moot: &Moot) -> usize {
    moot.fold(YUL).events().filter(|event| matches!(event.action(), Action::Ban { .. })).count()
}

/// When something was asked for, and how long it took.
#[derive(Clone, Copy)]
struct Timed {
    since: Duration,
    took: Option<Duration>,
}

impl Timed {
    fn start(moot: &Moot) -> Self {
        Self { since: moot.now().elapsed, took: None }
    }

    fn stop_if(&mut self, moot: &Moot, is_done: impl FnOnce() -> bool) {
        if self.took.is_none() && is_done() {
            self.took = Some(moot.now().elapsed - self.since);
        }
    }
}

fn slowest<'a>(all: impl IntoIterator<Item = &'a Timed>) -> Duration {
    all.into_iter().map(|timed| timed.took.unwrap_or(Duration::MAX)).max().unwrap()
}

/// The only steward admits 100 in 15 s, bans them in 45 s, and says something every 3.3 s throughout.
#[test]
fn one_steward_carries_a_raid_on_one_event_a_second() {
    let mut moot = Moot::on(3, true);
    (0..15).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
    let invite = moot.invite();
    moot.wait(60);
    moot.throttle = Some(Throttle::new(1, 30));
    let (mut joins, mut bans, mut posts) = (Vec::new(), Vec::<(usize, Timed)>::new(), Vec::new());
    for ms in (0..150_000).step_by(TICK.as_millis() as usize) {
        if joins.len() < 100 && ms >= 15_000 + 150 * joins.len() {
            joins.push((moot.arrive(&invite), Timed::start(&moot)));
        }
        if bans.len() < 100 && ms >= 35_000 + 450 * bans.len() {
            let raider = joins[bans.len()].0;
            let key = moot.key(raider);
            ban(&mut moot, OWNER, key, false);
            bans.push((raider, Timed::start(&moot)));
        }
        if ms < 130_000 && ms >= 3_300 * posts.len() {
            let (channel, text) = (moot.general(), format!("post {}", posts.len()));
            moot.command(OWNER, Command::Send { channel, body: Body::text(text.clone()) });
            posts.push((text, Timed::start(&moot)));
        }
        moot.tick();
        let (fold, status) = (moot.fold(YUL), moot.members[YUL].client.status());
        for (raider, timed) in &mut joins {
            timed.stop_if(&moot, || moot.members[*raider].client.status().hold.is_none());
        }
        for (raider, timed) in bans.iter_mut().filter(|_| ms % 200 == 0 && status.hold.is_none()) {
            let key = || moot.members[*raider].client.me();
            timed.stop_if(&moot, || fold.left_out_by_removal(status.epoch.unwrap(), key()));
        }
        for (text, timed) in &mut posts {
            timed.stop_if(&moot, || moot.shown(YUL).contains(&text.as_str()));
        }
    }
    let join = slowest(joins.iter().map(|(_, timed)| timed));
    let lockout = slowest(bans.iter().map(|(_, timed)| timed));
    let post = slowest(posts.iter().map(|(_, timed)| timed));
    let figures = format!("joins in {join:?}, lockout in {lockout:?}, posts in {post:?}");
    println!("{figures}; {} events for the bans", ban_events(&moot));
    assert!(join < 20 * SECOND && lockout < 45 * SECOND && post < 3 * SECOND, "{figures}");
}

#[test]
fn queued_bans_share_an_event_and_each_gets_its_own_answer() {
    let mut moot = Moot::on(3, true);
    let (first, owner) = (stranger(&mut moot), moot.key(OWNER));
    ban(&mut moot, MEG, first, false);
    (0..2).for_each(|_| moot.tick());
    assert!(moot.fold(YUL).is_banned(first), "the first must go at once");

    let mut targets = Vec::new();
    for n in 0..20 {
        targets.push(stranger(&mut moot));
        ban(&mut moot, MEG, targets[n], n % 2 == 0);
        moot.tick();
    }
    ban(&mut moot, MEG, owner, false);
    moot.wait(1);
    assert_eq!(ban_events(&moot), 3);
    let (fold, answers) = (moot.fold(YUL), answers(&moot, MEG));
    assert_eq!(answers.len(), 22);
    assert!(answers.contains(&Err(Refusal::Outranked(owner))));
    for (n, target) in targets.iter().enumerate() {
        let event = fold.removals(Scope::Community, *target)[0].event.clone();
        assert!(matches!(event.action(), Action::Ban { purge, .. } if *purge == (n % 2 == 0)));
        let saved = Ok(Outcome::Saved(vec![event.id()]));
        assert_eq!(answers.iter().filter(|&answer| *answer == saved).count(), 10);
    }
}

#[test]
fn a_batch_of_bans_neither_passes_nor_delays_another_command() {
    let mut moot = Moot::on(3, true);
    let (first, second) = (stranger(&mut moot), stranger(&mut moot));
    ban(&mut moot, ANN, first, false);
    moot.tick();
    ban(&mut moot, ANN, second, false);
    moot.command(ANN, Command::Staff(StaffCommand::Unban(vec![first, second])));
    ban(&mut moot, ANN, first, false);
    (0..5).for_each(|_| moot.tick());
    assert!(!moot.fold(YUL).is_banned(first));
    moot.wait(2);
    assert!(moot.fold(YUL).is_banned(first) && !moot.fold(YUL).is_banned(second));
}

#[test]
fn a_restored_ban_that_once_shared_an_event_is_not_signed_again() {
    let mut moot = Moot::on(3, true);
    let [earlier, first, second] = [(); 3].map(|()| stranger(&mut moot));
    ban(&mut moot, MEG, earlier, false);
    moot.tick();
    ban(&mut moot, MEG, first, false);
    ban(&mut moot, MEG, second, false);
    moot.tick();
    let backup = moot.members[MEG].records.clone();
    moot.wait(2);
    moot.order(OWNER, StaffCommand::Unban(vec![first]));
    moot.members[MEG].records = backup;
    moot.restart_with_records(MEG);
    moot.wait(10);
    assert!(!moot.fold(OWNER).is_banned(first));
    // The second is in force, so it has ended.
    assert_eq!(moot.members[MEG].client.status().set_aside, 1);
}

#[test]
fn a_member_who_asks_for_the_whole_log_does_not_silence_a_steward() {
    let mut moot = Moot::on(3, true);
    (0..60).for_each(|n| moot.set(OWNER, Field::Name, Setting::Text(format!("Moot {n}"))));
    moot.throttle = Some(Throttle::new(1, 30));
    let events = moot.fold(OWNER).events().map(|event| event.id()).collect::<Vec<_>>();
    for some in events.chunks(8) {
        moot.ask(XAN, Ask::Stuck { events: some.to_vec() });
        moot.tick();
    }
    let (channel, body) = (moot.general(), Body::text("still here"));
    moot.command(OWNER, Command::Send { channel, body });
    moot.wait(2);
    assert_eq!(moot.shown(YUL), ["still here"]);
}

/// Otherwise the other stewards would take it for gone, and do its work a second time.
#[test]
fn a_steward_whose_presence_is_refused_says_it_again() {
    let mut moot = Moot::on(3, true);
    moot.throttle = Some(Throttle::new(1, 1));
    for n in 0..30 {
        let (channel, body) = (moot.general(), Body::text(format!("{n}")));
        moot.command(OWNER, Command::Send { channel, body });
        (0..70).for_each(|_| moot.tick());
        assert!(moot.members[ANN].client.status().steward_online, "after {n} messages");
    }
}

#[test]
fn a_slow_answer_brings_no_second_envelope() {
    let mut moot = Moot::on(3, true);
    let target = stranger(&mut moot);
    let (held, envelopes) =
        (Rc::new(RefCell::new(Vec::new())), Rc::new(RefCell::new(BTreeSet::new())));
    let (holding, noting) = (held.clone(), envelopes.clone());
    moot.tamper = Box::new(move |passing| match (passing.cause, passing.member) {
        (Asked::Text(sent), MEG) if sent.starts_with(r#"["EVENT""#) => {
            noting.borrow_mut().insert(sent.to_string());
            holding.borrow_mut().push((passing.relay, passing.frame));
            Vec::new()
        }
        _ => vec![passing.frame],
    });
    ban(&mut moot, MEG, target, false);
    moot.wait(30);
    assert_eq!(envelopes.borrow().len(), 1);
    held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, MEG, frame));
    moot.tick();
    assert!(matches!(answers(&moot, MEG)[..], [Ok(Outcome::Saved(_))]));
}

/// Admits so many accounts that have no clients, and gives their keys and the invite.
fn admit_crowd(moot: &mut Moot, count: usize) -> (Vec<SecretKey>, Invite) {
    let terms = InviteTerms { max_uses: None, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    let keys: Vec<_> = (0..count).map(|_| SecretKey::random(&mut moot.rng)).collect();
    for key in &keys {
        let endorse = |by| Box::new(Endorsement::new(by, invite.address.community, key.public()));
        let (invite, identity) = (endorse(&invite.key()), endorse(key));
        moot.ask_as(key, Ask::Join { invite, identity, name: "Zed".into() });
    }
    moot.wait(5);
    (keys, *invite)
}

#[test]
fn joiners_share_envelopes_and_earlier_keys_go_apart_from_the_current_one() {
    let mut moot = Moot::on(3, true);
    (0..40).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
    let (keys, _) = admit_crowd(&mut moot, 70);
    let (mut current, mut earlier) = (Vec::new(), 0);
    for json in moot.relays[0].as_ref().unwrap().events() {
        let payload = moot.address.control.open(&Received::parse(json).unwrap().content);
        let Ok(Payload::Delivery(sealed)) = payload else { continue };
        let open = |(to, payload): &(MemberKey, Box<[u8]>)| {
            let key = keys.iter().find(|key| key.public() == *to)?;
            Some(open_delivery(moot.address.community, key, payload).unwrap())
        };
        let epochs: Vec<_> = sealed.iter().filter_map(open).flatten().map(|(id, _)| id).collect();
        if epochs.contains(&moot.epoch()) {
            assert!(epochs.iter().all(|&epoch| epoch == moot.epoch()));
            current.push(epochs.len());
        } else {
            earlier += epochs.len();
        }
    }
    current.sort_unstable();
    assert_eq!(current, [10, 30, 30]);
    assert!(earlier >= 70 * 3, "{earlier} earlier keys");
}

#[test]
fn a_crowd_that_keeps_asking_for_the_key_does_not_keep_a_newcomer_out() {
    let mut moot = Moot::on(3, true);
    let (keys, invite) = admit_crowd(&mut moot, 300);
    moot.throttle = Some(Throttle::new(1, 30));
    let mut newcomer = None;
    for second in (0..120).step_by(5) {
        let epochs = vec![moot.epoch()];
        for key in &keys {
            moot.ask_as(key, Ask::Keys { epochs: epochs.clone(), rubbish: false });
        }
        newcomer = newcomer.or_else(|| (second == 70).then(|| moot.arrive(&invite)));
        moot.wait(5);
    }
    assert_eq!(moot.members[newcomer.unwrap()].client.status().hold, None);
}

#[test]
fn copies_of_a_former_moderators_events_finish_on_one_event_a_second() {
    let mut moot = Moot::on(3, true);
    let field = Field::ChannelSlowMode(moot.general());
    (0..60).for_each(|_| moot.set(MEG, field, Setting::Number(0)));
    moot.throttle = Some(Throttle::new(1, 5));
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    let is_idle = (0..150).any(|_| {
        moot.wait(1);
        !moot.members[OWNER].client.status().busy
    });
    assert!(is_idle);
}
