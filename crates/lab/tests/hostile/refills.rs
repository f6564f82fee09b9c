//! Stewards and members putting back, unasked, what a relay has lost.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_feeds::{Priority, Reply, Request, ShortId};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::{Envelope, KIND, Place};
use moot_lab::simulate::Relay;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::moot::*;
use crate::throttle::Throttle;
use crate::traffic::{BOTH_KINDS, general_address, lists};

pub fn post_many(moot: &mut Moot, count: usize) {
    for number in 0..count {
        moot.post(XAN, &format!("old {number}"), moot.now().unix_ms);
        if number % 100 == 0 {
            moot.wait(1);
        }
    }
}

pub fn wipe(moot: &mut Moot, relay: usize) {
    let mut server = moot.stop_relay(relay);
    server.as_mut().unwrap().wipe();
    moot.relays[relay] = server;
}

pub fn posts_on(moot: &mut Moot, relay: usize) -> usize {
    let address = general_address(moot).to_string();
    crate::traffic::messages_at(moot, relay, &address)
}

/// The members are quicker than the steward, and pass on the current epoch's event and its past.
#[test]
fn a_wiped_relay_gets_its_chat_back_whether_or_not_the_community_has_rotated() {
    for (feeds, rotates) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut moot = Moot::on(3, feeds);
        if rotates {
            moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        }
        post_many(&mut moot, 5);
        moot.members[OWNER].running = false;
        wipe(&mut moot, 2);
        moot.wait(30);
        moot.restart_with_records(OWNER);
        moot.wait(30);
        assert_eq!(posts_on(&mut moot, 2), 5, "feeds: {feeds}, rotates: {rotates}");
    }
}

#[test]
fn a_follower_is_neither_shown_nor_sent_the_old_messages_of_a_refill() {
    for feeds in [false, true] {
        let mut moot = Moot::on(3, feeds);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.members[YUL].running = false;
        post_many(&mut moot, 500);
        moot.wait(70);
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::Follow { channel: moot.general(), since_ms: None });
        moot.wait(5);
        let before = moot.members[YUL].received_bytes;
        wipe(&mut moot, 2);
        moot.wait(30);
        assert_eq!(posts_on(&mut moot, 2), 500);
        moot.post(XAN, "new", moot.now().unix_ms);
        moot.wait(2);
        assert_eq!(moot.shown(YUL), ["new"], "feeds: {feeds}");
        let bytes = moot.members[YUL].received_bytes - before;
        assert!(bytes < 50_000, "{bytes} bytes, feeds: {feeds}");
    }
}

#[test]
fn a_refill_finishes_on_a_relay_that_takes_one_event_a_second() {
    let mut moot = Moot::on(3, true);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    (ANN..=YUL).for_each(|member| moot.members[member].running = false);
    post_many(&mut moot, 1_500);
    moot.throttle = Some(Throttle::new(1, 30));
    wipe(&mut moot, 2);
    moot.wait(2_400);
    assert_eq!(posts_on(&mut moot, 2), 1_500);
}

#[test]
fn a_relay_that_is_slow_to_take_its_copies_holds_up_no_other_refill() {
    let mut moot = Moot::on(5, true);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    (ANN..=YUL).for_each(|member| moot.members[member].running = false);
    post_many(&mut moot, 1_500);
    moot.swallowing = vec![3];
    wipe(&mut moot, 3);
    moot.wait(20);
    wipe(&mut moot, 4);
    moot.wait(20);
    assert_eq!(posts_on(&mut moot, 4), 1_500);
}

/// What becomes of a relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Loss {
    Wiped,
    Restored,
}

pub const VAULT: ChannelId = ChannelId([0x80; 16]);

pub fn back_up(moot: &Moot) -> Vec<Relay> {
    moot.relays.iter().flatten().cloned().collect()
}

pub fn restore(moot: &mut Moot, relay: usize, backup: &Relay) {
    moot.stop_relay(relay);
    let mut server = backup.clone();
    server.restart();
    moot.relays[relay] = Some(server);
}

