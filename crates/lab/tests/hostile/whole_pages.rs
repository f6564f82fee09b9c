//! A page of history has every saved message that can be fetched, and says so if some may be missing.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Command, Event, Outcome, Setting, StaffCommand};
use folkmoot_feeds::Signature;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Draft, Edit, Field, Permissions, Rank, Value};
use folkmoot_protocol::crypto::hash;
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::keys::{Header, PieceName, Prefix, SignedHeader};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::{Envelope, KIND, Place, Tag};

use crate::attestations::attest;
use crate::flooder::*;
use crate::known_bug::known_bug;
use crate::moot::*;
use crate::traffic::*;

/// Whether any page that Yul has been given says that it may be incomplete.
pub fn is_doubted(moot: &Moot) -> bool {
    moot.members[YUL].events.iter().any(|event| match *event {
        Event::Finished {
            result: Ok(Outcome::History { lacks_key, unanswered, unknown_address, buried, .. }),
            ..
        } => lacks_key || unknown_address || buried || unanswered >= 3,
        _ => false,
    })
}

fn stop(moot: &mut Moot, members: impl IntoIterator<Item = usize>) {
    for member in members {
        moot.members[member].running = false;
        moot.sever(member);
    }
}

/// What Yul reads on a new device, and whether she is told that something may be missing.
pub fn read_afresh(moot: &mut Moot) -> (Vec<String>, bool) {
    moot.members[YUL].log.clear();
    moot.restart(YUL);
    moot.wait(5);
    moot.members[YUL].events.clear();
    read_history(moot);
    (moot.shown(YUL).into_iter().map(str::to_owned).collect(), is_doubted(moot))
}

pub fn whole(text: &str) -> (Vec<String>, bool) {
    (vec![text.into()], false)
}

/// Meg does `before`, rotates, lets Xan speak, and does `after`. The owner's demotion of her, signed before all that, then
/// arrives, and three more rotations follow.
fn talk_under_a_void_rotation(before: impl Fn(&mut Moot), after: impl Fn(&mut Moot)) -> Moot {
    let mut moot = Moot::on(8, true);
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(MEG) });
    stop(&mut moot, [OWNER, YUL]);
    before(&mut moot);
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    moot.post(XAN, "meanwhile", moot.now().unix_ms);
    moot.wait(1);
    assert_eq!(moot.shown(ANN), ["meanwhile"]);
    after(&mut moot);
    stop(&mut moot, ANN..=XAN);
    moot.forge(OWNER, demotion);
    // Ann is no steward, so she cites nothing void.
    moot.restart_with_records(ANN);
    moot.wait(10);
    (0..3).for_each(|_| _ = moot.order(ANN, StaffCommand::Rotate(Scope::Community)));
    stop(&mut moot, [ANN]);
    moot
}

fn moderate(moot: &mut Moot) {
    for second in 0..30 {
        moot.set(MEG, Field::Timeout(moot.key(XAN)), Setting::Number(second));
    }
}

#[test]
fn a_void_rotation_is_found_under_its_signers_later_events() {
    assert_eq!(read_afresh(&mut talk_under_a_void_rotation(|_| {}, moderate)), whole("meanwhile"));
}

#[test]
fn a_void_rotation_is_found_though_it_follows_many_void_events() {
    assert_eq!(read_afresh(&mut talk_under_a_void_rotation(moderate, |_| {})), whole("meanwhile"));
}

#[test]
fn a_void_rotation_is_found_under_many_later_ones() {
    let rotate = |moot: &mut Moot| {
        (0..30).for_each(|_| _ = moot.order(MEG, StaffCommand::Rotate(Scope::Community)))
    };
    assert_eq!(read_afresh(&mut talk_under_a_void_rotation(|_| {}, rotate)), whole("meanwhile"));
}

