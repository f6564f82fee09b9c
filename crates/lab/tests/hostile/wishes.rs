//! What a member asks for is done, though her device is behind, offline or soon closed, unless she has decided otherwise since.

use folkmoot_client::{Command, Membership, Setting};
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::ids::{RoleId, Scope};
use folkmoot_protocol::message::Body;

use crate::member_roles::{audited, give, role, take, view};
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
        assert!(ends_with(&moot, blue));

        moot.part(XAN, 0..3);
        pick(&mut moot, phone, blue, false);
        pick(&mut moot, phone, blue, true);
        pick(&mut moot, XAN, blue, false);
        come_back(&mut moot, restarts);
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
    assert_eq!(moot.shown(YUL), ["back"]);
    assert_eq!(moot.members[XAN].client.status().given_up, 2);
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

/// The notices that a command leaves on the disk. The laptop's app has started before it.
fn left_by(moot: &mut Moot, command: Command) -> Vec<(Vec<u8>, Vec<u8>)> {
    let before = moot.members[XAN].records.clone();
    ask(moot, XAN, command);
    let disk = std::mem::replace(&mut moot.members[XAN].records, before);
    moot.restart_with_records(XAN);
    disk.into_iter().filter(|it| folkmoot_client::is_notice(&it.0)).collect()
}

fn read_disk(moot: &mut Moot, notices: &[(Vec<u8>, Vec<u8>)]) {
    let now = moot.now();
    moot.members[XAN].client.resume(now, notices).unwrap();
}

#[test]
fn a_running_client_takes_up_the_pick_of_another_on_its_disk() {
    let (mut moot, blue, _) = offline(true);
    let notices = left_by(&mut moot, Command::PickRole { role: blue, on: true });
    // The disk may be read again before the answered pick is deleted from it.
    for waiting in [1, 0] {
        read_disk(&mut moot, &notices);
        assert_eq!(moot.members[XAN].client.status().picks.len(), waiting);
        come_back(&mut moot, false);
        assert!(ends_with(&moot, blue));
    }
}

#[test]
fn a_running_client_soon_ends_a_pick_that_a_command_has_taken_back() {
    let (mut moot, blue, command) = offline(true);
    stop(&mut moot, [OWNER]);
    pick(&mut moot, XAN, blue, true);
    come_back(&mut moot, true);
    moot.wait(2_000);
    moot.command(command, Command::PickRole { role: blue, on: false });
    for _ in 0..5 {
        read_disk(&mut moot, &[]);
        moot.wait(1);
    }
    assert!(!ends_with(&moot, blue));
}

#[test]
fn app_leaves_a_queued_join() {
    for knows_of_the_leave in [true, false] {
        let (mut moot, _, phone) = offline(true);
        ask(&mut moot, phone, Command::Leave);
        if knows_of_the_leave {
            come_back(&mut moot, true);
            moot.part(XAN, 0..3);
        }
        moot.restart_with_records(XAN);
        let invite = moot.invite();
        let notices = left_by(&mut moot, Command::Join(Box::new(invite)));
        for joins in [true, false] {
            read_disk(&mut moot, &notices);
            come_back(&mut moot, false);
            assert_eq!(is_in(&moot), joins);
            ask(&mut moot, phone, Command::Leave);
        }
    }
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
