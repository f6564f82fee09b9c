//! Nobody else can copy a direct conversation, so its members put it back after a change of relays or a wipe.

use folkmoot_client::{Cause, Command, ConversationState, Event, Gaps};
use folkmoot_protocol::direct::{Choice, Pair, Stance, Voucher};
use folkmoot_protocol::wire::Received;

use crate::direct::{decide, dm, got, history, state};
use crate::known_bug::known_bug;
use crate::moot::*;
use crate::moves::{Move, NEW, OLD, stop};

fn copies_on(moot: &Moot, relay: usize) -> usize {
    let pair = Pair::new(&moot.secret_key(XAN), moot.key(YUL), moot.address.community).unwrap();
    let address = pair.address().to_string();
    moot.relays[relay].as_ref().unwrap().events().filter(|json| json.contains(&address)).count()
}

fn talked(relays: usize, feeds: bool) -> Moot {
    let mut moot = Moot::on(relays, feeds);
    dm(&mut moot, XAN, YUL, "1");
    dm(&mut moot, YUL, XAN, "2");
    dm(&mut moot, XAN, YUL, "3");
    decide(&mut moot, YUL, MEG, Stance::Blocked);
    moot.wait(40);
    moot
}

#[test]
fn one_end_brings_both_halves_and_its_blocks_over_though_both_slept_through_the_move() {
    for feeds in [true, false] {
        let mut moot = talked(OLD.end, feeds);
        stop(&mut moot, [XAN, YUL]);
        Move::new(&mut moot).in_full();
        moot.restart_with_records(YUL);
        moot.members[YUL].client.audit_sleeping_parts();
        moot.wait(20);
        stop(&mut moot, [YUL]);
        let laptop = moot.second_device(YUL);
        moot.wait(15);
        assert_eq!(state(&moot, laptop, MEG), Some(ConversationState::Blocked));
        assert_eq!(state(&moot, laptop, XAN), Some(ConversationState::Open));
        assert_eq!(history(&mut moot, laptop, XAN), ["1", "2", "3"]);
    }
}

#[test]
fn a_request_from_before_a_move_reaches_someone_who_has_long_since_read_the_new_relays() {
    let mut moot = Moot::on(OLD.end, true);
    stop(&mut moot, [YUL]);
    dm(&mut moot, XAN, YUL, "hello");
    stop(&mut moot, [XAN]);
    Move::new(&mut moot).in_full();
    moot.wait(600);
    for _ in 0..2 {
        moot.restart_with_records(YUL);
        moot.wait(20);
    }
    assert!(got(&moot, YUL).is_empty());
    moot.restart_with_records(XAN);
    moot.wait(20);
    assert_eq!(got(&moot, YUL), ["hello"]);
}

#[test]
fn nothing_is_lost_of_a_conversation_that_goes_on_all_through_a_move() {
    let (mut moot, mut sent) = (talked(OLD.end, true), 3);
    let channel = crate::direct::conversation(&mut moot, XAN, YUL);
    let (mut moving, mut ticks) = (Move::new(&mut moot), 0);
    moving.meanwhile = Box::new(|moot| {
        ticks += 1;
        if ticks % 5 == 0 {
            sent += 1;
            let body = folkmoot_protocol::message::Body::text(sent.to_string());
            moot.command([XAN, YUL][sent % 2], Command::Send { channel, body });
        }
    });
    moving.in_full();
    moot.wait(60);
    assert!(sent > 5);
    assert_eq!([got(&moot, XAN).len(), got(&moot, YUL).len()], [sent; 2]);
    let laptop = moot.second_device(YUL);
    moot.wait(10);
    assert_eq!(history(&mut moot, laptop, XAN).len(), sent);
}

#[test]
fn a_relay_that_was_wiped_and_refilled_meanwhile_is_given_the_conversation_again() {
    for feeds in [true, false] {
        let mut moot = talked(3, feeds);
        stop(&mut moot, [XAN, YUL]);
        moot.relays[1].as_mut().unwrap().wipe();
        moot.wait(200);
        assert_eq!(copies_on(&moot, 1), 0);
        moot.restart_with_records(YUL);
        moot.wait(20);
        assert_eq!(copies_on(&moot, 1), 3);
    }
}