/// Ann appoints Xan, who rotates, and Meg speaks. Ann does `after`, and then her demotion arrives, which was signed before all that.
fn talk_under_an_appointees_rotation(after: impl Fn(&mut Moot)) -> (Vec<String>, bool) {
    let mut moot = Moot::on(5, true);
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(ANN) });
    stop(&mut moot, [OWNER, YUL]);
    let (to, rank, permissions) = (moot.key(XAN), Rank::MODERATOR, Permissions::MODERATOR);
    moot.order(ANN, StaffCommand::Grant { to, rank, permissions, role: None });
    moot.order(XAN, StaffCommand::Rotate(Scope::Community));
    moot.post(MEG, "meanwhile", moot.now().unix_ms);
    moot.wait(1);
    after(&mut moot);
    stop(&mut moot, ANN..=XAN);
    moot.forge(OWNER, demotion);
    moot.restart_with_records(OWNER);
    moot.wait(10);
    (0..3).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
    stop(&mut moot, [OWNER]);
    read_afresh(&mut moot)
}

#[test]
fn a_void_rotation_by_an_appointee_is_found_under_the_appointers_later_events() {
    assert_eq!(talk_under_an_appointees_rotation(|_| {}), whole("meanwhile"));
    let read = talk_under_an_appointees_rotation(|moot| {
        (0..30).for_each(|at| moot.set(ANN, Field::Timeout(moot.key(YUL)), Setting::Number(at)))
    });
    assert_eq!(read, whole("meanwhile"));
}

#[test]
fn former_staff_who_bury_their_rotations_in_junk_cost_little_and_hide_nothing() {
    let mut moot = talk_under_a_void_rotation(|_| {}, |_| {});
    let addresses = [Place::Control, Place::Rotations].map(|at| moot.address.control.address(at));
    let key = moot.secret_key(MEG);
    let flooder = Flooder { key, ..Flooder::at(&mut moot, addresses.into(), None) };
    for _ in 0..50 {
        (0..40).for_each(|_| flooder.strike(&mut moot));
        moot.wait(1);
    }
    let before = moot.members[YUL].received_bytes;
    assert_eq!(read_afresh(&mut moot), whole("meanwhile"));
    let bytes = moot.members[YUL].received_bytes - before;
    assert!(bytes < 1_500_000, "{bytes} bytes");
}

/// Meg has the relays delete all her envelopes, once the demotion that her rotation raced has arrived.
fn read_after_a_deletion(has_a_steward: bool) -> (Vec<String>, bool) {
    let mut moot = Moot::on(8, false);
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(MEG) });
    stop(&mut moot, [YUL].into_iter().chain((!has_a_steward).then_some(OWNER)));
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    moot.post(XAN, "meanwhile", moot.now().unix_ms);
    moot.wait(1);
    stop(&mut moot, ANN..=XAN);
    moot.forge(OWNER, demotion);
    moot.wait(60);
    let key = moot.key(MEG);
    moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_by(key));
    read_afresh(&mut moot)
}

#[test]
fn former_staff_cannot_hide_a_void_rotation_by_deleting_their_envelopes() {
    assert_eq!(read_after_a_deletion(true), whole("meanwhile"));
}

#[test]
fn a_void_rotation_that_no_steward_saw_is_not_hidden_by_deleting_it() {
    assert_ne!(read_after_a_deletion(false), (vec![], false));
}

/// A rotation by Meg whose keys no relay has.
pub fn made_up_rotation(moot: &Moot) -> Draft {
    let like = SignedHeader::of(moot.fold(OWNER).event(moot.epoch()).unwrap()).unwrap().header;
    let top = Some(Codec::from_bytes(&[7; size_of::<PieceName>()]).unwrap());
    let keys = Header { top, ..like }.to_bytes().into();
    moot.draft(MEG, Action::Rotate { scope: Scope::Community, keys })
}

#[test]
fn a_rotation_without_its_past_still_marks_pages_once_its_signer_is_demoted() {
    let mut moot = Moot::on(8, true);
    let draft = Draft { parents: vec![EventId([9; 32])], ..made_up_rotation(&moot) };
    moot.forge(MEG, draft.clone());
    attest(&mut moot, XAN, draft);
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    assert!(read_afresh(&mut moot).1);
}

