//! What a new owner is told beforehand, and what she can put right afterwards.

use folkmoot_client::{Command, InviteTerms, Outcome, Setting, StaffCommand, Succession, Theft};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::invite::Invite;
use folkmoot_session::{audit, staff};

use crate::member_roles::view;
use crate::moot::*;
use crate::moves::{VAULT, stop};
use crate::old_decisions::set_steward;
use crate::private_channels::{remove, vault};
use crate::successions::{last_entry, paper, try_to_succeed};

fn theft_from_now(moot: &Moot) -> Theft {
    Theft { last_good: last_entry(moot).unwrap(), bans: Vec::new() }
}

fn make_yul_the_owner(moot: &mut Moot, by: usize, theft: Option<Theft>) {
    set_steward(moot, YUL, true);
    try_to_succeed(moot, by, Succession { paper: paper(moot), heir: moot.key(YUL), theft })
        .unwrap();
}

fn invite_with_approval(moot: &mut Moot) -> Invite {
    let terms = InviteTerms { needs_approval: true, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    *invite
}

#[test]
fn a_take_bans_whom_the_thief_let_past_approval() {
    let mut moot = Moot::on(3, true);
    let invite = invite_with_approval(&mut moot);
    let (theft, guest) = (theft_from_now(&moot), moot.arrive(&invite));
    set_steward(&mut moot, OWNER, false);
    set_steward(&mut moot, MEG, true);
    moot.order(OWNER, staff::reopen([invite.id()]));
    moot.wait(10);
    make_yul_the_owner(&mut moot, YUL, Some(theft));
    assert!(moot.fold(ANN).is_banned(moot.key(guest)));
}

#[test]
fn a_take_lists_whom_it_lets_back_into_a_private_channel() {
    let mut moot = vault(true, true);
    let theft = theft_from_now(&moot);
    remove(&mut moot, OWNER, XAN);
    moot.wait(2);
    let fallout = view(&moot, YUL).fallout(&paper(&moot).unwrap(), &theft).unwrap();
    assert_eq!(fallout.restored, [moot.key(XAN)]);
}

#[test]
fn an_heir_sees_the_requests_from_before_her_time() {
    for by in [OWNER, YUL] {
        let mut moot = Moot::on(3, true);
        moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
        let invite = invite_with_approval(&mut moot);
        let nina = moot.arrive(&invite);
        moot.wait(10);
        stop(&mut moot, [nina, ANN].into_iter().chain((by == YUL).then_some(OWNER)));
        make_yul_the_owner(&mut moot, by, None);
        assert_eq!(moot.members[YUL].client.applicants().len(), 1, "by {by}");
    }
}

#[test]
fn a_void_private_channel_can_be_reissued_from_outside() {
    let mut moot = Moot::on(3, true);
    let (theft, name) = (theft_from_now(&moot), Setting::Text("vault".into()));
    let members = vec![moot.key(OWNER), moot.key(XAN)];
    moot.order(OWNER, StaffCommand::AddToChannel { channel: VAULT, members });
    moot.set(OWNER, Field::ChannelName(VAULT), name.clone());
    make_yul_the_owner(&mut moot, YUL, Some(theft));
    let heirs = view(&moot, YUL);
    let naming = heirs.authority().all_edits(Field::ChannelName(VAULT)).next().unwrap();
    moot.order(YUL, StaffCommand::AddToChannel { channel: VAULT, members: vec![moot.key(XAN)] });
    moot.order(YUL, audit::reissue(&heirs, naming.id()).unwrap());
    moot.wait(5);
    assert_eq!(view(&moot, XAN).setting(Field::ChannelName(VAULT)), Some(name));
}

#[test]
fn a_hand_over_drops_no_wake_up() {
    for feeds in crate::traffic::BOTH_KINDS {
        let mut moot = crate::member_roles::audited(3, feeds);
        moot.command(YUL, Command::Unfollow(moot.general()));
        let gift = Succession { paper: paper(&moot), heir: moot.key(ANN), theft: None };
        try_to_succeed(&mut moot, OWNER, gift).unwrap();
        crate::old_decisions::set_steward(&mut moot, ANN, true);
        moot.wait(30);
        assert_eq!(moot.members[YUL].client.status().hold, None);
    }
}
