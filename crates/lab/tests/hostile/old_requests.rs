//! A request waits for its answer, however long that takes and however many others come.

use folkmoot_client::{Command, InviteTerms, Outcome, StaffCommand};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::request::Ask;
use folkmoot_protocol::wire::Place;

use crate::flooder::Flooder;
use crate::member_roles::{give, role, view};
use crate::moot::*;
use crate::moves::{Move, stop};
use crate::traffic::BOTH_KINDS;

/// She asks by an invite that needs approval and never expires, and goes offline.
fn applicant(moot: &mut Moot) -> usize {
    let terms = InviteTerms { needs_approval: true, valid_for_s: None, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    let nina = moot.arrive(&invite);
    moot.wait(5);
    stop(moot, [nina]);
    nina
}

fn assert_listed_and_approved(moot: &mut Moot, nina: usize) {
    moot.restart_with_records(OWNER);
    let device = moot.second_device(MEG);
    moot.wait(15);
    assert_eq!([OWNER, device].map(|staff| moot.members[staff].client.applicants().len()), [1, 1]);
    // A device that has read that far has the request on its disk.
    moot.pass_days(8);
    moot.restart_with_records(device);
    moot.order(device, StaffCommand::Approve(vec![moot.key(nina)]));
}

#[test]
fn an_applicant_does_not_vanish_after_a_week() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let nina = applicant(&mut moot);
        moot.pass_days(8);
        assert_listed_and_approved(&mut moot, nina);
    }
}

#[test]
fn a_raid_buries_no_applicant() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let nina = applicant(&mut moot);
        stop(&mut moot, OWNER..=YUL);
        for _ in 0..2_100 {
            moot.ask(XAN, Ask::Retract);
            moot.tick();
        }
        assert_listed_and_approved(&mut moot, nina);
    }
}

#[test]
fn nor_does_junk_under_the_key_of_her_own_invite() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let terms = InviteTerms { needs_approval: true, ..InviteTerms::default() };
        let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else {
            panic!()
        };
        stop(&mut moot, OWNER..=YUL);
        let addresses = vec![moot.address.control.address(Place::Requests); 50];
        let flooder = Flooder::at(&mut moot, addresses, Some(invite.key()));
        let flooder = Flooder { bytes: 10_000, ..flooder };
        flooder.strike(&mut moot);
        moot.wait(2);
        let nina = moot.arrive(&invite);
        moot.wait(5);
        stop(&mut moot, [nina]);
        flooder.strike(&mut moot);
        moot.wait(3_600);
        for run in 0..2 {
            moot.restart_with_records(OWNER);
            moot.wait(5);
            assert!(lists_only(&moot, nina), "run {run}, feeds: {feeds}");
        }
    }
}

#[test]
fn leaves_and_picks_outlast_a_week_and_so_does_taking_them_back() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let (role, invite) = (role(&mut moot, "Strikers", true), moot.invite());
        give(&mut moot, OWNER, role, &[ANN]);
        stop(&mut moot, [OWNER]);
        moot.command(MEG, Command::PickRole { role, on: true });
        moot.command(ANN, Command::PickRole { role, on: false });
        [XAN, YUL].into_iter().for_each(|member| moot.command(member, Command::Leave));
        moot.wait(5);
        moot.command(YUL, Command::Join(invite.into()));
        moot.wait(5);
        moot.pass_days(8);
        moot.restart_with_records(OWNER);
        moot.wait(20);
        let view = view(&moot, OWNER);
        assert_eq!([MEG, ANN].map(|member| view.holds(moot.key(member), role)), [true, false]);
        let is_in = |member| view.authority().is_member(Scope::Community, moot.key(member));
        assert_eq!([XAN, YUL].map(is_in), [false, true]);
    }
}

#[test]
fn a_stored_request_does_not_outlive_its_retraction() {
    let mut moot = Moot::on(3, true);
    moot.boast = Box::new(|_, info| info.features.retention_s = Some(2 * 24 * 3600));
    let invite = moot.invite();
    stop(&mut moot, [OWNER]);
    moot.command(YUL, Command::Leave);
    moot.wait(2);
    moot.restart_with_records(ANN);
    moot.wait(5);
    stop(&mut moot, [ANN]);
    moot.command(YUL, Command::Join(invite.into()));
    moot.wait(5);
    moot.pass_days(8);
    // Both have expired.
    let address = moot.address.control.address(Place::Requests);
    for relay in moot.relays.iter_mut().flatten() {
        relay.delete_at(address);
    }
    moot.members[ANN].is_steward = true;
    moot.restart_with_records(ANN);
    moot.wait(20);
    assert!(moot.fold(ANN).is_member(Scope::Community, moot.key(YUL)));
    assert_eq!(moot.members[ANN].client.status().hold, None);
}