#[test]
fn a_backdated_rotation_without_keys_casts_no_doubt_on_the_time_before_its_past() {
    let mut moot = Moot::on(8, true);
    moot.post(XAN, "long ago", moot.now().unix_ms);
    let until = Some(moot.unix_s());
    moot.wait(700);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    let draft = Draft { at: 1, ..made_up_rotation(&moot) };
    moot.forge(MEG, draft.clone());
    attest(&mut moot, XAN, draft);
    moot.wait(60);
    for (until, is_in_doubt) in [(until, false), (None, true)] {
        moot.members[YUL].events.clear();
        moot.command(YUL, Command::History { channel: moot.general(), until, count: 50 });
        moot.wait(30);
        assert_eq!((moot.shown(YUL), is_doubted(&moot)), (vec!["long ago"], is_in_doubt));
    }
}

/// Two stock relays hold a message, and a liar acknowledged it. `bury` publishes junk on those two.
fn read_from_two_relays(bury: impl FnOnce(&mut Moot, Flooder)) -> (Vec<String>, bool) {
    let mut moot = Moot::on(8, false);
    stop(&mut moot, OWNER..=YUL);
    let address = general_address(&mut moot);
    // A stock relay checks no proof, so a stranger can name the write key as well as a member can.
    let write_key = Some(moot.seal(XAN, "", 0).2.write_key);
    let flooder = Flooder { bytes: 100, ..Flooder::at(&mut moot, vec![address], write_key) };
    let others = moot.relays.split_off(2);
    moot.post(XAN, "saved", moot.now().unix_ms);
    bury(&mut moot, flooder);
    moot.relays.extend(others);
    moot.wait(200);
    read_afresh(&mut moot)
}

fn spread(moot: &mut Moot, flooder: &Flooder, count: u64) {
    let date = moot.unix_s();
    (0..count).for_each(|number| flooder.strike_as_of(moot, date + 1 + number / 50));
}

#[test]
fn a_message_on_two_stock_relays_is_read_through_a_strangers_junk() {
    let read = read_from_two_relays(|moot, flooder| spread(moot, &flooder, 3_000));
    assert_eq!(read, whole("saved"));
}

