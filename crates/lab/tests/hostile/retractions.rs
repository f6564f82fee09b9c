//! A member who changes her mind about leaving or joining ends up where she last wanted to be.

use folkmoot_client::{Command, InviteTerms, Membership, Outcome, StaffCommand};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::wire::Place;

use crate::moot::*;
use crate::traffic::withhold;

fn membership(moot: &Moot, member: usize) -> Membership {
    moot.members[member].client.status().membership
}

fn join(moot: &mut Moot, member: usize, invite: &Invite) {
    moot.command(member, Command::Join(Box::new(invite.clone())));
}

/// Meg asks to leave while no steward is online.
fn leaving() -> (Moot, Invite) {
    let mut moot = Moot::new();
    let invite = moot.invite();
    moot.members[OWNER].running = false;
    moot.command(MEG, Command::Leave);
    moot.wait(20);
    (moot, invite)
}

#[test]
fn joining_again_takes_back_a_leave_that_no_steward_has_seen() {
    for keeps_her_disk in [true, false] {
        let (mut moot, invite) = leaving();
        if !keeps_her_disk {
            moot.restart(MEG);
        }
        join(&mut moot, MEG, &invite);
        moot.wait(4);
        assert_eq!(membership(&moot, MEG), Membership::Member);
        moot.members[MEG].running = false;
        moot.restart_with_records(OWNER);
        moot.wait(30);
        assert!(moot.fold(OWNER).removals(Scope::Community, moot.key(MEG)).is_empty());

        let phone = moot.second_device(MEG);
        moot.restart_with_records(MEG);
        moot.wait(5);
        moot.command(phone, Command::Leave);
        moot.wait(60);
        assert_eq!(membership(&moot, MEG), Membership::Left, "a later leave must stand");
    }
}

#[test]
fn restored_home_leaves_again() {
    for is_noticed in [true, false] {
        let (mut moot, invite) = leaving();
        let backup = moot.members[MEG].records.clone();
        join(&mut moot, MEG, &invite);
        moot.wait(5);
        moot.members[MEG].records = backup;
        moot.restart_with_records(MEG);
        if is_noticed {
            moot.members[MEG].client.hold_copied_work();
        }
        moot.restart_with_records(OWNER);
        moot.wait(60);
        assert_eq!(membership(&moot, MEG), Membership::Member, "noticed: {is_noticed}");

        moot.members[OWNER].running = false;
        moot.command(MEG, Command::Leave);
        moot.wait(1);
        moot.restart_with_records(MEG);
        moot.wait(10);
        assert_eq!(membership(&moot, MEG), Membership::Leaving, "a later leave must stand");
    }
}

#[test]
fn other_device_repeats_a_leave_taken_back() {
    for keeps_running in [true, false] {
        let (mut moot, invite) = leaving();
        moot.members[MEG].running = keeps_running;
        let phone = moot.second_device(MEG);
        join(&mut moot, phone, &invite);
        moot.wait(5);
        if !keeps_running {
            moot.restart_with_records(MEG);
        }
        moot.wait(60);
        moot.restart_with_records(OWNER);
        moot.wait(60);
        assert_eq!([MEG, phone].map(|it| membership(&moot, it)), [Membership::Member; 2]);
    }
}

