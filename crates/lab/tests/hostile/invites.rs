//! Who gets in by an invite after its maker's removal, a lockdown, or its expiry.

use std::time::Duration;

use folkmoot_client::{
    Command, Event, InviteTerms, Joining, Membership, Outcome, Refusal, Setting, StaffCommand,
};
use folkmoot_protocol::control::{Action, Admission, Field};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::request::{Ask, Endorsement};
use folkmoot_session::staff::Selection;

use crate::known_bug::known_bug;
use crate::moot::*;

fn invite_by(moot: &mut Moot, member: usize, terms: InviteTerms) -> Invite {
    match moot.order(member, StaffCommand::Invite(terms)) {
        Outcome::Invite(invite) => *invite,
        other => panic!("{other:?}"),
    }
}

/// A new account asks to join, with any date and without its client's checks.
fn ask_to_join(moot: &mut Moot, invite: &Invite, at: u64) -> MemberKey {
    let key = SecretKey::random(&mut moot.rng);
    let endorse = |by| Box::new(Endorsement::new(by, invite.address.community, key.public()));
    let (invite, identity) = (endorse(&invite.key()), endorse(&key));
    moot.ask_as_of(&key, at, Ask::Join { invite, identity, name: "Zed".into() });
    key.public()
}

fn membership(moot: &Moot, member: usize) -> Membership {
    moot.members[member].client.status().membership
}

fn queue(moot: &Moot) -> Vec<MemberKey> {
    moot.members[OWNER].client.applicants().iter().map(|applicant| applicant.member).collect()
}

#[test]
fn removing_someone_revokes_the_invites_that_they_made() {
    for bans in [true, false] {
        let mut moot = Moot::new();
        let (megs, owners) = (invite_by(&mut moot, MEG, InviteTerms::default()), moot.invite());
        // She cannot get round it by ending her term first.
        moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
        let (targets, reason) = (vec![moot.key(MEG)], String::new());
        if bans {
            moot.order(OWNER, StaffCommand::Ban { targets: targets.clone(), purge: false, reason });
            moot.order(OWNER, StaffCommand::Unban(targets));
        } else {
            moot.order(OWNER, StaffCommand::Kick { scope: Scope::Community, targets, reason });
        }
        let now = moot.unix_s();
        let scripted = ask_to_join(&mut moot, &megs, now);
        let (by_megs, by_owners) = (moot.arrive(&megs), moot.arrive(&owners));
        moot.wait(20);
        assert!(!moot.fold(OWNER).is_member(Scope::Community, scripted));
        assert_eq!(membership(&moot, by_megs), Membership::Joining(Joining::InviteRevoked));
        assert_eq!(membership(&moot, by_owners), Membership::Member);
        let listed = moot.members[OWNER].client.view().invites();
        assert!(listed.iter().all(|invite| invite.revoked == (invite.id == megs.id())));
    }
}

#[test]
fn an_invite_made_after_coming_back_works() {
    let mut moot = Moot::new();
    let (meg, term) = (moot.key(MEG), moot.fold(OWNER).terms(moot.key(MEG)).remove(0));
    moot.ban(OWNER, meg);
    let (rank, permissions) = (term.rank, term.permissions);
    moot.order(OWNER, StaffCommand::Grant { to: meg, rank, permissions, role: None });
    moot.wait(10);
    let invite = invite_by(&mut moot, MEG, InviteTerms::default());
    let newcomer = moot.arrive(&invite);
    moot.wait(10);
    assert_eq!(membership(&moot, newcomer), Membership::Member);
}