pub fn stop_all_but(moot: &mut Moot, online: &[usize]) {
    (0..moot.members.len())
        .for_each(|member| moot.members[member].running = online.contains(&member));
}

/// Ann makes a private channel for Xan and Yul, of which the owner is no member.
pub fn open_vault(moot: &mut Moot) {
    moot.set(ANN, Field::ChannelName(VAULT), Setting::Text(String::new()));
    let members = [ANN, XAN, YUL].map(|member| moot.key(member)).into();
    moot.order(ANN, StaffCommand::AddToChannel { channel: VAULT, members });
    moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
    moot.wait(5);
}

/// What Yul reads on a new device, while nobody else is online.
pub fn read_afresh(moot: &mut Moot, channel: ChannelId) -> Vec<&str> {
    stop_all_but(moot, &[]);
    moot.members[YUL].log.clear();
    moot.members[YUL].events.clear();
    moot.restart(YUL);
    moot.wait(3);
    moot.command(YUL, Command::History { channel, until: None, count: 50 });
    moot.wait(15);
    moot.shown(YUL)
}

/// Nobody is online while a relay loses its disk. Each time `keeper` then comes online for a while.
fn survives_every_disk(feeds: bool, loss: Loss, keeper: usize, is_private: bool) -> bool {
    let mut moot = Moot::on(5, feeds);
    open_vault(&mut moot);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    let (channel, backups) = (if is_private { VAULT } else { moot.general() }, back_up(&moot));
    moot.command(XAN, Command::Send { channel, body: Body::text("saved") });
    moot.wait(200);
    for (relay, backup) in backups.iter().enumerate() {
        stop_all_but(&mut moot, &[]);
        match loss {
            Loss::Wiped => wipe(&mut moot, relay),
            Loss::Restored => restore(&mut moot, relay, backup),
        }
        // The owner comes first, and leaves the relay looking whole.
        for member in [OWNER, keeper].into_iter().skip(usize::from(!is_private)) {
            stop_all_but(&mut moot, &[]);
            moot.restart_with_records(member);
            moot.wait(20);
        }
    }
    read_afresh(&mut moot, channel) == ["saved"]
}

#[test]
fn restoring_every_relay_in_turn_loses_nothing_though_no_steward_saw_it_happen() {
    for feeds in BOTH_KINDS {
        assert!(survives_every_disk(feeds, Loss::Restored, OWNER, false), "feeds: {feeds}");
    }
}

#[test]
fn a_private_channel_is_refilled_by_any_of_its_members() {
    for (feeds, loss) in
        BOTH_KINDS.into_iter().flat_map(|feeds| [(feeds, Loss::Wiped), (feeds, Loss::Restored)])
    {
        for keeper in [ANN, XAN] {
            assert!(
                survives_every_disk(feeds, loss, keeper, true),
                "{loss:?}, feeds: {feeds}, by {keeper}"
            );
        }
    }
}

#[test]
fn a_member_refills_the_log_the_keys_and_the_chat_while_no_staff_are_online() {
    for (feeds, loss) in
        BOTH_KINDS.into_iter().flat_map(|feeds| [(feeds, Loss::Wiped), (feeds, Loss::Restored)])
    {
        assert!(survives_every_disk(feeds, loss, XAN, false), "{loss:?}, feeds: {feeds}");
    }
}

#[test]
fn a_relay_that_was_only_down_gets_the_chat_that_it_missed() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        post_many(&mut moot, 5);
        let server = moot.stop_relay(2);
        post_many(&mut moot, 700);
        moot.wait(3_000);
        moot.relays[2] = server;
        moot.wait(20);
        assert_eq!(posts_on(&mut moot, 2), 705, "feeds: {feeds}");
    }
}

