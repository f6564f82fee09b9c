//! What a member asks for is done, though her device is behind, offline or soon closed, unless she has decided otherwise since.

use folkmoot_client::{Command, ConversationState, Event, Membership, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Admission, Field};
use folkmoot_protocol::direct::Stance;
use folkmoot_protocol::ids::{RoleId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::request::Ask;

use crate::direct::{decide, dm, state};
use crate::member_roles::{audited, channel, give, role, take, view};
use crate::moot::*;
use crate::moves::stop;
use crate::traffic::BOTH_KINDS;

/// Xan's laptop, which is `XAN`, is offline. Gives an open role, and his phone.
fn offline(feeds: bool) -> (Moot, RoleId, usize) {
    let mut moot = audited(3, feeds);
    let (blue, phone) = (role(&mut moot, "Blue", true), moot.second_device(XAN));
    moot.wait(10);
    moot.part(XAN, 0..3);
    (moot, blue, phone)
}

/// Plays on each kind of relay, with a laptop that `restarts` as it comes back and with one that does not.
fn each_way(story: impl Fn(Moot, RoleId, usize, bool)) {
    for feeds in BOTH_KINDS {
        for restarts in [true, false] {
            let (moot, blue, phone) = offline(feeds);
            story(moot, blue, phone, restarts);
        }
    }
}

fn come_back(moot: &mut Moot, restarts: bool) {
    moot.part(XAN, []);
    if restarts {
        moot.restart_with_records(XAN);
        moot.members[XAN].client.audit_sleeping_parts();
    }
    moot.wait(90);
}

/// The device holds its work, since it cannot tell which decision was the later. The member says that this one stands.
fn insist(moot: &mut Moot, device: usize) {
    let queue = moot.members[device].client.queue();
    assert!(!queue.is_empty() && queue.iter().all(|item| item.held.is_some()), "{queue:?}");
    queue.iter().for_each(|item| moot.command(device, Command::ResumeWork(item.id)));
    moot.wait(30);
}

fn ask(moot: &mut Moot, device: usize, command: Command) {
    moot.command(device, command);
    moot.wait(15);
}

fn pick(moot: &mut Moot, device: usize, role: RoleId, on: bool) {
    ask(moot, device, Command::PickRole { role, on });
}

fn rejoin(moot: &mut Moot, device: usize) {
    assert!(!is_in(moot));
    let invite = moot.invite();
    ask(moot, device, Command::Join(Box::new(invite)));
    assert!(is_in(moot));
}

fn is_in(moot: &Moot) -> bool {
    moot.fold(OWNER).is_member(Scope::Community, moot.key(XAN))
}

/// Whether he has the role. No request may be left waiting.
fn ends_with(moot: &Moot, role: RoleId) -> bool {
    assert_eq!(moot.members[XAN].client.status().picks, []);
    view(moot, OWNER).holds(moot.key(XAN), role)
}

#[test]
fn offline_leave_vanishes() {
    each_way(|mut moot, _, phone, restarts| {
        ask(&mut moot, phone, Command::Leave);
        rejoin(&mut moot, phone);
        ask(&mut moot, XAN, Command::Leave);
        come_back(&mut moot, restarts);
        insist(&mut moot, XAN);
        assert_eq!(moot.members[XAN].client.status().membership, Membership::Left);
    });
}

#[test]
fn an_offline_leave_gives_way_to_a_later_join() {
    each_way(|mut moot, _, phone, restarts| {
        ask(&mut moot, phone, Command::Leave);
        ask(&mut moot, XAN, Command::Leave);
        rejoin(&mut moot, phone);
        come_back(&mut moot, restarts);
        assert!(is_in(&moot));
    });
    each_way(|mut moot, _, phone, restarts| {
        ask(&mut moot, phone, Command::Leave);
        rejoin(&mut moot, phone);
        ask(&mut moot, XAN, Command::Leave);
        let invite = moot.invite();
        ask(&mut moot, phone, Command::Join(Box::new(invite)));
        come_back(&mut moot, restarts);
        assert_eq!(moot.members[XAN].client.status().membership, Membership::Member);
    });
}

#[test]
fn a_request_that_a_fast_clock_dated_is_answered_once() {
    for leaves in [true, false] {
        let (mut moot, blue, phone) = offline(true);
        stop(&mut moot, [OWNER]);
        moot.members[XAN].fast_ms = 200_000;
        moot.restart_with_records(XAN);
        let pick = Command::PickRole { role: blue, on: true };
        ask(&mut moot, XAN, if leaves { Command::Leave } else { pick });
        come_back(&mut moot, true);
        stop(&mut moot, [XAN]);
        moot.restart_with_records(OWNER);
        moot.wait(20);
        match leaves {
            true => rejoin(&mut moot, phone),
            false => take(&mut moot, ANN, blue, XAN),
        }
        moot.wait(200);
        moot.members[XAN].fast_ms = 0;
        come_back(&mut moot, true);
        assert!(is_in(&moot) && !ends_with(&moot, blue));
    }
}

#[test]
fn offline_pick_vanishes() {
    each_way(|mut moot, blue, phone, restarts| {
        pick(&mut moot, phone, blue, true);
        pick(&mut moot, phone, blue, false);
        pick(&mut moot, XAN, blue, true);
        come_back(&mut moot, restarts);
        insist(&mut moot, XAN);
        assert!(ends_with(&moot, blue));

        moot.part(XAN, 0..3);
        pick(&mut moot, phone, blue, false);
        pick(&mut moot, phone, blue, true);
        pick(&mut moot, XAN, blue, false);
        come_back(&mut moot, restarts);
        insist(&mut moot, XAN);
        assert!(!ends_with(&moot, blue));
    });
}

#[test]
fn an_offline_pick_or_drop_gives_way_to_a_later_decision() {
    each_way(|mut moot, blue, phone, restarts| {
        pick(&mut moot, XAN, blue, true);
        give(&mut moot, ANN, blue, &[XAN]);
        take(&mut moot, ANN, blue, XAN);
        come_back(&mut moot, restarts);
        assert!(!ends_with(&moot, blue));

        moot.part(XAN, 0..3);
        pick(&mut moot, XAN, blue, false);
        pick(&mut moot, phone, blue, true);
        come_back(&mut moot, restarts);
        assert!(ends_with(&moot, blue));
    });
}

#[test]
fn offline_post_of_a_returner_is_given_up() {
    let (mut moot, _, phone) = offline(true);
    let channel = moot.general();
    ask(&mut moot, XAN, Command::Send { channel, body: Body::text("before") });
    ask(&mut moot, phone, Command::Leave);
    ask(&mut moot, XAN, Command::Send { channel, body: Body::text("outside") });
    rejoin(&mut moot, phone);
    ask(&mut moot, XAN, Command::Send { channel, body: Body::text("back") });
    come_back(&mut moot, true);
    assert_eq!((moot.shown(YUL).len(), moot.members[XAN].client.status().held), (0, 3));
    let last = moot.members[XAN].client.queue()[2].id;
    ask(&mut moot, XAN, Command::ResumeWork(last));
    assert_eq!(moot.shown(YUL), ["back"]);
    assert_eq!(moot.members[XAN].client.status().held, 2);
}

#[test]
fn a_block_by_one_who_is_out_holds_when_he_returns_on_another_device() {
    for blocks_first in [true, false] {
        each_way(|mut moot, _, phone, restarts| {
            dm(&mut moot, YUL, XAN, "abuse");
            if blocks_first {
                decide(&mut moot, XAN, YUL, Stance::Blocked);
            }
            ask(&mut moot, phone, Command::Leave);
            come_back(&mut moot, restarts);
            if !blocks_first {
                decide(&mut moot, XAN, YUL, Stance::Blocked);
            }
            assert_eq!(moot.members[XAN].client.status().untold_choices, 0);
            stop(&mut moot, [XAN]);
            if restarts {
                moot.restart_with_records(phone);
                moot.wait(600);
            }
            rejoin(&mut moot, phone);
            dm(&mut moot, YUL, XAN, "more");
            assert_eq!(state(&moot, phone, YUL), Some(ConversationState::Blocked));
            assert!(!moot.shown(phone).contains(&"more"));
        });
    }
}

#[test]
fn a_drop_waits_for_the_messages_that_need_the_role() {
    for way in ["waits", "restarts", "cancels", "elsewhere"] {
        let mut moot = audited(3, true);
        let blue = role(&mut moot, "Blue", true);
        let crew = channel(&mut moot, "crew", blue);
        give(&mut moot, ANN, blue, &[XAN, YUL]);
        moot.command(YUL, Command::Follow { channel: crew, since_ms: None });
        let channel = if way == "elsewhere" { moot.general() } else { crew };
        moot.set(ANN, Field::ChannelSlowMode(channel), Setting::Number(120));
        moot.wait(240 - moot.unix_s() % 120);
        for text in ["one", "goodbye"] {
            moot.command(XAN, Command::Send { channel, body: Body::text(text) });
        }
        pick(&mut moot, XAN, blue, false);
        assert_eq!(view(&moot, OWNER).holds(moot.key(XAN), blue), way != "elsewhere", "{way}");
        if way == "restarts" {
            moot.restart_with_records(XAN);
        } else if way == "cancels" {
            let id = moot.members[XAN].client.outbox()[0].0.id();
            moot.command(XAN, Command::Cancel(id));
        }
        moot.wait(if way == "cancels" { 15 } else { 130 });
        assert_eq!(moot.shown(YUL).contains(&"goodbye"), way != "cancels", "{way}");
        assert!(!ends_with(&moot, blue), "{way}");
    }
}

#[test]
fn drop_exits_0_unsent() {
    each_way(|mut moot, blue, _, restarts| {
        stop(&mut moot, [OWNER]);
        pick(&mut moot, XAN, blue, true);
        come_back(&mut moot, true);
        moot.swallowing = vec![0, 1, 2];
        moot.command(XAN, Command::PickRole { role: blue, on: false });
        moot.wait(2);
        assert_eq!(moot.members[XAN].client.status().picks, [(blue, false)]);
        moot.swallowing.clear();
        come_back(&mut moot, restarts);
        moot.restart_with_records(OWNER);
        moot.wait(30);
        assert!(!ends_with(&moot, blue));
    });
}

#[test]
fn queued_drop_is_never_answered() {
    each_way(|mut moot, blue, _, restarts| {
        stop(&mut moot, [OWNER]);
        pick(&mut moot, XAN, blue, true);
        come_back(&mut moot, true);
        moot.part(XAN, 0..3);
        moot.restart_with_records(XAN);
        pick(&mut moot, XAN, blue, false);
        moot.restart_with_records(OWNER);
        moot.wait(30);
        assert!(view(&moot, OWNER).holds(moot.key(XAN), blue));
        moot.restart_with_records(OWNER);
        come_back(&mut moot, restarts);
        assert!(!ends_with(&moot, blue));
    });
}

#[test]
fn stay_is_never_recorded() {
    let (mut moot, ..) = offline(true);
    let invite = moot.invite();
    ask(&mut moot, XAN, Command::Leave);
    ask(&mut moot, XAN, Command::Join(Box::new(invite)));
    moot.part(XAN, []);
    moot.restart_with_records(XAN);
    // A command ends as soon as its client is idle.
    let at_its_end = (0..150).find_map(|_| {
        moot.tick();
        Some(moot.members[XAN].client.status()).filter(|it| it.caught_up && !it.busy)
    });
    assert_eq!(at_its_end.unwrap().membership, Membership::Member);
}

#[test]
fn a_queued_join_undoes_a_leave_that_two_stewards_answered() {
    each_way(|mut moot, _, _, restarts| {
        let (invite, targets) = (moot.invite(), vec![moot.key(XAN)]);
        ask(&mut moot, XAN, Command::Leave);
        ask(&mut moot, XAN, Command::Join(Box::new(invite)));
        let leave = Action::Kick { scope: Scope::Community, targets, left: true, reason: None };
        for (steward, draft) in [ANN, MEG].map(|it| (it, moot.draft(it, leave.clone()))) {
            moot.forge(steward, draft);
        }
        moot.wait(15);
        assert_eq!(moot.fold(OWNER).removals(Scope::Community, moot.key(XAN)).len(), 2);
        come_back(&mut moot, restarts);
        insist(&mut moot, XAN);
        assert!(is_in(&moot));
    });
}

#[test]
fn dropped_pick_comes_back() {
    each_way(|mut moot, blue, phone, restarts| {
        stop(&mut moot, [OWNER]);
        pick(&mut moot, XAN, blue, true);
        come_back(&mut moot, true);
        pick(&mut moot, phone, blue, false);
        moot.restart_with_records(OWNER);
        come_back(&mut moot, restarts);
        moot.wait(240);
        assert!(!ends_with(&moot, blue));
        pick(&mut moot, XAN, blue, true);
        assert!(ends_with(&moot, blue));
    });
}

#[test]
fn minority_post_is_dropped_by_a_lockdown() {
    let mut moot = Moot::on(8, true);
    stop(&mut moot, [OWNER]);
    moot.swallowing = Vec::from_iter(3..8);
    moot.command(XAN, Command::Send { channel: moot.general(), body: Body::text("on three") });
    moot.wait(1);
    assert_eq!(moot.members[XAN].client.status().unsaved, 0);
    stop(&mut moot, [XAN]);
    moot.swallowing.clear();
    moot.wait(30);
    for (since, at_risk) in [(moot.unix_s(), 1), (0, 0)] {
        moot.set(ANN, Field::Lockdown, Setting::Number(since));
        come_back(&mut moot, true);
        assert_eq!(moot.members[XAN].client.status().at_risk, at_risk);
    }
}

#[test]
fn old_join_undoes_a_leave() {
    for is_kicked in [false, true] {
        each_way(|mut moot, _, phone, restarts| {
            moot.restart_with_records(XAN);
            let invite = moot.invite();
            ask(&mut moot, XAN, Command::Join(Box::new(invite)));
            match is_kicked {
                true => {
                    let (scope, targets) = (Scope::Community, vec![moot.key(XAN)]);
                    moot.order(ANN, StaffCommand::Kick { scope, targets, reason: String::new() });
                }
                false => ask(&mut moot, phone, Command::Leave),
            }
            moot.wait(5);
            come_back(&mut moot, restarts);
            let expected = if is_kicked { Membership::Kicked } else { Membership::Left };
            assert_eq!(moot.members[XAN].client.status().membership, expected);
            assert_eq!(moot.members[OWNER].client.applicants().len(), 0);
        });
    }
}

#[test]
fn an_offline_join_undoes_an_earlier_leave_that_was_answered_later() {
    each_way(|mut moot, _, phone, restarts| {
        let invite = moot.invite();
        stop(&mut moot, [OWNER]);
        ask(&mut moot, phone, Command::Leave);
        moot.restart_with_records(XAN);
        ask(&mut moot, XAN, Command::Join(Box::new(invite)));
        moot.restart_with_records(OWNER);
        moot.wait(30);
        assert!(!is_in(&moot));
        come_back(&mut moot, restarts);
        insist(&mut moot, XAN);
        assert!(is_in(&moot));
    });
}

/// What becomes of a laptop's clock, which was two minutes fast while it was offline.
#[derive(Debug, Clone, Copy)]
enum Clock {
    SetRightSoon,
    SetRightLate,
    SetRightUnderTheApp,
    NeverChecked,
}

/// Whether a leave, a pick and a post each stay undone, when the opposite has been decided since.
fn gives_way(clock: Clock) -> [bool; 3] {
    [0, 1, 2].map(|work| {
        let (mut moot, blue, phone) = offline(false);
        if matches!(clock, Clock::NeverChecked) {
            moot.boast = Box::new(|_, info| info.unix_ms = None);
        }
        moot.members[XAN].fast_ms = 120_000;
        moot.restart_with_records(XAN);
        let post = Command::Send { channel: moot.general(), body: Body::text("old") };
        let pick = Command::PickRole { role: blue, on: true };
        ask(&mut moot, XAN, [Command::Leave, pick, post][work].clone());
        moot.restart_with_records(XAN);
        if work == 1 {
            give(&mut moot, ANN, blue, &[XAN]);
            take(&mut moot, ANN, blue, XAN);
        } else {
            ask(&mut moot, phone, Command::Leave);
            rejoin(&mut moot, phone);
        }
        if matches!(clock, Clock::SetRightLate | Clock::SetRightUnderTheApp) {
            moot.wait(200);
        }
        if !matches!(clock, Clock::NeverChecked) {
            moot.members[XAN].fast_ms = 0;
        }
        come_back(&mut moot, !matches!(clock, Clock::SetRightUnderTheApp));
        is_in(&moot) && !ends_with(&moot, blue) && moot.shown(YUL).is_empty()
    })
}

#[test]
fn fast_clock_revives_old_work() {
    let clocks = [Clock::SetRightSoon, Clock::SetRightUnderTheApp, Clock::NeverChecked];
    assert_eq!(clocks.map(gives_way), [[true; 3]; 3]);
    assert_eq!(gives_way(Clock::SetRightLate), [true; 3]);
}

#[test]
fn an_offline_leave_stands_on_relays_that_tell_no_time() {
    let (mut moot, _, phone) = offline(false);
    moot.boast = Box::new(|_, info| info.unix_ms = None);
    ask(&mut moot, phone, Command::Leave);
    rejoin(&mut moot, phone);
    moot.wait(300);
    ask(&mut moot, XAN, Command::Leave);
    come_back(&mut moot, true);
    insist(&mut moot, XAN);
    assert!(!is_in(&moot));
}

#[test]
fn a_running_client_does_not_wait_for_the_date_of_a_fast_clocks_work() {
    for leaves in [true, false] {
        let (mut moot, blue, phone) = offline(true);
        moot.members[XAN].fast_ms = 200_000;
        moot.restart_with_records(XAN);
        let pick = Command::PickRole { role: blue, on: true };
        ask(&mut moot, XAN, if leaves { Command::Leave } else { pick });
        ask(&mut moot, phone, Command::Leave);
        rejoin(&mut moot, phone);
        give(&mut moot, ANN, blue, &[XAN]);
        take(&mut moot, ANN, blue, XAN);
        moot.members[XAN].fast_ms = 0;
        come_back(&mut moot, true);
        moot.wait(300);
        assert!(is_in(&moot) && !ends_with(&moot, blue));
    }
}

/// With no steward online he picks the role, and drops it offline. The pick reaches the relays if it `is_sent`.
fn pick_and_drop(moot: &mut Moot, role: RoleId, is_sent: bool) {
    stop(moot, [OWNER]);
    pick(moot, XAN, role, true);
    if is_sent {
        come_back(moot, true);
        moot.part(XAN, 0..3);
    }
    pick(moot, XAN, role, false);
}

#[test]
fn offline_drop_beats_a_later_gift() {
    each_way(|mut moot, blue, _, restarts| {
        pick_and_drop(&mut moot, blue, false);
        give(&mut moot, ANN, blue, &[XAN]);
        moot.restart_with_records(OWNER);
        come_back(&mut moot, restarts);
        assert!(ends_with(&moot, blue));
    });
    each_way(|mut moot, blue, _, restarts| {
        pick_and_drop(&mut moot, blue, true);
        moot.set(ANN, Field::RoleOpen(blue), Setting::Flag(false));
        give(&mut moot, ANN, blue, &[XAN]);
        moot.restart_with_records(OWNER);
        come_back(&mut moot, restarts);
        assert!(ends_with(&moot, blue));
    });
}

#[test]
fn an_offline_drop_tells_a_gift_from_the_answer_to_its_pick() {
    let (mut moot, blue, _) = offline(true);
    pick_and_drop(&mut moot, blue, true);
    give(&mut moot, ANN, blue, &[XAN]);
    moot.restart_with_records(OWNER);
    assert!(view(&moot, ANN).holds(moot.key(XAN), blue));
    come_back(&mut moot, true);
    assert!(ends_with(&moot, blue));
}

#[test]
fn an_offline_drop_gives_way_to_a_later_pick_that_waited_for_a_steward() {
    each_way(|mut moot, blue, phone, restarts| {
        pick_and_drop(&mut moot, blue, true);
        pick(&mut moot, phone, blue, true);
        moot.restart_with_records(OWNER);
        moot.wait(30);
        come_back(&mut moot, restarts);
        assert!(ends_with(&moot, blue));
    });
}

/// The steward signs his pick before it hears of his drop, which he does not repeat.
fn keeps_a_role_whose_drop_crossed_its_grant(steward_restarts: bool) -> bool {
    let (mut moot, role, _) = offline(true);
    let (key, now) = (moot.secret_key(XAN), moot.unix_s());
    // A drop from before the pick is a replay.
    for (at, on) in [(now - 2, true), (now - 3, false)] {
        moot.ask_as_of(&key, at, Ask::Role { role, on });
        moot.wait(5);
        assert!(ends_with(&moot, role));
    }
    if steward_restarts {
        moot.restart_with_records(OWNER);
    }
    moot.ask_as_of(&key, now - 1, Ask::Role { role, on: false });
    moot.wait(30);
    ends_with(&moot, role)
}

#[test]
fn drop_crosses_a_granted_pick() {
    assert!(!keeps_a_role_whose_drop_crossed_its_grant(false));
    assert!(!keeps_a_role_whose_drop_crossed_its_grant(true));
}

#[test]
fn an_offline_drop_takes_back_an_earlier_pick_of_another_device_that_was_answered_later() {
    each_way(|mut moot, blue, phone, restarts| {
        stop(&mut moot, [OWNER]);
        pick(&mut moot, phone, blue, true);
        pick(&mut moot, XAN, blue, false);
        moot.restart_with_records(OWNER);
        moot.wait(30);
        come_back(&mut moot, restarts);
        insist(&mut moot, XAN);
        assert!(!ends_with(&moot, blue));
    });
}

#[test]
fn an_offline_drop_gives_way_to_a_later_pick_that_crossed_the_answer() {
    let (mut moot, blue, phone) = offline(true);
    let answer = Admission::of_pick(moot.key(XAN), moot.unix_s(), true);
    pick_and_drop(&mut moot, blue, true);
    pick(&mut moot, phone, blue, true);
    answer_a_pick(&mut moot, blue, answer);
    come_back(&mut moot, true);
    assert!(ends_with(&moot, blue));
}

fn answer_a_pick(moot: &mut Moot, role: RoleId, answer: Admission) {
    let (scope, members) = (role.scope(), vec![answer]);
    let draft = moot.draft(ANN, Action::Admit { scope, invite: None, members, names: None });
    moot.forge(ANN, draft);
    moot.restart_with_records(OWNER);
    moot.wait(30);
    assert!(view(moot, OWNER).holds(moot.key(XAN), role));
}

#[test]
fn an_offline_drop_follows_the_answer_of_an_earlier_version() {
    each_way(|mut moot, blue, _, restarts| {
        pick_and_drop(&mut moot, blue, true);
        let answer = Admission::new(moot.key(XAN), None);
        answer_a_pick(&mut moot, blue, answer);
        come_back(&mut moot, restarts);
        assert!(!ends_with(&moot, blue));
    });
}

#[test]
fn second_leave_undoes_a_later_join() {
    for is_offline in [false, true] {
        each_way(|mut moot, _, phone, restarts| {
            ask(&mut moot, phone, Command::Leave);
            come_back(&mut moot, true);
            moot.part(XAN, (0..3).filter(|_| is_offline));
            moot.restart_with_records(XAN);
            moot.command(XAN, Command::Leave);
            moot.wait(if is_offline { 40 } else { 4 });
            rejoin(&mut moot, phone);
            come_back(&mut moot, restarts);
            assert!(is_in(&moot));
            assert_eq!(moot.members[XAN].client.status().membership, Membership::Member);
        });
    }
}

#[test]
fn an_offline_leave_undoes_an_earlier_join_that_was_answered_later() {
    each_way(|mut moot, _, phone, restarts| {
        ask(&mut moot, phone, Command::Leave);
        come_back(&mut moot, true);
        moot.part(XAN, 0..3);
        moot.restart_with_records(XAN);
        let invite = moot.invite();
        stop(&mut moot, [OWNER]);
        ask(&mut moot, phone, Command::Join(Box::new(invite)));
        stop(&mut moot, [phone]);
        ask(&mut moot, XAN, Command::Leave);
        moot.restart_with_records(OWNER);
        moot.wait(70);
        assert!(is_in(&moot));
        come_back(&mut moot, restarts);
        insist(&mut moot, XAN);
        assert!(!is_in(&moot));
    });
}

#[test]
fn an_offline_change_of_mind_gives_way_to_a_later_leave() {
    for is_answered in [true, false] {
        each_way(|mut moot, _, phone, restarts| {
            let invite = moot.invite();
            moot.restart_with_records(XAN);
            ask(&mut moot, XAN, Command::Leave);
            ask(&mut moot, XAN, Command::Join(Box::new(invite)));
            stop(&mut moot, (!is_answered).then_some(OWNER));
            ask(&mut moot, phone, Command::Leave);
            stop(&mut moot, [phone]);
            come_back(&mut moot, restarts);
            moot.restart_with_records(OWNER);
            moot.wait(90);
            assert!(!is_in(&moot));
        });
    }
}

#[test]
fn a_join_that_is_given_again_undoes_a_leave_in_between() {
    each_way(|mut moot, _, phone, restarts| {
        let join = Command::Join(Box::new(moot.invite()));
        moot.restart_with_records(XAN);
        ask(&mut moot, XAN, join.clone());
        ask(&mut moot, phone, Command::Leave);
        ask(&mut moot, XAN, join);
        come_back(&mut moot, restarts);
        insist(&mut moot, XAN);
        assert!(is_in(&moot));
    });
}

#[test]
fn staying_ends_the_leaves_of_both_devices() {
    let (mut moot, _, phone) = offline(true);
    let invite = moot.invite();
    come_back(&mut moot, true);
    stop(&mut moot, [OWNER]);
    ask(&mut moot, phone, Command::Leave);
    ask(&mut moot, XAN, Command::Leave);
    ask(&mut moot, phone, Command::Join(Box::new(invite)));
    come_back(&mut moot, true);
    assert_eq!(moot.members[XAN].client.status().membership, Membership::Member);
}

/// With no steward online, he leaves on one device and then joins on one. Says whether he stays.
fn takes_back_a_leave(moot: &mut Moot, leaver: usize, joiner: usize) -> bool {
    let invite = moot.invite();
    stop(moot, [OWNER]);
    ask(moot, leaver, Command::Leave);
    moot.restart_with_records(joiner);
    ask(moot, joiner, Command::Join(Box::new(invite)));
    come_back(moot, true);
    moot.restart_with_records(leaver);
    moot.restart_with_records(OWNER);
    moot.wait(30);
    is_in(moot)
}

/// The laptop, which is offline, is told to leave while its clock is an hour ahead.
fn leave_under_a_fast_clock(moot: &mut Moot) {
    moot.members[XAN].fast_ms = 3_600_000;
    moot.restart_with_records(XAN);
    ask(moot, XAN, Command::Leave);
}

#[test]
fn fast_leave_cancels_a_later_change_of_mind() {
    for tells_time in [true, false] {
        let (mut moot, _, phone) = offline(tells_time);
        if !tells_time {
            moot.boast = Box::new(|_, info| info.unix_ms = None);
        }
        moot.members[XAN].fast_ms = if tells_time { 3_600_000 } else { 240_000 };
        moot.restart_with_records(XAN);
        ask(&mut moot, XAN, Command::Leave);
        come_back(&mut moot, true);
        rejoin(&mut moot, phone);
        let invite = moot.invite();
        stop(&mut moot, [OWNER]);
        ask(&mut moot, phone, Command::Leave);
        moot.part(phone, 0..3);
        ask(&mut moot, phone, Command::Join(Box::new(invite)));
        moot.part(phone, []);
        for member in [phone, OWNER] {
            moot.restart_with_records(member);
            moot.wait(30);
        }
        assert!(is_in(&moot), "{tells_time}");
    }
}

#[test]
fn a_leave_under_a_fast_clock_is_taken_back_on_another_device() {
    for is_answered in [true, false] {
        each_way(|mut moot, _, phone, restarts| {
            let invite = moot.invite();
            stop(&mut moot, [OWNER]);
            leave_under_a_fast_clock(&mut moot);
            come_back(&mut moot, restarts);
            moot.part(phone, (0..3).filter(|_| is_answered));
            moot.restart_with_records(phone);
            ask(&mut moot, phone, Command::Join(Box::new(invite)));
            come_back(&mut moot, true);
            moot.restart_with_records(OWNER);
            moot.wait(30);
            assert_eq!(is_in(&moot), !is_answered);
            moot.part(phone, []);
            moot.restart_with_records(phone);
            moot.wait(90);
            if is_answered {
                insist(&mut moot, phone);
            }
            assert!(is_in(&moot));
        });
    }
}

#[test]
fn fast_steward_dates_a_leave() {
    for leaves_offline in [false, true] {
        let (mut moot, _, phone) = offline(false);
        moot.boast = Box::new(|_, info| info.unix_ms = None);
        moot.members[OWNER].fast_ms = 240_000;
        [OWNER, phone].into_iter().for_each(|member| moot.restart_with_records(member));
        come_back(&mut moot, true);
        ask(&mut moot, phone, Command::Leave);
        rejoin(&mut moot, phone);
        moot.part(XAN, (0..3).filter(|_| leaves_offline));
        assert!(takes_back_a_leave(&mut moot, XAN, phone), "{leaves_offline}");
    }
}

#[test]
fn an_offline_leave_under_a_slow_clock_follows_the_admission_that_its_device_knows() {
    each_way(|mut moot, _, phone, restarts| {
        let join = Command::Join(Box::new(moot.invite()));
        ask(&mut moot, phone, Command::Leave);
        stop(&mut moot, [OWNER]);
        for command in [join.clone(), Command::Leave, join] {
            ask(&mut moot, phone, command);
        }
        moot.restart_with_records(OWNER);
        come_back(&mut moot, true);
        assert!(is_in(&moot));
        moot.part(XAN, 0..3);
        moot.members[XAN].slow_ms = 420_000;
        moot.restart_with_records(XAN);
        ask(&mut moot, XAN, Command::Leave);
        come_back(&mut moot, restarts);
        assert!(!is_in(&moot));
    });
}

#[test]
fn a_second_leave_ends_a_join_that_came_after_the_first() {
    each_way(|mut moot, _, phone, restarts| {
        let invite = moot.invite();
        stop(&mut moot, [OWNER]);
        ask(&mut moot, phone, Command::Leave);
        moot.restart_with_records(XAN);
        ask(&mut moot, XAN, Command::Join(Box::new(invite)));
        moot.restart_with_records(OWNER);
        moot.wait(30);
        ask(&mut moot, phone, Command::Leave);
        come_back(&mut moot, restarts);
        assert!(!is_in(&moot));
    });
}

/// The laptop goes offline, and starts again with a clock that is seven minutes slow.
fn fall_behind(moot: &mut Moot) {
    moot.part(XAN, 0..3);
    moot.members[XAN].slow_ms = 420_000;
    moot.restart_with_records(XAN);
}

/// The laptop comes back. Its clock is set right first if it `restarts`.
fn catch_up(moot: &mut Moot, restarts: bool) {
    if restarts {
        moot.members[XAN].slow_ms = 0;
    }
    come_back(moot, restarts);
    moot.restart_with_records(OWNER);
    moot.wait(30);
}

#[test]
fn a_drop_under_a_slow_clock_follows_the_grant() {
    for is_picked_elsewhere in [false, true] {
        each_way(|mut moot, blue, phone, restarts| {
            // The relays leave such a clock alone, so the pick is dated after its answer.
            let picker = if is_picked_elsewhere { phone } else { XAN };
            moot.members[picker].fast_ms = 1_000;
            come_back(&mut moot, true);
            pick(&mut moot, picker, blue, true);
            assert!(ends_with(&moot, blue));
            fall_behind(&mut moot);
            pick(&mut moot, XAN, blue, false);
            catch_up(&mut moot, restarts);
            assert!(!ends_with(&moot, blue));
        });
    }
}

#[test]
fn a_pick_under_a_slow_clock_follows_the_drop_of_its_device() {
    each_way(|mut moot, blue, _, restarts| {
        stop(&mut moot, [OWNER]);
        come_back(&mut moot, true);
        pick(&mut moot, XAN, blue, true);
        pick(&mut moot, XAN, blue, false);
        fall_behind(&mut moot);
        pick(&mut moot, XAN, blue, true);
        catch_up(&mut moot, restarts);
        assert!(ends_with(&moot, blue));
    });
}

#[test]
fn a_drop_under_a_slow_clock_follows_the_repeats_of_its_pick() {
    each_way(|mut moot, blue, _, restarts| {
        stop(&mut moot, [OWNER]);
        pick(&mut moot, XAN, blue, true);
        come_back(&mut moot, true);
        fall_behind(&mut moot);
        pick(&mut moot, XAN, blue, false);
        moot.restart_with_records(OWNER);
        moot.wait(30);
        catch_up(&mut moot, restarts);
        assert!(!ends_with(&moot, blue));
    });
}

#[test]
fn a_leave_under_a_slow_clock_follows_the_join_of_its_device() {
    each_way(|mut moot, _, _, restarts| {
        let invite = moot.invite();
        come_back(&mut moot, true);
        ask(&mut moot, XAN, Command::Join(Box::new(invite)));
        fall_behind(&mut moot);
        ask(&mut moot, XAN, Command::Leave);
        catch_up(&mut moot, restarts);
        assert!(!is_in(&moot));
    });
}

#[test]
fn a_drop_under_a_slow_clock_gives_way_to_a_later_pick() {
    each_way(|mut moot, blue, phone, restarts| {
        come_back(&mut moot, true);
        pick(&mut moot, XAN, blue, true);
        fall_behind(&mut moot);
        pick(&mut moot, XAN, blue, false);
        pick(&mut moot, phone, blue, true);
        catch_up(&mut moot, restarts);
        assert!(ends_with(&moot, blue));
    });
}

#[test]
fn slow_clock_loses_a_drop() {
    let is_dropped = [0, 420_000].map(|slow_ms| {
        let (mut moot, blue, phone) = offline(true);
        pick(&mut moot, phone, blue, true);
        moot.members[XAN].slow_ms = slow_ms;
        moot.restart_with_records(XAN);
        pick(&mut moot, XAN, blue, false);
        catch_up(&mut moot, true);
        insist(&mut moot, XAN);
        !ends_with(&moot, blue)
    });
    assert_eq!(is_dropped, [true; 2]);
}

#[test]
fn a_request_under_a_fast_clock_that_no_relay_checked_dates_no_later_wish() {
    let (mut moot, blue, _) = offline(false);
    let red = role(&mut moot, "Red", true);
    moot.boast = Box::new(|_, info| info.unix_ms = None);
    moot.members[XAN].fast_ms = 200_000;
    come_back(&mut moot, true);
    pick(&mut moot, XAN, red, true);
    moot.members[XAN].fast_ms = 0;
    for on in [true, false] {
        moot.restart_with_records(XAN);
        pick(&mut moot, XAN, blue, on);
        assert_eq!(ends_with(&moot, blue), on);
    }
}

#[test]
fn fast_pick_blocks_its_drop() {
    let is_dropped = [0, 200_000].map(|fast_ms| {
        let (mut moot, blue, _) = offline(true);
        moot.members[XAN].fast_ms = fast_ms;
        moot.restart_with_records(XAN);
        pick(&mut moot, XAN, blue, true);
        moot.members[XAN].fast_ms = 0;
        come_back(&mut moot, true);
        assert!(ends_with(&moot, blue));
        moot.restart_with_records(XAN);
        pick(&mut moot, XAN, blue, false);
        moot.wait(30);
        !view(&moot, OWNER).holds(moot.key(XAN), blue)
    });
    assert_eq!(is_dropped, [true; 2]);
}

#[test]
fn after_a_fast_pick_the_last_wish_still_counts() {
    let (mut moot, blue, phone) = offline(true);
    moot.members[XAN].fast_ms = 200_000;
    moot.restart_with_records(XAN);
    pick(&mut moot, XAN, blue, true);
    moot.members[XAN].fast_ms = 0;
    come_back(&mut moot, true);
    for (device, on) in [(phone, true), (XAN, false), (phone, true), (phone, false), (XAN, true)] {
        moot.restart_with_records(device);
        moot.wait(5);
        pick(&mut moot, device, blue, on);
        moot.wait(30);
        assert_eq!(view(&moot, OWNER).holds(moot.key(XAN), blue), on, "{device}");
    }
}

#[test]
fn posts_that_wait_keep_their_order() {
    let (mut moot, ..) = offline(true);
    let channel = moot.general();
    for text in ["first", "second"] {
        ask(&mut moot, XAN, Command::Send { channel, body: Body::text(text) });
    }
    come_back(&mut moot, false);
    assert_eq!(moot.shown(YUL), ["first", "second"]);
}

#[test]
fn staff_pick_leaves_a_queued_drop() {
    let [member_keeps_it, staff_keep_it] = [XAN, ANN].map(|who| {
        let mut moot = audited(3, true);
        let blue = role(&mut moot, "Blue", true);
        pick(&mut moot, who, blue, true);
        assert!(view(&moot, who).holds(moot.key(who), blue));
        moot.part(who, 0..3);
        for on in [false, true] {
            let command = Command::PickRole { role: blue, on };
            ask(&mut moot, who, command);
        }
        moot.part(who, []);
        moot.wait(90);
        assert_eq!(moot.members[who].client.status().picks, []);
        view(&moot, OWNER).holds(moot.key(who), blue)
    });
    assert!(member_keeps_it);
    assert!(staff_keep_it);
}

/// Ann's command is the only steward. It ends once it has sent all and is not busy.
#[test]
fn staff_drop_needs_a_second_command() {
    let mut moot = audited(3, true);
    let blue = role(&mut moot, "Blue", true);
    pick(&mut moot, ANN, blue, true);
    stop(&mut moot, [OWNER]);
    moot.part(ANN, 0..3);
    moot.command(ANN, Command::Send { channel: moot.general(), body: Body::text("hi") });
    pick(&mut moot, ANN, blue, false);
    moot.part(ANN, []);
    (moot.members[ANN].is_steward, moot.members[ANN].lag) = (true, 3 * TICK);
    let [after_one, after_two] = [(); 2].map(|()| {
        moot.restart_with_records(ANN);
        let has_ended = (0..3_000).any(|_| {
            moot.tick();
            let status = moot.members[ANN].client.status();
            status.caught_up && status.unsaved == 0 && !status.busy
        });
        assert!(has_ended);
        stop(&mut moot, [ANN]);
        moot.wait(5);
        view(&moot, YUL).holds(moot.key(ANN), blue)
    });
    assert!(!after_two);
    assert!(!after_one);
}

#[test]
fn offline_edit_loses_to_a_fast_clock() {
    each_way(|mut moot, _, phone, restarts| {
        come_back(&mut moot, false);
        let channel = moot.general();
        moot.command(XAN, Command::Send { channel, body: Body::text("first") });
        let of = moot.members[XAN].client.outbox()[0].0.id();
        moot.wait(15);
        moot.part(XAN, 0..3);
        for (device, fast_ms, text) in [(phone, 900_000, "earlier"), (XAN, 500_000, "later")] {
            moot.part(device, 0..3);
            moot.members[device].fast_ms = fast_ms;
            moot.restart_with_records(device);
            let (body, mentioned) = (Body::Edit { of, text: text.into() }, Vec::new());
            ask(&mut moot, device, Command::Amend { channel, body, mentioned });
        }
        moot.part(phone, []);
        moot.wait(90);
        come_back(&mut moot, restarts);
        assert_eq!(last_edit(&moot), "earlier");
        insist(&mut moot, XAN);
        assert_eq!(last_edit(&moot), "later");
    });
}

/// The text of the edit that Yul has been sent, and that says it was written last.
fn last_edit(moot: &Moot) -> &str {
    let edits = moot.members[YUL].events.iter().filter_map(|event| match event {
        Event::Message(it) if let Body::Edit { text, .. } = &it.message.content.body => {
            Some((it.message.content.written_ms, text.as_str()))
        }
        _ => None,
    });
    edits.max().unwrap().1
}

/// Staff commands and messages are in `blackbox/stories/stored`.
#[test]
fn a_leave_or_a_pick_that_a0c9632e_stored_is_done_or_held() {
    use folkmoot_protocol::codec::Codec;
    for (leaves, is_overtaken) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut moot, blue, phone) = offline(true);
        let wish = (0_u32, moot.unix_s());
        let (key, record) = match leaves {
            true => (vec![2], ((1_u8, wish), (false, 0_u64)).to_bytes()),
            false => ((96_u8, blue).to_bytes(), ((true, wish), (false, false)).to_bytes()),
        };
        moot.members[XAN].records.insert(key.clone(), record);
        if is_overtaken && leaves {
            ask(&mut moot, phone, Command::Leave);
            rejoin(&mut moot, phone);
        } else if is_overtaken {
            give(&mut moot, ANN, blue, &[XAN]);
            take(&mut moot, ANN, blue, XAN);
        }
        moot.restart_with_records(XAN);
        moot.wait(1);
        assert!(!moot.members[XAN].records.contains_key(&key));
        come_back(&mut moot, true);
        let is_done = |moot: &Moot| if leaves { !is_in(moot) } else { ends_with(moot, blue) };
        if is_overtaken {
            assert!(!is_done(&moot), "{leaves}");
            insist(&mut moot, XAN);
        }
        assert!(is_done(&moot), "{leaves}, {is_overtaken}");
    }
}