#[test]
fn a_relay_that_keeps_nothing_and_restarts_without_end_is_seldom_given_it() {
    let mut moot = talked(8, true);
    stop(&mut moot, [OWNER, ANN, MEG, XAN]);
    let mut given = 0;
    for _ in 0..60 {
        moot.relays[0].as_mut().unwrap().wipe();
        moot.wait(20);
        given += usize::from(copies_on(&moot, 0) > 0);
    }
    assert!((1..=10).contains(&given), "{given}");
}

/// Whether the device has been told that the conversation may lack what was not carried, and if so whether that is awaited.
fn uncarried(moot: &Moot, device: usize) -> Option<bool> {
    let mut gaps = Gaps::default();
    for event in &moot.members[device].events {
        if let Event::GapsChanged { change, .. } = event {
            gaps.apply(change);
        }
    }
    let uncarried = gaps.iter().filter(|gap| matches!(gap.cause, Cause::Uncarried { .. }));
    uncarried.map(|gap| gap.is_firm()).max()
}

fn visit(moot: &mut Moot, device: usize) {
    moot.restart_with_records(device);
    moot.members[device].client.audit_sleeping_parts();
    moot.wait(20);
    stop(moot, [device]);
}

fn new_device(moot: &mut Moot, member: usize) -> usize {
    let device = moot.second_device(member);
    moot.members[device].client.audit_sleeping_parts();
    moot.wait(15);
    device
}

#[test]
fn a_page_is_incomplete_until_both_ends_have_carried_it_and_then_fills_itself() {
    for feeds in [true, false] {
        let mut moot = talked(OLD.end, feeds);
        stop(&mut moot, [XAN]);
        dm(&mut moot, YUL, XAN, "4");
        stop(&mut moot, [YUL]);
        Move::new(&mut moot).in_full();
        let laptop = new_device(&mut moot, YUL);
        assert!(history(&mut moot, laptop, XAN).is_empty());
        assert_eq!(uncarried(&moot, laptop), Some(true));

        // The laptop cannot vouch for what Yul wrote before it was there.
        decide(&mut moot, laptop, XAN, Stance::Open);
        visit(&mut moot, XAN);
        assert_eq!(history(&mut moot, laptop, XAN), ["1", "2", "3"]);
        assert_eq!(uncarried(&moot, laptop), Some(true));

        visit(&mut moot, YUL);
        moot.wait(120);
        assert_eq!(got(&moot, laptop), ["1", "2", "3", "4"]);
        assert_eq!(uncarried(&moot, laptop), Some(false));
    }
}

#[test]
fn nobody_vouches_for_a_conversation_that_most_relays_have_refused() {
    let mut moot = talked(OLD.end, true);
    stop(&mut moot, [YUL]);
    dm(&mut moot, XAN, YUL, "4");
    stop(&mut moot, [XAN]);
    Move::new(&mut moot).in_full();
    visit(&mut moot, YUL);
    moot.refusing = NEW.skip(1).map(|relay| (relay, "invalid: created_at too early")).collect();
    visit(&mut moot, XAN);
    let laptop = new_device(&mut moot, YUL);
    history(&mut moot, laptop, XAN);
    assert_eq!(uncarried(&moot, laptop), Some(true));
}

#[test]
fn a_conversation_with_someone_who_joined_after_the_move_lacks_nothing() {
    let mut moot = Moot::on(OLD.end, true);
    Move::new(&mut moot).in_full();
    let invite = moot.invite();
    let newcomer = moot.arrive(&invite);
    moot.wait(15);
    dm(&mut moot, newcomer, YUL, "hello");
    assert_eq!(history(&mut moot, YUL, newcomer), ["hello"]);
    assert_eq!(uncarried(&moot, YUL), None);
}

fn lacks_choices(moot: &Moot, device: usize) -> bool {
    moot.members[device].client.view().may_lack_conversations()
}

#[test]
fn block_is_left_behind_by_a_move() {
    let mut moot = talked(OLD.end, true);
    stop(&mut moot, [YUL]);
    Move::new(&mut moot).in_full();
    // Ann has never decided anything, and was online.
    let [laptop, anns] = [YUL, ANN].map(|member| new_device(&mut moot, member));
    assert!(lacks_choices(&moot, laptop) && !lacks_choices(&moot, anns));
    visit(&mut moot, YUL);
    assert!(!lacks_choices(&moot, laptop));
    assert_eq!(state(&moot, laptop, MEG), Some(ConversationState::Blocked));
}