#[test]
fn a_refill_that_its_steward_left_unfinished_is_taken_up_by_anyone() {
    for (feeds, heir) in [(false, OWNER), (true, OWNER), (false, YUL), (true, YUL)] {
        let mut moot = Moot::on(3, feeds);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        stop_all_but(&mut moot, &[OWNER]);
        post_many(&mut moot, 600);
        moot.throttle = Some(Throttle::new(20, 30));
        wipe(&mut moot, 2);
        while posts_on(&mut moot, 2) < 300 {
            moot.wait(1);
        }
        stop_all_but(&mut moot, &[]);
        moot.sever(OWNER);
        moot.throttle = None;
        assert!(posts_on(&mut moot, 2) < 600);
        moot.restart_with_records(heir);
        moot.wait(20);
        assert_eq!(posts_on(&mut moot, 2), 600, "feeds: {feeds}, by {heir}");
    }
}

#[test]
fn what_only_an_absent_relay_held_is_copied_when_it_returns() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(5, feeds);
        stop_all_but(&mut moot, &[]);
        moot.swallowing = vec![0, 1, 2];
        post_many(&mut moot, 5);
        moot.swallowing.clear();
        moot.wait(100);
        let holder = moot.stop_relay(4);
        wipe(&mut moot, 3);
        moot.restart_with_records(OWNER);
        moot.wait(100);
        assert_eq!(posts_on(&mut moot, 3), 0);
        moot.relays[4] = holder;
        moot.restart_with_records(OWNER);
        moot.wait(20);
        assert_eq!(posts_on(&mut moot, 3), 5, "feeds: {feeds}");
    }
}

/// A stock relay shows its events to anyone, and anyone can publish them again.
#[test]
fn a_stranger_cannot_make_a_wiped_relay_look_whole_by_publishing_all_but_its_chat_again() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        post_many(&mut moot, 700);
        moot.wait(1_500);
        stop_all_but(&mut moot, &[]);
        let address = general_address(&mut moot).to_string();
        let stored = moot.relays[2].as_ref().unwrap().events();
        let kept = Vec::from_iter(
            stored
                .filter(|json| !json.contains(&address))
                .map(|json| format!("[\"EVENT\",{json}]")),
        );
        wipe(&mut moot, 2);
        kept.iter().for_each(|frame| moot.publish_to(2, frame));
        moot.restart_with_records(OWNER);
        moot.wait(20);
        assert_eq!(posts_on(&mut moot, 2), 700, "feeds: {feeds}");
    }
}

#[test]
fn liars_that_go_silent_or_name_what_they_lack_do_not_hold_up_a_refill() {
    let mut moot = Moot::on(8, true);
    stop_all_but(&mut moot, &[OWNER]);
    post_many(&mut moot, 2_000);
    let mut serial = 0_u64;
    moot.tamper = Box::new(move |Passing { relay, cause, frame, .. }| {
        let (
            Asked::Record(Request::List { priority, .. } | Request::Fetch { priority, .. }),
            Some(number),
        ) = (cause, frame.number())
        else {
            return vec![frame];
        };
        let is_list = !cause.is_fetch();
        match relay {
            _ if *priority != Priority::Refill => vec![frame],
            0 => Vec::new(),
            1 if !is_list => Vec::new(),
            1 | 2 if is_list && frame.offers_events() => {
                let mut phantom = || {
                    serial += 1;
                    ShortId(crypto::hash("phantom", &[&serial.to_le_bytes()]))
                };
                vec![Reply::Ids { number, ids: (0..100).map(|_| phantom()).collect() }.into()]
            }
            _ => vec![frame],
        }
    });
    wipe(&mut moot, 7);
    moot.wait(15);
    assert_eq!(posts_on(&mut moot, 7), 2_000);
}

/// It acknowledges everything, stores nothing and keeps reconnecting, so that it always looks newly wiped.
#[test]
fn a_liar_cannot_have_a_crowd_copy_without_end() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    (0..35).for_each(|_| _ = moot.arrive(&invite));
    moot.wait(20);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    post_many(&mut moot, 2_000);
    moot.members[OWNER].running = false;
    moot.wait(100);
    moot.discarding = vec![2];
    for _ in 0..20 {
        wipe(&mut moot, 2);
        moot.wait(15);
    }
    // The admin, the moderator and one of the 37 members each do it once a minute.
    assert!((2_000..=16 * 2_000).contains(&moot.discarded), "{} copies", moot.discarded);
}