#[test]
fn requests_made_during_a_lockdown_stay_in_the_queue() {
    for steward_online in [true, false] {
        let mut moot = Moot::new();
        let invite = moot.invite();
        moot.set(MEG, Field::Lockdown, Setting::Number(moot.unix_s()));
        moot.members[OWNER].running = steward_online;
        let raider = moot.arrive(&invite);
        moot.wait(5);
        moot.set(MEG, Field::Lockdown, Setting::Number(0));
        if !steward_online {
            moot.restart(OWNER);
        }
        let later = moot.arrive(&invite);
        moot.wait(60);
        assert_eq!(membership(&moot, raider), Membership::Joining(Joining::AwaitingApproval));
        assert_eq!(membership(&moot, later), Membership::Member);
        assert_eq!(queue(&moot), [moot.key(raider)]);

        moot.order(OWNER, StaffCommand::Approve(queue(&moot)));
        moot.wait(5);
        assert_eq!(membership(&moot, raider), Membership::Member);
    }
}

#[test]
fn dating_a_request_ahead_does_not_get_it_past_a_lockdown() {
    let mut moot = Moot::new();
    let invite = moot.invite();
    moot.set(MEG, Field::Lockdown, Setting::Number(moot.unix_s()));
    let tomorrow = moot.unix_s() + 86_400;
    let raider = ask_to_join(&mut moot, &invite, tomorrow);
    moot.wait(5);
    moot.set(MEG, Field::Lockdown, Setting::Number(0));
    moot.wait(20);
    assert_eq!(queue(&moot), [raider]);
}

#[test]
fn a_request_that_outlives_its_invite_waits_for_approval() {
    let mut moot = Moot::new();
    let terms = InviteTerms { valid_for_s: Some(8), ..InviteTerms::default() };
    let invite = invite_by(&mut moot, OWNER, terms);
    moot.members[OWNER].running = false;
    let (in_time, asked) = (moot.arrive(&invite), moot.unix_s());
    moot.wait(12);
    moot.command(in_time, Command::Join(Box::new(invite.clone())));
    let too_late = moot.arrive(&invite);
    let backdated = ask_to_join(&mut moot, &invite, asked + 1);
    moot.restart(OWNER);
    moot.wait(30);
    assert_eq!(membership(&moot, in_time), Membership::Joining(Joining::AwaitingApproval));
    assert_eq!(membership(&moot, too_late), Membership::Joining(Joining::InviteExpired));
    assert_eq!(queue(&moot), [moot.key(in_time), backdated]);

    moot.order(OWNER, StaffCommand::Approve(vec![moot.key(in_time)]));
    moot.set(OWNER, Field::InviteRevoked(invite.id()), Setting::Flag(true));
    moot.wait(5);
    assert_eq!(membership(&moot, in_time), Membership::Member);
    assert!(queue(&moot).is_empty() && !moot.fold(OWNER).is_member(Scope::Community, backdated));
}

#[test]
fn a_default_invite_admits_only_so_many() {
    let mut moot = Moot::on(1, true);
    let invite = moot.invite();
    (ANN..=YUL).for_each(|member| moot.members[member].running = false);
    for _ in 0..3 {
        let now = moot.unix_s();
        (0..70).for_each(|_| _ = ask_to_join(&mut moot, &invite, now));
        moot.wait(3);
    }
    assert_eq!(moot.fold(OWNER).invite_uses(invite.id()), 100);
}

#[test]
fn a_limited_invite_needs_approval_while_someone_who_came_by_it_is_banned() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    let [raider, pardoned] = [(); 2].map(|()| moot.arrive(&invite));
    moot.wait(5);
    [raider, pardoned].into_iter().for_each(|member| _ = moot.ban(MEG, moot.key(member)));
    let other = moot.invite();
    let (disguise, stranger) = (moot.arrive(&invite), moot.arrive(&other));
    moot.order(OWNER, StaffCommand::Unban(vec![moot.key(pardoned)]));
    moot.wait(10);
    moot.command(pardoned, Command::Join(Box::new(invite.clone())));
    moot.wait(60);
    assert_eq!(membership(&moot, disguise), Membership::Joining(Joining::AwaitingApproval));
    assert_eq!(queue(&moot), [moot.key(disguise)]);
    assert_eq!(membership(&moot, stranger), Membership::Member);
    assert_eq!(membership(&moot, pardoned), Membership::Member);
    let listed = moot.members[YUL].client.view().invites();
    assert!(listed.iter().all(|each| each.needs_approval == (each.id != other.id())));

    moot.order(OWNER, StaffCommand::Unban(vec![moot.key(raider)]));
    moot.wait(5);
    assert_eq!(membership(&moot, disguise), Membership::Member);
}