#[test]
fn a_wiped_relay_is_given_the_note_of_someone_who_has_made_no_choice() {
    let mut moot = talked(OLD.end, true);
    Move::new(&mut moot).in_full();
    moot.wait(60);
    let address = Choice::address(&moot.secret_key(ANN)).to_string();
    let has_note = |moot: &Moot| {
        moot.relays[NEW.start].as_ref().unwrap().events().any(|json| json.contains(&address))
    };
    assert!(has_note(&moot));
    moot.relays[NEW.start].as_mut().unwrap().wipe();
    moot.wait(60);
    assert!(has_note(&moot));
}

#[test]
fn new_message_after_a_move_is_never_listed() {
    let mut moot = talked(OLD.end, true);
    stop(&mut moot, [XAN]);
    Move::new(&mut moot).in_full();
    moot.wait(60);
    let phone = new_device(&mut moot, XAN);
    dm(&mut moot, YUL, XAN, "4");
    // The phone cannot know whether Xan has blocked Yul.
    assert_eq!(held_requests(&moot, phone), 1);
    moot.command(phone, Command::TakeRequests(true));
    moot.wait(3);
    assert!(got(&moot, phone).contains(&"4"));
}

fn held_requests(moot: &Moot, device: usize) -> usize {
    moot.members[device].client.view().held_requests()
}

#[test]
fn requests_wait_for_the_blocks_that_a_move_left_behind_unless_their_senders_came_later() {
    let mut moot = talked(OLD.end, true);
    stop(&mut moot, [YUL]);
    Move::new(&mut moot).in_full();
    moot.wait(600);
    let (laptop, invite) = (new_device(&mut moot, YUL), moot.invite());
    let newcomer = moot.arrive(&invite);
    moot.wait(15);
    for (sender, text) in [(MEG, "abuse"), (ANN, "a question"), (newcomer, "hello")] {
        dm(&mut moot, sender, YUL, text);
    }
    moot.restart_with_records(laptop);
    moot.wait(20);
    let states = |moot: &Moot| [MEG, ANN, newcomer].map(|peer| state(moot, laptop, peer).unwrap());
    use ConversationState::{Blocked, Closed, Request};
    // The third is Xan's, who has put his earlier conversation back.
    assert_eq!((states(&moot), held_requests(&moot, laptop)), ([Closed, Closed, Request], 3));
    assert!(!moot.members[laptop].client.view().withholds_requests());

    visit(&mut moot, YUL);
    assert_eq!((states(&moot), held_requests(&moot, laptop)), ([Blocked, Request, Request], 0));
    assert!(got(&moot, laptop).contains(&"a question") && !got(&moot, laptop).contains(&"abuse"));
}

#[test]
fn wiped_conversation_passes_for_whole() {
    for stays_online in [false, true] {
        let mut moot = talked(3, true);
        stop(&mut moot, [XAN].into_iter().chain((!stays_online).then_some(YUL)));
        for relay in 0..3 {
            moot.relays[relay].as_mut().unwrap().wipe();
            moot.wait(200);
        }
        moot.restart_with_records(YUL);
        moot.wait(20);
        history(&mut moot, YUL, XAN);
        assert_eq!(uncarried(&moot, YUL), (!stays_online).then_some(true));
        visit(&mut moot, XAN);
        assert_eq!(history(&mut moot, YUL, XAN), ["1", "2", "3"]);
        assert_eq!(uncarried(&moot, YUL), (!stays_online).then_some(false));
    }
}

#[test]
fn a_wipe_of_stock_relays_leaves_a_conversation_incomplete() {
    let mut moot = talked(3, false);
    stop(&mut moot, [XAN, YUL]);
    crate::witnesses::wipe(&mut moot, 0..3);
    moot.wait(200);
    let laptop = new_device(&mut moot, YUL);
    assert!(history(&mut moot, laptop, XAN).is_empty());
    assert_eq!(uncarried(&moot, laptop), Some(true));
}