/// A stock relay takes them in good faith, so it must not be blamed for them.
#[test]
fn a_message_on_two_stock_relays_is_read_through_junk_with_false_write_proofs() {
    let read = read_from_two_relays(|moot, flooder| {
        let stolen = flooder.write_key.unwrap().write_proof(moot.key(XAN));
        for number in 0..3_000 {
            let date = moot.unix_s() + 1 + number / 50;
            let mut junk = junk(moot, flooder.addresses[0], date).compact().clone();
            (junk.author, junk.write) = (flooder.key.public().into(), Some(stolen));
            junk.signature = Some(Signature::new(flooder.key.sign(&junk.id().0)));
            let frame = format!(r#"["EVENT",{}]"#, junk.to_json().unwrap());
            (0..2).for_each(|relay| moot.publish_to(relay, &frame));
        }
    });
    assert_eq!(read, whole("saved"));
}

#[test]
fn a_page_says_so_if_two_stock_relays_have_too_much_junk_to_read_through() {
    let read = read_from_two_relays(|moot, flooder| {
        spread(moot, &Flooder { bytes: 40_000, ..flooder }, 2_000)
    });
    assert_eq!(read, (vec![], true));
}

/// More junk in one second and one bucket than a page holds. No filter of NIP-01 can split it.
fn heap(moot: &mut Moot, flooder: &Flooder, date: u64) {
    for number in 0..600 {
        let mut contents = (0..).map(|nonce| format!("{number} {nonce}").into_bytes());
        let content = contents.find(|each| hash("folkmoot/1/bucket", &[each]) == [0]).unwrap();
        let junk = Envelope::under(
            flooder.write_key.as_ref(),
            &flooder.key,
            KIND,
            date,
            &flooder.addresses,
            &content,
        );
        moot.publish(XAN, |_, _| junk);
    }
}

#[test]
fn a_second_that_two_stock_relays_cannot_list_is_read_past_and_marks_the_page() {
    let read = read_from_two_relays(|moot, flooder| heap(moot, &flooder, moot.unix_s() + 5));
    assert_eq!(read, (vec!["saved".into()], true));
}

#[test]
fn a_page_of_a_channel_whose_key_nobody_has_given_ends_and_says_so() {
    let mut moot = Moot::on(3, true);
    let channel = ChannelId([0x80; 16]);
    moot.set(ANN, Field::ChannelName(channel), Setting::Text(String::new()));
    moot.order(ANN, StaffCommand::AddToChannel { channel, members: vec![moot.key(ANN)] });
    moot.order(ANN, StaffCommand::Rotate(channel.scope()));
    stop(&mut moot, [ANN]);
    moot.order(OWNER, StaffCommand::AddToChannel { channel, members: vec![moot.key(YUL)] });
    moot.command(YUL, Command::History { channel, until: None, count: 50 });
    moot.wait(20);
    assert!(is_doubted(&moot));
}

/// Everyone else goes offline, and every relay loses this event.
fn lose(moot: &mut Moot, event: EventId) {
    stop(moot, (0..moot.members.len()).filter(|&member| member != YUL));
    for relay in 0..moot.relays.len() {
        let mut server = moot.stop_relay(relay).unwrap();
        server.delete_at(moot.address.control.address(Place::Event(event)));
        moot.relays[relay] = Some(server);
    }
}

pub fn drop_envelopes_at(moot: &mut Moot, place: Place<'_>) {
    let lost = moot.address.control.address(place).to_string();
    for relay in 0..moot.relays.len() {
        let mut server = moot.stop_relay(relay).unwrap();
        let kept = server.events().filter(|json| !json.contains(&lost));
        let kept = Vec::from_iter(kept.map(|json| format!("[\"EVENT\",{json}]")));
        server.wipe();
        moot.relays[relay] = Some(server);
        kept.iter().for_each(|frame| moot.publish_to(relay, frame));
    }
}

#[test]
fn a_page_is_marked_if_the_lost_past_of_a_rotation_admitted_an_author_or_moved_the_channels() {
    for admits in [false, true] {
        let mut moot = Moot::on(8, true);
        let invite = moot.invite();
        stop(&mut moot, [YUL]);
        let author = if admits { moot.arrive(&invite) } else { XAN };
        moot.wait(10);
        if !admits {
            moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
            moot.post(author, "lost", moot.now().unix_ms);
        }
        let lost = moot.fold(OWNER).heads().next().unwrap();
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        if admits {
            moot.post(author, "lost", moot.now().unix_ms);
        }
        lose(&mut moot, lost);
        assert_eq!(read_afresh(&mut moot), (vec![], true), "{admits}");
    }
}

#[test]
fn a_waiting_rotation_that_nobody_can_open_casts_no_doubt() {
    let mut moot = Moot::on(8, true);
    moot.post(XAN, "said", moot.now().unix_ms);
    let rotate = Action::Rotate { scope: Scope::Community, keys: [0; 16].into() };
    moot.forge(MEG, Draft { parents: vec![EventId([9; 32])], ..moot.draft(MEG, rotate) });
    assert_eq!(read_afresh(&mut moot), whole("said"));
}

/// The community's rotations do not move a private channel, but their keys are part of its own.
#[test]
fn a_private_channel_is_marked_only_if_it_has_something_under_a_void_rotation_that_stays_shut() {
    for speaks in [false, true] {
        let mut moot = Moot::on(8, true);
        let channel = ChannelId([0x80; 16]);
        moot.set(ANN, Field::ChannelName(channel), Setting::Text(String::new()));
        let members = vec![moot.key(ANN), moot.key(YUL)];
        moot.order(ANN, StaffCommand::AddToChannel { channel, members });
        moot.order(ANN, StaffCommand::Rotate(channel.scope()));
        let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(MEG) });
        stop(&mut moot, [OWNER, YUL]);
        moot.order(MEG, StaffCommand::Rotate(Scope::Community));
        let fold = moot.fold(ANN);
        let void = SignedHeader::of(fold.event(fold.epoch(Scope::Community).unwrap()).unwrap());
        let top = moot.address.control.piece_address(void.unwrap().header.top.unwrap());
        if speaks {
            moot.command(ANN, Command::Send { channel, body: Body::text("private") });
        }
        moot.wait(2);
        stop(&mut moot, ANN..=XAN);
        moot.forge(OWNER, demotion);
        let route = moot.address.control.route_address(Scope::Community, Prefix::TOP);
        let lies = withhold(&mut moot, move |p| {
            (p.cause.reads(top) || p.cause.reads(route)) && p.frame.offers_events()
        });
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::History { channel, until: None, count: 50 });
        moot.wait(30);
        lies.assert_told();
        assert!(moot.members[YUL].events.iter().any(|each| matches!(each, Event::Finished { .. })));
        assert_eq!(is_doubted(&moot), speaks);
    }
}