/// Links are passed round in the chat, so Xan may have any that was made in his time.
#[test]
fn a_ban_makes_every_earlier_limited_invite_need_approval() {
    let mut moot = Moot::on(3, true);
    let seen = moot.invite();
    let never_a_member = SecretKey::random(&mut moot.rng).public();
    moot.ban(MEG, never_a_member);
    let friend = moot.arrive(&seen);
    moot.wait(10);
    assert_eq!(membership(&moot, friend), Membership::Member);

    moot.ban(MEG, moot.key(XAN));
    let disguise = moot.arrive(&seen);
    moot.wait(60);
    assert_eq!(membership(&moot, disguise), Membership::Joining(Joining::AwaitingApproval));
    assert_eq!(queue(&moot), [moot.key(disguise)]);
    assert!(moot.members[MEG].client.applicants()[0].invite_predates_ban);
}

#[test]
fn a_raids_selection_includes_those_who_have_left() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    let raiders = [(); 2].map(|()| moot.arrive(&invite));
    moot.wait(5);
    moot.command(raiders[1], Command::Leave);
    moot.wait(30);
    assert_eq!(membership(&moot, raiders[1]), Membership::Left);
    let raid = Selection { invite: Some(invite.id()), ..Selection::default() };
    let chosen = raid.members(&moot.members[MEG].client.view());
    assert_eq!(
        Vec::from_iter(chosen.iter().map(|each| each.key)),
        raiders.map(|each| moot.key(each))
    );
}

#[test]
fn approvals_do_not_take_an_invite_past_its_limit() {
    let mut moot = Moot::on(3, true);
    let terms = InviteTerms { max_uses: Some(2), needs_approval: true, ..InviteTerms::default() };
    let invite = invite_by(&mut moot, OWNER, terms);
    let [first, second, third] = [(); 3].map(|()| moot.arrive(&invite));
    moot.wait(5);
    moot.command(MEG, Command::Staff(StaffCommand::Approve(queue(&moot))));
    moot.wait(5);
    assert_eq!((moot.fold(OWNER).invite_uses(invite.id()), queue(&moot).len()), (0, 3));
    let refusal = Refusal::TooFewUses { invite: invite.id(), left: 2, applicants: 3 };
    let is_told = |event: &Event| matches!(event, Event::Finished { result: Err(told), .. } if *told == refusal);
    assert!(moot.members[MEG].events.iter().any(is_told));

    moot.order(MEG, StaffCommand::Approve(vec![moot.key(first), moot.key(third)]));
    moot.wait(5);
    let used_up = Membership::Joining(Joining::InviteUsedUp);
    assert_eq!(
        [first, second, third].map(|each| membership(&moot, each)),
        [Membership::Member, used_up, Membership::Member]
    );
}

#[test]
fn nor_do_two_approvals_at_the_same_moment() {
    for (feeds, meg_lag_ms, later_ticks) in
        [(true, 100, 0), (false, 100, 0), (true, 100, 3), (true, 900, 0), (true, 900, 30)]
    {
        let mut moot = Moot::on(8, feeds);
        let terms = InviteTerms { max_uses: Some(1), needs_approval: true, ..Default::default() };
        let invite = invite_by(&mut moot, OWNER, terms);
        let applicants = [(); 2].map(|()| moot.arrive(&invite));
        moot.members[ANN].lag = Duration::from_millis(100);
        moot.members[MEG].lag = Duration::from_millis(meg_lag_ms);
        for staff in [ANN, MEG] {
            moot.command(staff, Command::Typing);
            moot.members[staff].events.clear();
        }
        moot.wait(10);
        for (staff, applicant) in [ANN, MEG].into_iter().zip(applicants) {
            moot.command(staff, Command::Staff(StaffCommand::Approve(vec![moot.key(applicant)])));
            (0..later_ticks).for_each(|_| moot.tick());
        }
        moot.wait(60);
        let is_in = applicants.map(|each| membership(&moot, each) == Membership::Member);
        let has_keys =
            applicants.map(|each| moot.members[each].client.view().keyring().known_epochs() > 0);
        let is_reported = [ANN, MEG].map(|staff| {
            let mut events = moot.members[staff].events.iter();
            events.any(|event| matches!(event, Event::Finished { result: Ok(_), .. }))
        });
        let case = (feeds, meg_lag_ms, later_ticks);
        assert_ne!(is_in[0], is_in[1], "{case:?}: {is_in:?}");
        assert_eq!((has_keys, is_reported), (is_in, is_in), "{case:?}");
    }
}