#[test]
fn a_relay_that_was_wiped_answers_for_a_conversation_only_once_a_device_has_refilled_it() {
    for stays_online in [false, true] {
        let mut moot = talked(3, true);
        stop(&mut moot, [XAN].into_iter().chain((!stays_online).then_some(YUL)));
        crate::witnesses::wipe(&mut moot, [1]);
        moot.wait(200);
        moot.stop_relay(0);
        moot.restart_with_records(YUL);
        moot.wait(20);
        history(&mut moot, YUL, XAN);
        let gaps = crate::filled_gaps::stored_causes(&moot, YUL);
        let is_firm = gaps.iter().any(|it| matches!(it, Cause::Unread { could_save: true, .. }));
        assert_eq!(is_firm, !stays_online);
    }
}

#[test]
fn a_removed_member_can_open_no_voucher() {
    let mut moot = talked(OLD.end, true);
    moot.ban(OWNER, moot.key(XAN));
    Move::new(&mut moot).in_full();
    moot.wait(60);
    let pair = Pair::new(&moot.secret_key(XAN), moot.key(YUL), moot.address.community).unwrap();
    let events = moot.relays[NEW.start].as_ref().unwrap().events();
    let events = events.map(|json| Received::parse(json).unwrap());
    let vouchers = Vec::from_iter(events.filter(|it| it.addresses == [Voucher::address(&pair)]));
    assert!(!vouchers.is_empty());
    assert!(vouchers.iter().all(|it| Voucher::open(&it.content, &pair).is_err()));
}

#[test]
fn ended_conversation_is_incomplete_for_good() {
    let mut moot = talked(OLD.end, true);
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(60);
    Move::new(&mut moot).in_full();
    moot.wait(60);
    history(&mut moot, YUL, XAN);
    assert_eq!((uncarried(&moot, YUL), copies_on(&moot, NEW.start)), (Some(false), 3));
}

#[test]
fn added_relays_lack_blocks_and_requests() {
    let mut moot = talked(OLD.end, true);
    stop(&mut moot, [XAN, YUL]);
    Move::new(&mut moot).list(OLD.start..NEW.end, 0..0);
    moot.wait(300);
    let first = crate::witnesses::stop(&mut moot, [0, 1]);
    // Ann has been online since the relays were added.
    let [laptop, anns] = [YUL, ANN].map(|member| new_device(&mut moot, member));
    assert!(lacks_choices(&moot, laptop) && !lacks_choices(&moot, anns));
    visit(&mut moot, XAN);
    assert!(!lacks_choices(&moot, XAN), "grown-upgrade");
    crate::witnesses::start(&mut moot, first);
    moot.wait(60);
    assert!(!lacks_choices(&moot, laptop));
    assert_eq!(state(&moot, laptop, MEG), Some(ConversationState::Blocked));
}

#[test]
fn a_move_carries_the_blocks_and_conversations_of_members_who_are_away() {
    let mut moot = talked(OLD.end, true);
    stop(&mut moot, [XAN, YUL]);
    Move::new(&mut moot).in_full();
    let laptop = new_device(&mut moot, YUL);
    dm(&mut moot, MEG, YUL, "abuse");
    assert!(lacks_choices(&moot, laptop) && got(&moot, laptop).is_empty());
    assert_eq!(state(&moot, laptop, MEG), Some(ConversationState::Closed));
    visit(&mut moot, YUL);
    assert_eq!(history(&mut moot, laptop, XAN), ["1", "2", "3"]);
    known_bug("dm-left-behind-by-a-move", uncarried(&moot, laptop) != Some(true));
}

#[test]
fn a_request_that_was_begun_after_a_wipe_is_whole_before_it_is_answered() {
    let is_whole = |wiped: usize| {
        let mut moot = Moot::on(8, true);
        stop(&mut moot, [XAN, YUL]);
        moot.wait(60);
        moot.post(ANN, "dates the stores", moot.now().unix_ms);
        crate::witnesses::wipe(&mut moot, 0..wiped);
        moot.wait(120);
        [XAN, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
        moot.wait(30);
        dm(&mut moot, XAN, YUL, "hello");
        moot.wait(60);
        assert_eq!(history(&mut moot, XAN, YUL), ["hello"]);
        uncarried(&moot, XAN) != Some(true)
    };
    assert!(is_whole(2));
    assert!(is_whole(3));
}