#[test]
fn what_was_said_under_a_rotation_is_read_though_no_relay_shows_its_past() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(8, feeds);
        stop(&mut moot, [YUL]);
        moot.set(OWNER, Field::Description, Setting::Text("lost".into()));
        let lost = moot.fold(OWNER).heads().next().unwrap();
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.post(XAN, "after", moot.now().unix_ms);
        lose(&mut moot, lost);
        assert_eq!(read_afresh(&mut moot), whole("after"));
    }
}

/// Whether Yul reads what two distant stock relays hold, so many seconds after asking for a crowded second of another channel.
fn reads_behind_a_long_request(seconds: u64) -> bool {
    let mut moot = Moot::on(8, false);
    moot.command(YUL, Command::Unfollow(moot.general()));
    stop(&mut moot, OWNER..=XAN);
    moot.wait(1);
    let mut other = moot.general();
    other.0[5] ^= 1;
    let destination = moot.seal(XAN, "", 0).2;
    let addresses = vec![Tag::channel(&destination.address_secret, other)];
    let flooder = Flooder::at(&mut moot, addresses, Some(destination.write_key));
    let others = moot.relays.split_off(2);
    moot.post(XAN, "far away", moot.now().unix_ms);
    (0..4_000).for_each(|_| Flooder { bytes: 20, ..flooder.clone() }.strike(&mut moot));
    moot.relays.extend(others);
    moot.relay_lag = [0, 1].map(|relay| (relay, Duration::from_millis(400))).into();
    moot.wake(YUL);
    moot.wait(10);
    moot.command(YUL, Command::History { channel: other, until: None, count: 50 });
    moot.wait(seconds);
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
    moot.wait(60);
    moot.shown(YUL) == ["far away"]
}

#[test]
fn a_page_waits_for_its_turn_behind_one_long_request_of_another_page() {
    assert_eq!([0, 6].map(reads_behind_a_long_request), [true; 2]);
}

/// It looks just like a real one that raced the demotion and whose keys have not come, but nobody has attested to it.
#[test]
fn a_rotation_that_former_staff_make_up_leaves_history_whole() {
    let mut moot = Moot::on(8, true);
    moot.post(XAN, "said", moot.now().unix_ms);
    let made_up = made_up_rotation(&moot);
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(3_600);
    assert_eq!(read_afresh(&mut moot), whole("said"));
    moot.forge(MEG, made_up);
    let (shown, is_in_doubt) = read_afresh(&mut moot);
    assert_eq!(shown, ["said"]);
    assert!(!is_in_doubt);
}

#[test]
fn a_rotation_that_former_staff_make_up_does_not_hold_up_a_move() {
    let mut moot = Moot::on(3, true);
    moot.post(XAN, "said", moot.now().unix_ms);
    let made_up = made_up_rotation(&moot);
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.forge(MEG, made_up);
    let owed = crate::moves::Move::new(&mut moot).begin().retire();
    assert!(owed.iter().all(|owed| owed.lacks_keys), "all else has been copied");
    assert_eq!(owed, []);
}

/// Two honest relays and a liar saved a message. The two usually answer at once, but take so long over this page.
fn reads_from_relays_that_take(seconds: u64) -> bool {
    let mut moot = Moot::on(8, true);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.wait(1);
    let others = moot.relays.split_off(2);
    moot.post(XAN, "slow", moot.now().unix_ms);
    moot.relays.extend(others);
    moot.relay_lag = [0, 1].map(|relay| (relay, Duration::from_secs(seconds))).into();
    read_history(&mut moot);
    moot.shown(YUL) == ["slow"] || is_doubted(&moot)
}

