//! What the control plane costs a member, in bytes, requests and signature checks. The runs are deterministic, and each bound
//! is a little above what was measured, so that a later fix cannot raise a cost unseen. `--nocapture` prints the figures.

use std::collections::BTreeSet;

use folkmoot_client::{Command, Frame, Setting, StaffCommand};
use folkmoot_feeds::{Priority, Request, decode};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Draft, Field, Permissions, Rank, Unverified};
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::direct::Stance;
use folkmoot_protocol::ids::{ChannelId, PublicKey, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::pack::pack;
use folkmoot_protocol::request::Ask;
use folkmoot_protocol::roles::Crowd;
use folkmoot_protocol::wire::{Payload, Place};
use folkmoot_session::staff::MemberRoleFields;
use rand::Rng;

use crate::direct::{decide, dm};
use crate::hidden_pasts::only_run;
use crate::moot::*;

#[derive(Debug, Default, Clone, Copy)]
pub struct Cost {
    pub bytes_in: usize,
    pub bytes_out: usize,
    pub largest_out: usize,
    pub frames_in: usize,
    pub opens: usize,
    pub lists: usize,
    pub fetches: usize,
    syncs: usize,
    has_refill_list: bool,
    /// Of signatures. They are right only for a member with some lag, whose frames are all handled in its own turn.
    pub checks: u64,
    /// Of events and members in the fold, like `checks`.
    pub visits: u64,
    /// Counted only once this is set, and like `checks`.
    pub allocations: Option<u64>,
    /// The real time of that, and of its timeouts.
    pub time: std::time::Duration,
}

impl Cost {
    pub fn count<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let Some(allocations) = &mut self.allocations else {
            let (began, result) = (std::time::Instant::now(), work());
            self.time += began.elapsed();
            return result;
        };
        let mut result = None;
        *allocations += allocation_counter::measure(|| result = Some(work())).count_total;
        result.unwrap()
    }

    pub fn note_received(&mut self, frame: &Frame) {
        (self.frames_in, self.bytes_in) = (self.frames_in + 1, self.bytes_in + frame.size());
    }

    pub fn note_sent(&mut self, frame: &Frame) {
        self.bytes_out += frame.size();
        self.largest_out = self.largest_out.max(frame.size());
        let Frame::Binary(message) = frame else { return };
        for request in decode::<Request>(message).flatten() {
            self.has_refill_list |=
                matches!(request, Request::List { priority: Priority::Refill, .. });
            self.opens += usize::from(matches!(request, Request::Open { .. }));
            self.lists += usize::from(matches!(request, Request::List { .. }));
            self.fetches += usize::from(matches!(request, Request::Fetch { .. }));
            self.syncs += usize::from(matches!(request, Request::Sync { .. }));
        }
    }

    pub fn requests(&self) -> usize {
        self.opens + self.lists + self.fetches + self.syncs
    }
}

pub fn cost_of(name: &str, moot: &mut Moot, member: usize, play: impl FnOnce(&mut Moot)) -> Cost {
    moot.members[member].cost = Cost::default();
    play(moot);
    let cost = moot.members[member].cost;
    println!("{name}: {cost:?}");
    cost
}

const ADMINS: std::ops::Range<usize> = 20..49;
pub const MODERATORS: std::ops::Range<usize> = 49..248;

/// Eight relays and Tidewater's 231 staff, in the middle of a ban wave. Only the owner runs, and Yul, who is idle.
pub fn in_a_wave() -> Moot {
    let mut moot = Moot::on(8, true);
    only_run(&mut moot, &[OWNER]);
    for member in ADMINS.chain(MODERATORS) {
        let (rank, permissions) = match ADMINS.contains(&member) {
            true => (Rank::ADMIN, Permissions::ADMIN),
            false => (Rank::MODERATOR, Permissions::MODERATOR),
        };
        let grant = StaffCommand::Grant { to: moot.key(member), rank, permissions, role: None };
        moot.command(OWNER, Command::Staff(grant));
    }
    moot.wait(60);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    assert_eq!(moot.fold(OWNER).staff().len(), 231);
    moot.members[YUL].lag = TICK;
    moot.restart_with_records(YUL);
    moot.command(YUL, Command::Idle(true));
    wave(&mut moot, 20);
    moot
}

/// Ten bans a second, by 60 of the moderators.
fn wave(moot: &mut Moot, seconds: u64) {
    for _ in 0..10 * seconds {
        let by = MODERATORS.start + moot.rng.random_range(0..60);
        let targets = strangers(moot, 1);
        sign(moot, by, Action::Ban { targets, purge: false, reason: None });
        (0..5).for_each(|_| moot.tick());
    }
}