/// Ann and Meg each approve another applicant for an invite's only place. `meanwhile` happens so many ticks later.
/// Gives how many of the two have ever been members or held a key.
fn let_in_by_rivals(ticks: u32, meanwhile: impl Fn(&mut Moot)) -> (Moot, [usize; 2], usize) {
    let mut moot = Moot::on(3, true);
    let terms = InviteTerms { max_uses: Some(1), needs_approval: true, ..Default::default() };
    let invite = invite_by(&mut moot, OWNER, terms);
    let applicants = [(); 2].map(|()| moot.arrive(&invite));
    for staff in [ANN, MEG] {
        moot.members[staff].lag = Duration::from_millis(100);
        moot.command(staff, Command::Typing);
    }
    moot.wait(10);
    for (staff, applicant) in [ANN, MEG].into_iter().zip(applicants) {
        moot.command(staff, Command::Staff(StaffCommand::Approve(vec![moot.key(applicant)])));
    }
    (0..ticks).for_each(|_| moot.tick());
    meanwhile(&mut moot);
    moot.wait(90);
    let got_in = |&&each: &&usize| {
        !moot.fold(OWNER).admissions(Scope::Community, moot.key(each)).is_empty()
            || moot.members[each].client.view().keyring().known_epochs() > 0
    };
    let count = applicants.iter().filter(got_in).count();
    (moot, applicants, count)
}

#[test]
fn nor_if_the_rivals_go_offline_at_any_step() {
    for ticks in (0..60).step_by(6) {
        for gone in [&[ANN][..], &[MEG], &[ANN, MEG]] {
            let vanish =
                |moot: &mut Moot| gone.iter().for_each(|&it| moot.members[it].running = false);
            assert!(let_in_by_rivals(ticks, vanish).2 <= 1, "{gone:?} after {ticks} ticks");
        }
    }
}

/// This is why a claim cannot lapse.
#[test]
fn nor_if_an_admission_lies_on_a_device_that_is_offline() {
    for ticks in (0..60).step_by(6) {
        let mut moot = Moot::on(3, true);
        let terms = InviteTerms { max_uses: Some(1), needs_approval: true, ..Default::default() };
        let invite = invite_by(&mut moot, OWNER, terms);
        let applicants = [(); 2].map(|()| moot.arrive(&invite)).map(|each| moot.key(each));
        moot.members[ANN].lag = Duration::from_millis(100);
        moot.wait(10);
        moot.command(ANN, Command::Staff(StaffCommand::Approve(vec![applicants[0]])));
        (0..ticks).for_each(|_| moot.tick());
        moot.swallowing = vec![0, 1, 2];
        moot.wait(2);
        crate::moves::stop(&mut moot, [ANN]);
        moot.swallowing.clear();
        moot.wait(90);
        moot.command(OWNER, Command::Staff(StaffCommand::Approve(vec![applicants[1]])));
        moot.wait(20);
        moot.restart_with_records(ANN);
        moot.wait(20);
        let is_in = |&key: &_| moot.fold(OWNER).is_member(Scope::Community, key);
        assert_eq!(applicants.into_iter().filter(is_in).count(), 1, "after {ticks} ticks");
    }
}