#[test]
fn a_page_has_what_two_slow_relays_hold_or_says_that_it_may_not() {
    assert_eq!([0, 2, 3].map(reads_from_relays_that_take), [true; 3]);
}

#[test]
fn relays_that_answer_no_page_delay_only_the_first_and_are_waited_for_once_they_do() {
    let mut moot = Moot::on(8, true);
    moot.command(YUL, Command::Unfollow(moot.general()));
    let others = moot.relays.split_off(2);
    moot.post(XAN, "slow", moot.now().unix_ms);
    moot.relays.extend(others);
    stop(&mut moot, OWNER..=XAN);
    let seconds_to_read = |moot: &mut Moot| {
        let began = moot.now().elapsed;
        read_history(moot);
        (moot.now().elapsed - began).as_secs()
    };
    let lies = withhold(&mut moot, |p| p.relay < 2 && is_of_history(p.cause));
    assert!(seconds_to_read(&mut moot) <= 8);
    assert!(seconds_to_read(&mut moot) <= 1);
    lies.assert_told();
    assert!(!is_doubted(&moot));

    moot.tamper = Box::new(|p| vec![p.frame]);
    moot.wait(30);
    read_history(&mut moot);
    moot.relay_lag = [0, 1].map(|relay| (relay, Duration::from_secs(3))).into();
    assert!(seconds_to_read(&mut moot) >= 3);
}

/// The app gives a page 12 s. A page has several steps, and a relay may be almost too late for each.
#[test]
fn late_relays_do_not_make_a_page_outlast_the_apps_patience() {
    for lag in [2, 4, 5, 6, 7] {
        let mut moot = Moot::on(8, true);
        moot.command(YUL, Command::Unfollow(moot.general()));
        for number in 0..120 {
            moot.post(XAN, &number.to_string(), moot.now().unix_ms);
            (0..10).for_each(|_| moot.tick());
        }
        moot.relay_lag = [0, 1].map(|relay| (relay, Duration::from_secs(lag))).into();
        moot.wait(120);
        moot.members[YUL].events.clear();
        moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
        moot.wait(10);
        let mut events = moot.members[YUL].events.iter();
        assert!(events.any(|event| matches!(event, Event::Finished { .. })), "{lag} s");
        assert!(moot.shown(YUL).len() >= 50 && !is_doubted(&moot), "{lag} s");
    }
}

/// It looks like a slow, honest relay on which a stranger's junk lies above the only copy of a message.
#[test]
fn one_liar_that_drips_junk_does_not_make_a_page_outlast_the_apps_patience() {
    let mut moot = Moot::on(8, false);
    let address = general_address(&mut moot);
    let lies = withhold(&mut moot, move |p| {
        (p.member, p.relay) == (YUL, 0) && lists(p.cause, address) && p.frame.is_end()
    });
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
    for _ in 0..2 {
        moot.wait(5);
        let page = moot.requests(0, YUL).filter(|asked| lists(asked, address)).last().cloned();
        let date = moot.unix_s() - 100;
        let junk = junk(&mut moot, address, date).compact().clone();
        moot.inject(0, YUL, page.unwrap().answer(junk));
    }
    moot.wait(2);
    lies.assert_told();
    let mut events = moot.members[YUL].events.iter();
    known_bug("liar-drips-a-page", events.any(|event| matches!(event, Event::Finished { .. })));
}

/// After a start the relays are also asked for former staff's rotations, and a late relay delays that too.
#[test]
fn waits_for_one_late_relay_do_not_add_up_after_a_start() {
    for lag in [3, 5, 7] {
        let mut moot = Moot::on(8, true);
        for number in 0..120 {
            moot.post(XAN, &number.to_string(), moot.now().unix_ms);
            (0..10).for_each(|_| moot.tick());
        }
        moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
        moot.relay_lag = [(0, Duration::from_secs(lag))].into();
        moot.restart(YUL);
        while !moot.members[YUL].client.status().caught_up {
            moot.tick();
        }
        moot.members[YUL].events.clear();
        moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
        moot.wait(11);
        let mut events = moot.members[YUL].events.iter();
        assert!(events.any(|event| matches!(event, Event::Finished { .. })), "{lag} s");
        assert!(moot.shown(YUL).len() >= 50 && !is_doubted(&moot), "{lag} s");
    }
}