pub fn strangers(moot: &mut Moot, count: usize) -> Vec<PublicKey> {
    let keys = (0..count).map(|_| PublicKey(crypto::random(&mut moot.rng)));
    Vec::from_iter(BTreeSet::from_iter(keys))
}

pub fn sign(moot: &mut Moot, by: usize, action: Action) {
    let event = moot.draft(by, action).sign(&moot.secret_key(by)).unwrap();
    let offset = moot.fold(OWNER).frontier() + event.size() as u64;
    moot.publish(by, |publisher, rng| publisher.control(&event, offset, rng));
}

#[track_caller]
fn assert_caught_up(moot: &mut Moot, member: usize) {
    moot.wait(7);
    assert_eq!(moot.members[member].client.status().hold, None);
    assert_eq!(moot.fold(member).fingerprint(), moot.fold(OWNER).fingerprint());
}

fn go_offline(moot: &mut Moot) {
    moot.members[YUL].running = false;
    moot.sever(YUL);
}

fn come_back(moot: &mut Moot) {
    (0..8).for_each(|relay| moot.reconnect(YUL, relay));
    moot.members[YUL].running = true;
}

#[test]
fn a_minute_of_a_wave_for_an_idle_member() {
    let mut moot = in_a_wave();
    let cost = cost_of("idle", &mut moot, YUL, |moot| wave(moot, 60));
    assert_caught_up(&mut moot, YUL);
    assert!(cost.requests() <= 80 && cost.bytes_in < 420_000 && cost.checks < 640);
}

#[test]
fn a_rotation_and_a_demotion_for_an_idle_member() {
    let mut moot = in_a_wave();
    moot.wait(5);
    assert_caught_up(&mut moot, YUL);
    let demoted = moot.key(MODERATORS.start);
    let mut order = |name, command| {
        cost_of(name, &mut moot, YUL, |moot| {
            moot.order(OWNER, command);
            assert_caught_up(moot, YUL);
        })
    };
    let rotation = order("rotation", StaffCommand::Rotate(Scope::Community));
    let demotion = order("demotion", StaffCommand::Demote(demoted));
    assert!(rotation.requests() <= 32 && demotion.requests() <= 48);
}

/// The bounds of a wave and a rotation are those of a member without any.
#[test]
fn thirty_direct_conversations_for_an_idle_member() {
    let mut moot = in_a_wave();
    ADMINS.chain([OWNER]).for_each(|peer| dm(&mut moot, YUL, peer, "hello"));
    wave(&mut moot, 60);
    // Every member compares the relays a few times in ten minutes, at random. Each minute without that is judged.
    let minutes =
        [(); 2].map(|()| cost_of("idle with conversations", &mut moot, YUL, |moot| wave(moot, 60)));
    assert!(minutes.iter().any(|minute| !minute.has_refill_list));
    for idle in minutes.iter().filter(|minute| !minute.has_refill_list) {
        assert!(idle.requests() <= 80 && idle.bytes_in < 420_000 && idle.checks < 640);
    }
    moot.wait(5);
    assert_caught_up(&mut moot, YUL);
    let rotation = cost_of("rotation with conversations", &mut moot, YUL, |moot| {
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        assert_caught_up(moot, YUL);
    });
    assert!(rotation.requests() <= 32);
    moot.wait(840);
    go_offline(&mut moot);
    wave(&mut moot, 5);
    let reconnection = cost_of("reconnection with conversations", &mut moot, YUL, |moot| {
        come_back(moot);
        moot.wait(1);
    });
    // At a random time she asks each relay about the rotation that she missed.
    let later = cost_of("and later", &mut moot, YUL, |moot| assert_caught_up(moot, YUL));
    assert!(reconnection.requests() <= 130 && later.requests() <= 8);
    assert!(reconnection.requests() + later.requests() <= 133);
    assert!(reconnection.bytes_out + later.bytes_out < 11_000);
}

#[test]
fn direct_messages_for_their_recipient_and_for_a_bystander() {
    let mut moot = Moot::on(8, true);
    only_run(&mut moot, &[MEG, XAN, YUL]);
    moot.command(MEG, Command::Idle(true));
    dm(&mut moot, XAN, YUL, "hello");
    decide(&mut moot, YUL, XAN, Stance::Open);
    moot.wait(60);
    let talk = |moot: &mut Moot| (0..20).for_each(|_| dm(moot, XAN, YUL, "hello"));
    let quiet = cost_of("quiet", &mut moot, MEG, |moot| moot.wait(60));
    let bystander = cost_of("bystander", &mut moot, MEG, talk);
    assert!(bystander.bytes_in <= quiet.bytes_in && bystander.requests() <= quiet.requests());
    let recipient = cost_of("recipient", &mut moot, YUL, talk);
    assert!(recipient.bytes_in < 28_000 && recipient.requests() <= 40);
}