#[test]
fn other_device_joins_again_after_a_leave() {
    let mut moot = Moot::new();
    let terms = InviteTerms { needs_approval: true, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    let laptop = moot.arrive(&invite);
    moot.wait(3);
    moot.members[laptop].running = false;
    let (phone, open) = (moot.second_device(laptop), moot.invite());
    join(&mut moot, phone, &open);
    moot.wait(10);
    moot.command(phone, Command::Leave);
    moot.wait(30);
    moot.restart_with_records(laptop);
    moot.wait(60);
    assert_eq!(membership(&moot, laptop), Membership::Left);
    assert_eq!(moot.members[OWNER].client.applicants().len(), 0);
}

fn membership_after_an_old_retraction(by_the_same_invite: bool) -> Membership {
    let mut moot = Moot::new();
    let terms = InviteTerms { needs_approval: true, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    let laptop = moot.arrive(&invite);
    moot.wait(3);
    moot.swallowing = vec![0, 1, 2];
    moot.command(laptop, Command::Leave);
    moot.wait(1);
    (moot.members[laptop].running, moot.swallowing) = (false, Vec::new());
    let (phone, open) = (moot.second_device(laptop), moot.invite());
    join(&mut moot, phone, if by_the_same_invite { &invite } else { &open });
    moot.wait(10);
    if by_the_same_invite {
        moot.order(OWNER, StaffCommand::Approve(vec![moot.key(laptop)]));
        moot.wait(10);
    }
    assert_eq!(membership(&moot, phone), Membership::Member);
    moot.restart_with_records(laptop);
    moot.wait(60);
    membership(&moot, phone)
}

#[test]
fn other_devices_old_retraction_leaves_a_later_membership() {
    assert_eq!(membership_after_an_old_retraction(false), Membership::Member);
    assert_eq!(membership_after_an_old_retraction(true), Membership::Member);
}

#[test]
fn last_leave_is_lost() {
    for ticks in [5, 50, 100, 150] {
        let (mut moot, invite) = leaving();
        join(&mut moot, MEG, &invite);
        (0..ticks).for_each(|_| moot.tick());
        moot.command(MEG, Command::Leave);
        moot.wait(1);
        moot.members[MEG].running = false;
        moot.restart_with_records(OWNER);
        moot.wait(30);
        assert!(
            !moot.fold(OWNER).is_member(Scope::Community, moot.key(MEG)),
            "after {ticks} ticks"
        );
    }
}

#[test]
fn leave_on_other_device_leaves_the_request() {
    let mut moot = Moot::new();
    let terms = InviteTerms { needs_approval: true, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    let laptop = moot.arrive(&invite);
    let phone = moot.second_device(laptop);
    moot.wait(3);
    moot.command(phone, Command::Leave);
    moot.wait(60);
    assert_eq!(membership(&moot, phone), Membership::Outside);
    assert_eq!(moot.members[OWNER].client.applicants().len(), 0);
}

#[test]
fn she_is_not_shown_as_in_until_the_relays_know_and_comes_back_if_that_was_too_late() {
    let (mut moot, invite) = leaving();
    moot.swallowing = vec![0, 1, 2];
    join(&mut moot, MEG, &invite);
    moot.wait(4);
    assert_eq!(membership(&moot, MEG), Membership::Leaving);
    (moot.members[MEG].running, moot.swallowing) = (false, Vec::new());
    moot.restart_with_records(OWNER);
    moot.wait(30);
    assert!(!moot.fold(OWNER).is_member(Scope::Community, moot.key(MEG)));
    moot.restart_with_records(MEG);
    moot.wait(60);
    assert_eq!(membership(&moot, MEG), Membership::Member);
}

#[test]
fn a_request_to_join_that_is_taken_back_leaves_every_queue_and_can_be_made_again() {
    let mut moot = Moot::new();
    let terms = InviteTerms { needs_approval: true, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    let waiting =
        |moot: &Moot| [OWNER, ANN].map(|staff| moot.members[staff].client.applicants().len());
    let guest = moot.arrive(&invite);
    moot.wait(3);
    assert_eq!(waiting(&moot), [1, 1]);
    moot.command(guest, Command::Leave);
    moot.wait(1);
    moot.restart_with_records(ANN);
    moot.wait(20);
    assert_eq!((waiting(&moot), membership(&moot, guest)), ([0, 0], Membership::Outside));
    join(&mut moot, guest, &invite);
    moot.wait(3);
    assert_eq!(waiting(&moot), [1, 1]);
}

#[test]
fn someone_who_is_admitted_just_as_she_takes_her_request_back_leaves() {
    let mut moot = Moot::new();
    let invite = moot.invite();
    moot.members[OWNER].running = false;
    let guest = moot.arrive(&invite);
    moot.wait(3);
    moot.members[guest].running = false;
    moot.wake(OWNER);
    moot.wait(10);
    assert!(moot.fold(OWNER).is_member(Scope::Community, moot.key(guest)));
    moot.wake(guest);
    moot.command(guest, Command::Leave);
    moot.wait(30);
    assert_eq!(membership(&moot, guest), Membership::Left);
}

#[test]
fn an_invite_that_an_earlier_run_queued_is_not_made_with_nobody_to_see_its_link() {
    let mut moot = Moot::new();
    let relays = Vec::from_iter((0..3).map(|relay| moot.stop_relay(relay)));
    moot.command(OWNER, Command::Staff(StaffCommand::Invite(InviteTerms::default())));
    moot.wait(1);
    moot.relays = relays;
    moot.restart_with_records(OWNER);
    moot.wait(20);
    let owner = &moot.members[OWNER].client;
    assert_eq!((owner.view().invites().len(), owner.status().set_aside), (1, 1));
}

/// Relay 0 has missed the retraction, and is the first to show a steward its requests.
fn retract_behind_slow_relays(moot: &mut Moot, member: usize, retraction: Command) {
    moot.swallowing = vec![0];
    moot.command(member, retraction);
    moot.wait(5);
    (moot.members[member].running, moot.swallowing) = (false, Vec::new());
    moot.wait(30);
    let requests = moot.address.control.address(Place::Requests);
    withhold(moot, move |passing| passing.relay > 0 && passing.cause.reads(requests));
    moot.restart_with_records(OWNER);
}

fn hear_the_slow_relays(moot: &mut Moot) {
    moot.wait(8);
    withhold(moot, |_| false);
    moot.wake(OWNER);
    moot.wait(20);
}

#[test]
fn a_withdrawn_request_to_leave_is_not_granted() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    moot.members[OWNER].running = false;
    moot.command(MEG, Command::Leave);
    moot.wait(20);
    retract_behind_slow_relays(&mut moot, MEG, Command::Join(Box::new(invite)));
    hear_the_slow_relays(&mut moot);
    assert!(moot.fold(OWNER).is_member(Scope::Community, moot.key(MEG)));
}

#[test]
fn a_withdrawn_request_to_join_is_not_granted() {
    for (feeds, needs_approval) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut moot = Moot::on(3, feeds);
        let terms = InviteTerms { needs_approval, ..InviteTerms::default() };
        let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else {
            panic!()
        };
        moot.members[OWNER].running = false;
        let guest = moot.arrive(&invite);
        moot.wait(3);
        retract_behind_slow_relays(&mut moot, guest, Command::Leave);
        if needs_approval {
            moot.command(OWNER, Command::Staff(StaffCommand::Approve(vec![moot.key(guest)])));
        }
        hear_the_slow_relays(&mut moot);
        assert!(!moot.fold(OWNER).is_member(Scope::Community, moot.key(guest)));
    }
}

#[test]
fn a_request_that_was_taken_back_offline_and_granted_later_ends_in_a_leave() {
    for feeds in [false, true] {
        let mut moot = Moot::on(3, feeds);
        let invite = moot.invite();
        moot.members[OWNER].running = false;
        let guest = moot.arrive(&invite);
        moot.wait(30);
        moot.part(guest, 0..3);
        moot.command(guest, Command::Leave);
        moot.wait(60);
        moot.restart_with_records(OWNER);
        moot.wait(10);
        assert!(moot.fold(OWNER).is_member(Scope::Community, moot.key(guest)));
        moot.part(guest, [2]);
        moot.restart_with_records(guest);
        moot.members[guest].client.audit_sleeping_parts();
        moot.wait(60);
        assert_eq!(membership(&moot, guest), Membership::Left);
    }
}

#[test]
fn an_old_retraction_leaves_one_who_has_joined_elsewhere_after_her_admission() {
    for restarts in [true, false] {
        let mut moot = Moot::on(3, true);
        let invite = moot.invite();
        moot.members[OWNER].running = false;
        let laptop = moot.arrive(&invite);
        moot.wait(5);
        moot.part(laptop, 0..3);
        moot.command(laptop, Command::Leave);
        moot.restart_with_records(OWNER);
        moot.wait(25);
        let phone = moot.second_device(laptop);
        join(&mut moot, phone, &invite);
        moot.wait(10);
        moot.part(laptop, []);
        if restarts {
            moot.restart_with_records(laptop);
        }
        moot.members[laptop].client.audit_sleeping_parts();
        moot.wait(120);
        assert_eq!([laptop, phone].map(|it| membership(&moot, it)), [Membership::Member; 2]);
    }
}