/// Ids come without dates, and each relay's pages end elsewhere.
#[test]
fn relays_of_both_kinds_that_each_hold_a_random_part_all_end_up_with_everything() {
    for seed in 0..12 {
        let (mut moot, mut rng) = (Moot::on(4, true), ChaCha20Rng::seed_from_u64(seed));
        let stock: Vec<bool> = (0..4).map(|_| rng.random_bool(0.3)).collect();
        moot.boast = Box::new(move |relay, info| info.features.feeds = !stock[relay]);
        stop_all_but(&mut moot, &[]);
        let mut posts = 0;
        for _ in 0..rng.random_range(1..12) {
            let (holder, chance) =
                (rng.random_range(0..4), [0.0, 0.5, 1.0][rng.random_range(0..3)]);
            let (count, second) = ([1, 20, 200, 600][rng.random_range(0..4)], rng.random_bool(0.3));
            moot.swallowing =
                (0..4).filter(|&relay| relay != holder && rng.random_bool(chance)).collect();
            for number in 0..count {
                moot.post(XAN, "hello", moot.now().unix_ms);
                moot.wait(u64::from(!second && number % 30 == 0));
            }
            posts += count;
        }
        moot.swallowing.clear();
        moot.restart_with_records(OWNER);
        moot.wait(30);
        assert_eq!([0, 1, 2, 3].map(|relay| posts_on(&mut moot, relay)), [posts; 4], "seed {seed}");
    }
}

/// The comparisons of the log and of each channel take turns on every connection, which must not be taken for a slow line.
#[test]
fn a_refill_from_far_away_stock_relays_is_not_slowed_by_the_other_comparisons() {
    let mut moot = Moot::on(8, false);
    for number in 0..4 {
        let channel = ChannelId([0x81 + number; 16]);
        moot.set(OWNER, Field::ChannelName(channel), Setting::Text(String::new()));
        moot.order(OWNER, StaffCommand::AddToChannel { channel, members: vec![moot.key(OWNER)] });
        moot.order(OWNER, StaffCommand::Rotate(channel.scope()));
    }
    stop_all_but(&mut moot, &[]);
    for number in 0..1_500 {
        moot.post(XAN, "hello", moot.now().unix_ms);
        moot.wait(u64::from(number % 15 == 0));
    }
    moot.relay_lag.insert(4, Duration::from_millis(300));
    wipe(&mut moot, 7);
    moot.restart_with_records(OWNER);
    moot.wait(35);
    assert_eq!(posts_on(&mut moot, 7), 1_500);
}

/// Three stock relays never end their answers for the log, and add junk to them every 10 s.
#[test]
fn liars_that_drip_do_not_keep_a_wiped_relay_from_getting_the_log() {
    let mut moot = Moot::on(8, false);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    stop_all_but(&mut moot, &[OWNER]);
    let archive = moot.address.control.address(Place::Archive);
    let unended = Rc::new(RefCell::new(Vec::new()));
    let open = unended.clone();
    moot.tamper = Box::new(move |p| {
        let goes_on = p.relay < 3 && p.frame.is_end() && lists(p.cause, archive);
        open.borrow_mut().extend(goes_on.then(|| (p.relay, p.cause.clone())));
        Vec::from_iter((!goes_on).then_some(p.frame))
    });
    wipe(&mut moot, 7);
    for _ in 0..6 {
        moot.wait(10);
        for (relay, search) in unended.borrow().clone() {
            let content: [u8; 64] = crypto::random(&mut moot.rng);
            let junk = Envelope::new(&moot.secret_key(XAN), KIND, 1, &[archive], &content);
            moot.inject(relay, OWNER, search.answer(junk.compact().clone()));
        }
    }
    let start = moot.address.control.address(Place::Event(moot.address.community.genesis()));
    let mut held = moot.relays[7].as_ref().unwrap().events();
    assert!(held.any(|json| json.contains(&start.to_string())));
}