#[test]
fn twenty_roles_and_a_mention_of_everyone_for_an_idle_member() {
    let mut moot = in_a_wave();
    let (channel, members) = (moot.general(), vec![moot.key(YUL)]);
    for number in 0..20 {
        let fields = MemberRoleFields {
            name: Some(format!("Guild {number}")),
            mentionable: Some(true),
            ..Default::default()
        };
        let (role, create) =
            fields.create(&moot.members[OWNER].client.view(), None, &mut moot.rng).unwrap();
        moot.command(OWNER, Command::Staff(create));
        moot.command(
            OWNER,
            Command::Staff(StaffCommand::GiveRole { role, members: members.clone() }),
        );
    }
    moot.command(YUL, Command::Unfollow(channel));
    moot.wait(60);
    assert_eq!(moot.members[YUL].client.view().roles_of(members[0]).len(), 20);
    let mut play = |name, command| {
        cost_of(name, &mut moot, YUL, |moot| {
            moot.command(OWNER, command);
            moot.wait(5);
            assert_caught_up(moot, YUL);
        })
    };
    let rotation =
        play("rotation with roles", Command::Staff(StaffCommand::Rotate(Scope::Community)));
    let body = Body::Post {
        text: "hear ye".into(),
        reply_to: None,
        mentions: vec![Crowd::Everyone.key()],
    };
    let call = play("everyone", Command::Send { channel, body });
    assert_eq!(moot.shown(YUL), ["hear ye"]);
    let idle = cost_of("idle with roles", &mut moot, YUL, |moot| wave(moot, 60));
    assert!(rotation.requests() <= 32 && call.requests() <= 32 && call.bytes_in < 8_000);
    assert!(idle.requests() <= 80 && idle.bytes_in < 420_000 && idle.checks < 640);
}

#[test]
fn a_reconnection_after_five_seconds_of_a_wave() {
    let mut moot = in_a_wave();
    go_offline(&mut moot);
    wave(&mut moot, 5);
    let cost = cost_of("reconnection", &mut moot, YUL, |moot| {
        come_back(moot);
        assert_caught_up(moot, YUL);
    });
    assert!(cost.requests() <= 108 && cost.bytes_in + cost.bytes_out < 60_000);
}

/// The packs bring those in a fifth of the bytes.
#[test]
fn a_reconnection_after_more_of_it_than_the_feeds_make_up_for() {
    let mut moot = in_a_wave();
    go_offline(&mut moot);
    wave(&mut moot, 100);
    let cost = cost_of("long absence", &mut moot, YUL, |moot| {
        come_back(moot);
        assert_caught_up(moot, YUL);
    });
    assert!(cost.bytes_in < 360_000);
}

#[test]
fn a_restart_after_five_seconds_of_a_wave() {
    let mut moot = in_a_wave();
    go_offline(&mut moot);
    wave(&mut moot, 5);
    let cost = cost_of("restart", &mut moot, YUL, |moot| {
        moot.restart_with_records(YUL);
        assert_caught_up(moot, YUL);
    });
    assert!(cost.requests() <= 220 && cost.bytes_in + cost.bytes_out < 320_000);
}

#[test]
fn a_first_join_after_two_thousand_events() {
    let mut moot = in_a_wave();
    go_offline(&mut moot);
    wave(&mut moot, 160);
    let invite = moot.invite();
    let newcomer = moot.arrive(&invite);
    moot.members[newcomer].lag = TICK;
    let cost = cost_of("join", &mut moot, newcomer, |moot| assert_caught_up(moot, newcomer));
    assert!(cost.requests() <= 230 && cost.bytes_in + cost.bytes_out < 530_000);
    assert!(cost.checks < 60, "a batch counts as one");
}