/// As in seed 6091 of the check under load.
#[test]
fn a_page_waits_for_a_relay_that_was_late_before_if_two_others_are_out() {
    for ticks_into_the_page in [0, 60] {
        let mut moot = Moot::on(8, true);
        moot.command(YUL, Command::Unfollow(moot.general()));
        for number in 0..120 {
            moot.post(XAN, &number.to_string(), moot.now().unix_ms);
            (0..10).for_each(|_| moot.tick());
        }
        let ask = Command::History { channel: moot.general(), until: None, count: 50 };
        moot.relay_lag = [(0, Duration::from_secs(9))].into();
        moot.command(YUL, ask.clone());
        moot.wait(20);
        let lag = |relay| Duration::from_millis(if relay == 0 { 3_000 } else { 500 });
        moot.relay_lag = (0..3).map(|relay| (relay, lag(relay))).collect();
        moot.members[YUL].events.clear();
        moot.command(YUL, ask);
        (0..ticks_into_the_page).for_each(|_| moot.tick());
        (1..3).for_each(|relay| _ = moot.stop_relay(relay));
        moot.wait(11);
        let mut events = moot.members[YUL].events.iter();
        assert!(events.any(|event| matches!(event, Event::Finished { .. })));
        assert!(!is_doubted(&moot), "{ticks_into_the_page}");
    }
}

/// What one liar that drips junk looks like, when it is true.
#[test]
fn a_page_waits_for_the_only_honest_holder_while_it_slowly_sends_a_strangers_junk() {
    assert_eq!(read_from_a_slow_holder_under(2), whole("saved"));
}

#[test]
fn a_page_says_so_if_it_stops_waiting_for_a_relay_that_is_still_sending() {
    assert_eq!(read_from_a_slow_holder_under(10), (vec![], true));
}

fn read_from_a_slow_holder_under(junk: u64) -> (Vec<String>, bool) {
    let mut moot = Moot::on(8, false);
    stop(&mut moot, OWNER..=XAN);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.wait(1);
    let (address, others) = (general_address(&mut moot), moot.relays.split_off(1));
    moot.post(XAN, "saved", moot.now().unix_ms);
    let flooder = Flooder::at(&mut moot, vec![address], None);
    (1..=junk).for_each(|later| {
        let date = moot.unix_s() + later;
        flooder.strike_as_of(&mut moot, date)
    });
    moot.relays.extend(others);
    let on_the_way = Rc::new(RefCell::new(VecDeque::new()));
    let delayed = on_the_way.clone();
    moot.tamper = Box::new(move |p| {
        if (p.member, p.relay) != (YUL, 0) || !lists(p.cause, address) {
            return vec![p.frame];
        }
        delayed.borrow_mut().push_back(p.frame);
        Vec::new()
    });
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
    for _ in 0..8 {
        moot.wait(5);
        let next = on_the_way.borrow_mut().pop_front();
        next.into_iter().for_each(|frame| moot.inject(0, YUL, frame));
    }
    (moot.shown(YUL).into_iter().map(str::to_owned).collect(), is_doubted(&moot))
}

#[test]
fn a_page_is_whole_though_the_reader_follows_a_new_list_of_relays_meanwhile() {
    for (feeds, ticks) in
        BOTH_KINDS.into_iter().flat_map(|feeds| [0, 10, 20, 30, 40].map(|ticks| (feeds, ticks)))
    {
        let mut moot = Moot::on(4, feeds);
        moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
        moot.post(XAN, "said", moot.now().unix_ms);
        stop(&mut moot, OWNER..=XAN);
        let list = Value::Plain(moot.address.relays[..3].join("\n"));
        let edit = Action::Edit { edits: vec![Edit { field: Field::Relays, value: list }] };
        let edit = Draft { under: None, ..moot.draft(OWNER, edit) };
        moot.members[YUL].lag = Duration::from_millis(100);
        moot.restart_with_records(YUL);
        moot.members[YUL].events.clear();
        moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
        (0..ticks).for_each(|_| moot.tick());
        moot.forge(OWNER, edit);
        moot.wait(12);
        assert_eq!(moot.members[YUL].client.status().relays.len(), 3);
        assert_eq!((moot.shown(YUL), is_doubted(&moot)), (vec!["said"], false), "{ticks}");
    }
}