#[test]
fn nor_does_a_rotation_beside_them_give_the_loser_a_key() {
    for ticks in (0..60).step_by(6) {
        let rotation = Command::Staff(StaffCommand::Rotate(Scope::Community));
        let rotate = |moot: &mut Moot| moot.command(OWNER, rotation.clone());
        assert_eq!(let_in_by_rivals(ticks, rotate).2, 1, "after {ticks} ticks");
    }
}

#[test]
fn a_place_that_a_vanished_steward_has_claimed_still_goes_to_someone() {
    for ticks in (0..90).step_by(5) {
        let mut moot = Moot::on(3, true);
        let invite =
            invite_by(&mut moot, OWNER, InviteTerms { max_uses: Some(1), ..Default::default() });
        moot.members[OWNER].lag = Duration::from_millis(100);
        let now = moot.unix_s();
        let mut applicants = vec![ask_to_join(&mut moot, &invite, now)];
        (0..ticks).for_each(|_| moot.tick());
        moot.members[OWNER].running = false;
        moot.wait(5);
        applicants.extend([(); 3].map(|()| ask_to_join(&mut moot, &invite, now + 5)));
        moot.members[ANN].is_steward = true;
        moot.restart_with_records(ANN);
        moot.wait(60);
        applicants.retain(|&each| moot.fold(ANN).is_member(Scope::Community, each));
        assert_eq!(applicants.len(), 1, "after {ticks} ticks");
    }
}

#[test]
fn staff_can_open_it_again_until_the_next_ban() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    let raider = moot.arrive(&invite);
    moot.wait(5);
    moot.ban(MEG, moot.key(raider));
    moot.set(MEG, Field::InviteNeedsApproval(invite.id()), Setting::Flag(false));
    let second = moot.arrive(&invite);
    moot.wait(5);
    assert_eq!(membership(&moot, second), Membership::Member);
    // Leaving first is no way round it.
    moot.command(second, Command::Leave);
    moot.wait(10);
    moot.ban(MEG, moot.key(second));
    let backdated = ask_to_join(&mut moot, &invite, 1);
    moot.wait(5);
    assert_eq!(queue(&moot), [backdated]);
}

#[test]
fn one_ban_does_not_close_an_invite_with_no_limit() {
    let mut moot = Moot::on(3, true);
    let terms = InviteTerms { max_uses: None, ..InviteTerms::default() };
    let invite = invite_by(&mut moot, OWNER, terms);
    let raider = moot.arrive(&invite);
    moot.wait(5);
    moot.ban(MEG, moot.key(raider));
    let newcomer = moot.arrive(&invite);
    moot.wait(5);
    assert_eq!(membership(&moot, newcomer), Membership::Member);
}

/// The spare is on no list of members when its owner is banned, so staff have no reason to ban it too.
#[test]
fn a_spare_account_that_joined_and_left_needs_approval_too() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    let [raider, spare] = [(); 2].map(|()| moot.arrive(&invite));
    moot.wait(5);
    moot.command(spare, Command::Leave);
    moot.wait(30);
    moot.ban(MEG, moot.key(raider));
    moot.wait(10);
    moot.command(spare, Command::Join(Box::new(invite)));
    moot.wait(120);
    assert_eq!(membership(&moot, spare), Membership::Joining(Joining::AwaitingApproval));

    moot.order(OWNER, StaffCommand::Approve(queue(&moot)));
    moot.wait(120);
    assert_eq!(membership(&moot, spare), Membership::Member);
}

/// Meg may first admit a made-up account by the owner's invite, and ban it. She is then kicked.
fn newcomer_after_meg(meg_meddles: bool, is_reopened: bool) -> Membership {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    if meg_meddles {
        let member = SecretKey::random(&mut moot.rng).public();
        let (scope, members) = (Scope::Community, vec![Admission::new(member, None)]);
        let admit = Action::Admit { scope, invite: Some(invite.id()), members, names: None };
        for action in [admit, Action::Ban { targets: vec![member], purge: false, reason: None }] {
            moot.forge(MEG, moot.draft(MEG, action));
            moot.wait(2);
        }
    }
    let (targets, reason) = (vec![moot.key(MEG)], String::new());
    moot.order(OWNER, StaffCommand::Kick { scope: Scope::Community, targets, reason });
    if is_reopened {
        moot.set(OWNER, Field::InviteNeedsApproval(invite.id()), Setting::Flag(false));
    }
    let newcomer = moot.arrive(&invite);
    moot.wait(30);
    membership(&moot, newcomer)
}