/// Xan's pack has a ban in Meg's name among her real ones, and arrives with the owner's packs.
#[test]
fn a_forged_event_in_a_batch_of_packs_is_refused_and_the_rest_are_not() {
    let mut moot = Moot::on(3, true);
    only_run(&mut moot, &[OWNER]);
    for _ in 0..300 {
        let targets = strangers(&mut moot, 1);
        sign(&mut moot, MEG, Action::Unban { targets });
        moot.tick();
    }
    moot.wait(5);
    let ban = Action::Ban { targets: vec![moot.key(YUL)], purge: false, reason: None };
    let forged = Unverified::new(moot.key(MEG), moot.draft(MEG, ban), [1; 64]).unwrap();
    let events = moot
        .fold(OWNER)
        .events()
        .cloned()
        .chain([forged.checked_before().into()])
        .collect::<Vec<_>>();
    for pack in pack(&events) {
        let payload = Payload::Pack(pack.bytes.into());
        moot.publish(XAN, |publisher, rng| publisher.payload(&payload, &[Place::Packs(0)], rng));
    }
    let device = moot.second_device(YUL);
    moot.members[device].lag = TICK;
    let cost = cost_of("forged", &mut moot, device, |moot| assert_caught_up(moot, device));
    assert!(cost.checks > 300, "the forgery must have been met");
}

/// Meg leaves events that are as large as they can be, and that nothing cites.
#[test]
fn a_reconnection_after_a_flood_by_staff() {
    let mut moot = Moot::on(8, true);
    only_run(&mut moot, &[YUL]);
    moot.members[YUL].lag = TICK;
    go_offline(&mut moot);
    for _ in 0..400 {
        let targets = strangers(&mut moot, 400);
        sign(&mut moot, MEG, Action::Unban { targets });
        (0..10).for_each(|_| moot.tick());
    }
    let cost = cost_of("flood", &mut moot, YUL, |moot| {
        come_back(moot);
        moot.wait(5);
    });
    assert!(cost.bytes_in < 1_400_000, "of a flood of 5 MB");
}

/// Five stewards are ahead of Meg, while ten people a second ask to join.
#[test]
fn ten_seconds_of_joins_for_a_steward_in_reserve() {
    let mut moot = Moot::on(8, true);
    let invite = moot.invite();
    let others = [(); 3].map(|()| moot.arrive(&invite));
    moot.wait(10);
    for member in others {
        let (to, rank, permissions) = (moot.key(member), Rank::ADMIN, Permissions::ADMIN);
        moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    }
    let stewards = [OWNER, ANN, MEG, others[0], others[1], others[2]];
    only_run(&mut moot, &stewards);
    for member in stewards {
        (moot.members[member].is_steward, moot.members[member].lag) = (true, TICK);
        moot.restart_with_records(member);
    }
    moot.wait(30);
    let ask = |moot: &mut Moot| {
        let key = SecretKey::random(&mut moot.rng);
        crate::pardons::ask_to_join(moot, &invite, &key, 0);
        (0..5).for_each(|_| moot.tick());
        key.public()
    };
    let mut asked = Vec::new();
    let cost = cost_of("reserve", &mut moot, MEG, |moot| {
        asked.extend((0..80).map(|_| ask(moot)));
        moot.wait(2);
    });
    let are_in = |moot: &Moot, asked: &[PublicKey]| {
        asked.iter().all(|&key| moot.fold(MEG).is_member(Scope::Community, key))
    };
    assert!(are_in(&moot, &asked));
    assert!(cost.frames_in < 135 && cost.checks < 30);

    // She still takes her turn when all the others stop without a word.
    only_run(&mut moot, &[MEG]);
    let late = ask(&mut moot);
    moot.wait(11);
    assert!(are_in(&moot, &[late]));
}