/// How many seconds six pages take beside a late relay. While they say that they wait only for it, the app waits for up to 19 s.
fn pages_at_a_late_relay(pages: usize, feeds: bool) -> u64 {
    let mut moot = Moot::on(8, feeds);
    moot.command(YUL, Command::Unfollow(moot.general()));
    for number in 0..120 {
        moot.post(XAN, &number.to_string(), moot.now().unix_ms);
        (0..10).for_each(|_| moot.tick());
    }
    moot.relay_lag = [(0, Duration::from_secs(4))].into();
    moot.members[YUL].events.clear();
    for until in 0..pages as u64 {
        let until = Some(moot.unix_s() - until);
        moot.command(YUL, Command::History { channel: moot.general(), until, count: 50 });
    }
    let is_finished = |event: &&Event| matches!(event, Event::Finished { .. });
    let mut seconds = 0;
    while moot.members[YUL].events.iter().filter(is_finished).count() < pages {
        // On stock relays a page also waits for traces.
        assert!(
            seconds == 0 || !feeds || moot.members[YUL].client.status().page_awaits_late_relays
        );
        moot.wait(1);
        seconds += 1;
    }
    assert!(!is_doubted(&moot));
    seconds
}

/// As in seeds 6073 and 7057 of the check under load.
#[test]
fn pages_that_take_turns_at_a_late_relay_say_that_they_wait_only_for_it() {
    let seconds = pages_at_a_late_relay(6, true);
    assert!(seconds < 19, "{seconds} s");
}

#[test]
fn pages_that_take_turns_at_a_late_stock_relay_end_in_time() {
    let seconds = pages_at_a_late_relay(6, false);
    assert!(seconds < 19, "{seconds} s");
}

#[test]
fn so_do_three_times_as_many() {
    known_bug("late-pages-after-lies", pages_at_a_late_relay(18, false) < 19);
}

/// As in seeds 7041 and 7045.
#[test]
fn a_former_moderators_small_junk_does_not_keep_a_page_waiting_for_distant_relays() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(8, feeds);
        moot.post(XAN, "said", moot.now().unix_ms);
        moot.ban(OWNER, moot.key(MEG));
        let addresses = vec![moot.address.control.address(Place::Rotations)];
        let flooder = Flooder { key: moot.secret_key(MEG), write_key: None, addresses, bytes: 50 };
        for _ in 0..24 {
            (0..10).for_each(|_| flooder.strike(&mut moot));
            moot.wait(1);
        }
        moot.relay_lag = [0, 1].map(|relay| (relay, Duration::from_millis(400))).into();
        moot.restart_with_records(YUL);
        moot.members[YUL].events.clear();
        let began = moot.now().elapsed;
        read_history(&mut moot);
        let took = moot.now().elapsed - began;
        assert_eq!((moot.shown(YUL), is_doubted(&moot)), (vec!["said"], false));
        assert!(took < Duration::from_secs(4), "{took:?}");
    }
}

#[test]
fn a_page_is_not_whole_without_a_post_whose_author_was_admitted_in_an_event_that_is_late() {
    let mut moot = Moot::on(3, true);
    let (invite, primary) = (moot.invite(), primary(&moot));
    moot.command(YUL, Command::Unfollow(moot.general()));
    withhold(&mut moot, move |p| (p.member, p.relay) == (YUL, primary) && p.live);
    let newcomer = moot.arrive(&invite);
    while moot.members[newcomer].client.view().keyring().secret(moot.epoch()).is_none() {
        moot.tick();
    }
    moot.post(newcomer, "hello", moot.now().unix_ms);
    assert!(!moot.fold(YUL).is_member(Scope::Community, moot.key(newcomer)));
    crate::flooder::read_history(&mut moot);
    assert_eq!(moot.shown(YUL), ["hello"]);
}