#[test]
fn a_move_drops_no_request() {
    let is_listed = |moves: bool| {
        let mut moot = Moot::on(3, true);
        applicant(&mut moot);
        if moves {
            Move::new(&mut moot).in_full();
        }
        moot.restart_with_records(OWNER);
        let device = moot.second_device(MEG);
        moot.wait(60);
        assert_eq!(moot.members[device].client.status().hold, None);
        [OWNER, device].map(|staff| moot.members[staff].client.applicants().len()) == [1, 1]
    };
    assert!(is_listed(false));
    assert!(is_listed(true));
}

#[test]
fn a_move_copies_an_old_request_and_none_that_was_taken_back() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let (nina, gone) = (applicant(&mut moot), applicant(&mut moot));
        moot.ask(gone, Ask::Retract);
        for _ in 0..600 {
            moot.ask(XAN, Ask::Retract);
            moot.tick();
        }
        moot.pass_days(8);
        moot.restart_with_records(OWNER);
        Move::new(&mut moot).in_full();
        assert_listed_and_approved(&mut moot, nina);
    }
}

#[test]
fn a_move_drops_no_retraction_of_what_a_relay_that_stays_has() {
    let mut moot = Moot::on(3, true);
    let (nina, invite) = (applicant(&mut moot), moot.invite());
    stop(&mut moot, [OWNER]);
    moot.command(YUL, Command::Leave);
    moot.wait(5);
    moot.swallowing = vec![2];
    moot.ask(nina, Ask::Retract);
    moot.command(YUL, Command::Join(invite.into()));
    moot.wait(5);
    stop(&mut moot, [YUL]);
    moot.swallowing.clear();
    moot.restart_with_records(OWNER);
    let mut change = Move::new(&mut moot);
    change.list(0..5, 0..0);
    change.finish(Command::Fill(crate::moves::urls(3..5)));
    change.list(2..5, 0..2);
    assert_eq!(change.finish(Command::CopyFromFormerRelays), Outcome::Owed(Vec::new()));
    change.list(2..5, 0..0);
    drop(change);
    moot.restart_with_records(OWNER);
    moot.wait(60);
    assert!(moot.fold(OWNER).is_member(Scope::Community, moot.key(YUL)));
    assert_eq!(moot.members[OWNER].client.applicants().len(), 0);
}

/// Two apply, and one takes that back amid so many bytes of other requests. Gives the other, once the owner has started.
fn after_a_flood(before_the_retraction: usize, after: usize) -> (Moot, usize) {
    let mut moot = Moot::on(1, true);
    let [nina, gone] = [(); 2].map(|()| applicant(&mut moot));
    stop(&mut moot, (OWNER..=YUL).chain([gone]));
    let epochs = vec![moot.epoch(); folkmoot_protocol::limits::MAX_EPOCHS_ASKED];
    let flood = |moot: &mut Moot, bytes: usize| {
        for _ in 0..bytes / size_of_val(&epochs[..]) {
            moot.ask(XAN, Ask::Keys { epochs: epochs.clone(), rubbish: false });
            moot.tick();
        }
    };
    flood(&mut moot, before_the_retraction);
    moot.ask(gone, Ask::Retract);
    flood(&mut moot, after);
    moot.restart(OWNER);
    (moot, nina)
}

fn lists_only(moot: &Moot, applicant: usize) -> bool {
    let listed = moot.members[OWNER].client.applicants();
    listed.iter().map(|each| each.member).eq([moot.key(applicant)])
}

#[test]
fn a_raid_of_any_size_buries_no_applicant() {
    for bytes in [1 << 20, 64 << 20] {
        let (mut moot, nina) = after_a_flood(bytes / 2, bytes / 2);
        moot.wait(60);
        assert!(lists_only(&moot, nina), "{bytes} bytes");
    }
}

#[test]
fn nor_does_it_for_a_device_that_stops_before_it_has_read_it_all() {
    let (mut moot, nina) = after_a_flood(0, 64 << 20);
    moot.pass_days(1);
    moot.restart_with_records(OWNER);
    moot.wait(15);
    moot.restart_with_records(OWNER);
    moot.wait(5);
    assert!(moot.members[OWNER].client.status().has_unread_requests);
    moot.wait(55);
    assert!(lists_only(&moot, nina) && !moot.members[OWNER].client.status().has_unread_requests);
}

#[test]
fn short_runs_read_a_flood_between_them_and_remember_its_retractions() {
    let (mut moot, nina) = after_a_flood(56 << 20, 4 << 20);
    moot.pass_days(1);
    for _ in 0..8 {
        moot.restart_with_records(OWNER);
        moot.wait(15);
    }
    assert!(lists_only(&moot, nina) && !moot.members[OWNER].client.status().has_unread_requests);
}