/// Nearly all of the chat is in one of 1,200 channels, each of which has had four addresses. One relay lacks some of it, and the only message of a quiet channel.
#[test]
fn comparing_the_relays_among_many_channels() {
    const POSTS: usize = 2_000;
    let mut moot = Moot::on(3, true);
    let channels = Vec::from_iter((0..1_200).map(|_| ChannelId::random(false, &mut moot.rng)));
    for some in channels.chunks(200) {
        let name = |&id| (Field::ChannelName(id), Setting::Text(format!("c{id}")));
        moot.order(OWNER, StaffCommand::Edit(some.iter().map(name).collect()));
    }
    (0..3).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
    only_run(&mut moot, &[XAN]);
    moot.swallowing = vec![2];
    moot.command(XAN, Command::Send { channel: channels[0], body: Body::text("quiet") });
    moot.wait(5);
    assert_eq!(moot.members[XAN].client.status().unsaved, 0);
    only_run(&mut moot, &[]);
    for number in 0..POSTS {
        moot.swallowing = Vec::from_iter((number % 1_000 == 0).then_some(2));
        moot.post(XAN, "hello", moot.now().unix_ms);
        moot.tick();
    }
    moot.swallowing.clear();
    let cost = cost_of("comparison", &mut moot, OWNER, |moot| {
        moot.restart_with_records(OWNER);
        moot.wait(60);
    });
    let chat_on = |relay: usize| {
        let stored = moot.relays[relay].as_ref().unwrap().events();
        // The owner's marks have a write key too, and differ from relay to relay.
        let owner = moot.key(OWNER).to_string();
        BTreeSet::from_iter(
            stored.filter(|json| json.contains(r#"["w","#) && !json.contains(&owner)),
        )
    };
    assert!(chat_on(0).len() > POSTS && chat_on(0) == chat_on(2));
    assert!(cost.lists < 180 && cost.bytes_out < 720_000);
}

/// The owner's newest events are nearly all of the log.
#[test]
fn a_new_device_downloads_the_log_once() {
    let mut moot = Moot::on(8, true);
    only_run(&mut moot, &[OWNER]);
    for _ in 0..16 {
        let targets = strangers(&mut moot, 400);
        sign(&mut moot, OWNER, Action::Unban { targets });
        moot.wait(1);
    }
    let log: usize = moot.fold(OWNER).events().map(|event| event.size()).sum();
    let device = moot.second_device(YUL);
    moot.members[device].lag = TICK;
    let cost = cost_of("new device", &mut moot, device, |moot| assert_caught_up(moot, device));
    assert!(cost.bytes_in < log * 4 / 3, "for a log of {log} bytes");
}

#[test]
fn a_long_log_is_folded_in_slices() {
    let mut moot = Moot::on(3, true);
    only_run(&mut moot, &[]);
    let (mut fold, key) = (Authority::clone(&moot.fold(OWNER)), moot.secret_key(OWNER));
    for _ in 0..8_000 {
        let draft = moot.draft(OWNER, Action::Merge { packed: false });
        let event = Draft { parents: fold.heads().collect(), ..draft }.sign(&key).unwrap();
        fold.insert(event.into()).unwrap();
    }
    // The first pack is the oldest, so it is fetched last.
    for pack in pack(&Vec::from_iter(fold.events().cloned())) {
        let payload = Payload::Pack(pack.bytes.into());
        moot.publish(OWNER, |publisher, rng| publisher.payload(&payload, &[Place::Packs(0)], rng));
        moot.wait(1);
    }
    let device = moot.second_device(YUL);
    let sizes = Vec::from_iter((0..100).map(|_| {
        let size = moot.fold(device).events().len();
        moot.tick();
        size
    }));
    assert_eq!(sizes[99], fold.events().len());
    assert!(sizes.windows(2).all(|pair| pair[1] - pair[0] < 4_000), "{sizes:?}");
}

/// Only the owner has the first epoch's key, and she is away. The first two stewards want it for newcomers.
#[test]
fn a_key_that_no_steward_has_is_not_asked_for_by_those_further_back() {
    let mut moot = Moot::on(3, true);
    for member in [XAN, YUL] {
        let (to, rank, permissions) = (moot.key(member), Rank::ADMIN, Permissions::ADMIN);
        moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    }
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    only_run(&mut moot, &[]);
    for member in [ANN, XAN, YUL, MEG] {
        moot.members[member].is_steward = true;
        moot.restart(member);
        moot.wait(5);
    }
    let genesis = moot.address.community.genesis();
    let mut minute = |name, asks| {
        cost_of(name, &mut moot, MEG, |moot| {
            for second in 0..60 {
                if second < asks {
                    moot.ask(ANN, Ask::Keys { epochs: vec![genesis], rubbish: false });
                }
                moot.wait(1);
            }
        })
    };
    let (asked, quiet) = (minute("asked", 6), minute("quiet", 0));
    assert!(moot.members[MEG].client.view().keyring().secret(genesis).is_none());
    assert!(asked.bytes_out < quiet.bytes_out + 6_000);
}

#[test]
fn three_hundred_pardons_in_three_seconds_share_a_few_events() {
    let mut moot = Moot::on(3, true);
    only_run(&mut moot, &[OWNER]);
    let targets = strangers(&mut moot, 300);
    let ban = |targets| StaffCommand::Ban { targets, purge: false, reason: String::new() };
    moot.order(OWNER, ban(targets.clone()));
    for pair in targets.chunks(2) {
        for &target in pair {
            moot.command(OWNER, Command::Staff(StaffCommand::Unban(vec![target])));
        }
        moot.tick();
    }
    moot.order(OWNER, ban(vec![targets[299]]));
    let fold = moot.fold(OWNER);
    assert_eq!(Vec::from_iter(fold.banned()), [targets[299]], "commands keep their order");
    let pardons = fold.events().filter(|event| matches!(event.action(), Action::Unban { .. }));
    assert!(pardons.count() <= 5);
}