/// A limit in the threat model: it looks just like a real raider's ban.
#[test]
fn a_made_up_ban_makes_an_invite_need_approval_until_it_is_reopened() {
    assert_eq!(newcomer_after_meg(false, false), Membership::Member);
    assert_eq!(newcomer_after_meg(true, true), Membership::Member);
    let newcomer = newcomer_after_meg(true, false);
    assert!(matches!(
        newcomer,
        Membership::Member | Membership::Joining(Joining::AwaitingApproval)
    ));
    known_bug("made-up-ban-closes-an-invite", newcomer == Membership::Member);
}

/// In the log this is just what Meg's made-up ban looks like.
#[test]
fn a_real_ban_still_closes_an_invite_once_the_steward_who_admitted_and_banned_is_removed() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    (moot.members[OWNER].running, moot.members[MEG].is_steward) = (false, true);
    moot.restart_with_records(MEG);
    let raider = moot.arrive(&invite);
    moot.wait(30);
    assert_eq!(membership(&moot, raider), Membership::Member);
    moot.ban(MEG, moot.key(raider));
    moot.wake(OWNER);
    moot.wait(10);
    moot.ban(OWNER, moot.key(MEG));
    let disguise = moot.arrive(&invite);
    moot.wait(30);
    assert_eq!(membership(&moot, disguise), Membership::Joining(Joining::AwaitingApproval));
}

#[test]
fn a_last_place_that_two_vanished_rivals_have_claimed_can_still_be_given() {
    let is_given = |ticks| {
        let vanish = |moot: &mut Moot| crate::moves::stop(moot, [ANN, MEG]);
        let (mut moot, applicants, admitted) = let_in_by_rivals(ticks, vanish);
        admitted == 1
            || applicants.into_iter().any(|applicant| {
                let key = moot.key(applicant);
                moot.command(OWNER, Command::Staff(StaffCommand::Approve(vec![key])));
                moot.wait(60);
                moot.fold(OWNER).is_member(Scope::Community, key)
            })
    };
    assert!(is_given(300));
    known_bug("invites-last-place", (0..60).step_by(6).all(is_given));
}

#[test]
fn whoever_waits_in_a_lockdown_stays_in_the_queue_when_the_raids_invite_is_revoked() {
    let mut moot = Moot::new();
    let invite = moot.invite();
    moot.set(OWNER, Field::Lockdown, Setting::Number(moot.unix_s()));
    let (nina, asked_at) = (moot.arrive(&invite), moot.unix_s());
    moot.wait(10);
    moot.set(OWNER, Field::InviteRevoked(invite.id()), Setting::Flag(true));
    moot.wait(10);
    let late = moot.arrive(&invite);
    moot.wait(10);
    moot.set(OWNER, Field::Lockdown, Setting::Number(0));
    moot.restart_with_records(nina);
    moot.restart_with_records(MEG);
    moot.wait(30);
    for staff in [OWNER, MEG] {
        let waiting = moot.members[staff].client.applicants();
        let waiting = Vec::from_iter(
            waiting.iter().map(|it| (it.member, it.invite_revoked, it.asked_at >= asked_at)),
        );
        assert_eq!(waiting, [(moot.key(nina), true, true)]);
    }
    let standing = |moot: &Moot, who: usize| moot.members[who].client.status().membership;
    assert_eq!(standing(&moot, nina), Membership::Joining(Joining::AwaitingApproval));
    assert_eq!(standing(&moot, late), Membership::Joining(Joining::InviteRevoked));
    moot.order(MEG, StaffCommand::Approve(vec![moot.key(nina)]));
    moot.wait(10);
    assert_eq!(standing(&moot, nina), Membership::Member);
}
