//! What a new owner is told beforehand, and what she can put right afterwards.

use folkmoot_client::{Command, InviteTerms, Outcome, Setting, StaffCommand, Succession, Theft};
use folkmoot_protocol::control::{Action, Admission, Draft, Field, Rank};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::invite::Invite;
use folkmoot_session::{audit, staff};

use crate::member_roles::{channel, give, role, view};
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

/// `before` is played ahead of the theft, and `by_the_thief` after it. Meg's steward then admits a guest by an invite of hers.
fn is_the_guest_banned(
    terms: InviteTerms,
    before: impl FnOnce(&mut Moot, &Invite),
    by_the_thief: impl FnOnce(&mut Moot, &Invite),
) -> bool {
    let mut moot = Moot::on(3, true);
    let Outcome::Invite(invite) = moot.order(MEG, StaffCommand::Invite(terms)) else { panic!() };
    before(&mut moot, &invite);
    moot.wait(10);
    set_steward(&mut moot, OWNER, false);
    set_steward(&mut moot, MEG, true);
    let theft = theft_from_now(&moot);
    by_the_thief(&mut moot, &invite);
    moot.wait(2);
    let guest = moot.arrive(&invite);
    moot.wait(10);
    assert!(view(&moot, ANN).member(moot.key(guest)).is_some());
    make_yul_the_owner(&mut moot, YUL, Some(theft));
    moot.fold(ANN).is_banned(moot.key(guest))
}

fn lockdown(moot: &mut Moot, is_on: bool) {
    moot.set(OWNER, Field::Lockdown, Setting::Number(if is_on { moot.unix_s() } else { 0 }));
}

fn ban_xan(moot: &mut Moot, _: &Invite) {
    moot.ban(OWNER, moot.key(XAN));
}

fn reopen(moot: &mut Moot, invite: &Invite) {
    moot.order(OWNER, staff::reopen([invite.id()]));
}

#[test]
fn a_take_keeps_no_guest_by_an_invite_that_a_ban_closed() {
    assert!(is_the_guest_banned(InviteTerms::default(), ban_xan, reopen));
    let pardon = |moot: &mut Moot, _: &Invite| {
        _ = moot.order(OWNER, StaffCommand::Unban(vec![moot.key(XAN)]))
    };
    assert!(is_the_guest_banned(InviteTerms::default(), ban_xan, pardon));
}

#[test]
fn a_take_keeps_nobody_whom_the_thief_let_past_a_lockdown() {
    assert!(is_the_guest_banned(
        InviteTerms::default(),
        |it, _| lockdown(it, true),
        |it, _| lockdown(it, false)
    ));
}

#[test]
fn a_take_keeps_nobody_whom_the_thief_let_past_an_invites_limits() {
    let brief = InviteTerms { valid_for_s: Some(5), ..InviteTerms::default() };
    assert!(is_the_guest_banned(
        brief,
        |_, _| {},
        |moot, invite| { moot.set(OWNER, Field::InviteExpiry(invite.id()), Setting::Number(0)) }
    ));
    let single = InviteTerms { max_uses: Some(1), ..InviteTerms::default() };
    assert!(is_the_guest_banned(
        single,
        |moot, invite| _ = moot.arrive(invite),
        |moot, invite| { moot.set(OWNER, Field::InviteMaxUses(invite.id()), Setting::Number(9)) }
    ));
}

#[test]
fn a_take_bans_nobody_who_would_have_got_in_without_the_thief() {
    assert!(!is_the_guest_banned(
        InviteTerms::default(),
        |_, _| {},
        |moot, invite| {
            lockdown(moot, true);
            lockdown(moot, false);
            ban_xan(moot, invite);
            reopen(moot, invite);
            moot.set(OWNER, Field::InviteMaxUses(invite.id()), Setting::Number(900));
        }
    ));
}

#[test]
fn a_later_ban_bans_no_approved_member() {
    let mut moot = Moot::on(3, true);
    let Outcome::Invite(invite) = moot.order(MEG, StaffCommand::Invite(Default::default())) else {
        panic!()
    };
    ban_xan(&mut moot, &invite);
    set_steward(&mut moot, OWNER, false);
    let (theft, pup) = (theft_from_now(&moot), moot.key(40));
    moot.order(OWNER, crate::old_decisions::grant(pup, Rank::MODERATOR));
    let nina = moot.arrive(&invite);
    moot.wait(5);
    moot.order(MEG, StaffCommand::Approve(vec![moot.key(nina)]));
    make_yul_the_owner(&mut moot, YUL, Some(theft));
    moot.ban(MEG, pup);
    moot.order(YUL, StaffCommand::Demote(moot.key(ANN)));
    moot.wait(20);
    assert!(!moot.fold(ANN).is_banned(moot.key(nina)));
}

#[test]
fn a_second_take_bans_nobody_whom_the_heir_let_in() {
    let mut moot = Moot::on(3, true);
    let terms = InviteTerms { max_uses: None, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(MEG, StaffCommand::Invite(terms)) else { panic!() };
    lockdown(&mut moot, true);
    let theft = theft_from_now(&moot);
    make_yul_the_owner(&mut moot, YUL, Some(theft.clone()));
    moot.set(YUL, Field::Lockdown, Setting::Number(0));
    moot.wait(2);
    let nina = moot.arrive(&invite);
    stop(&mut moot, [YUL]);
    set_steward(&mut moot, MEG, true);
    moot.wait(10);
    make_yul_the_owner(&mut moot, YUL, Some(theft));
    assert!(view(&moot, ANN).member(moot.key(nina)).is_some());
}

/// Her first run signs something after the admission and bans nobody, as an older program's did.
#[test]
fn a_later_run_bans_only_the_guests_that_the_heir_had_not_seen() {
    for has_seen in [true, false] {
        let mut moot = Moot::on(3, true);
        set_steward(&mut moot, OWNER, false);
        let (theft, invite, guest) = (theft_from_now(&moot), moot.invite(), moot.key(40));
        let members = vec![Admission::new(guest, None)];
        let (scope, invite) = (Scope::Community, Some(invite.id()));
        let admission = moot.draft(MEG, Action::Admit { scope, invite, members, names: None });
        make_yul_the_owner(&mut moot, YUL, Some(theft));
        stop(&mut moot, [YUL]);
        moot.forge(MEG, admission);
        moot.wait(5);
        if has_seen {
            let (fold, merge) = (moot.fold(ANN), moot.draft(YUL, Action::Merge { packed: false }));
            let (under, parents) = (fold.succession().map(|it| it.id()), fold.heads().collect());
            moot.forge(YUL, Draft { under, parents, ..merge });
        }
        moot.wait(5);
        moot.restart_with_records(YUL);
        moot.wait(20);
        assert_eq!(moot.fold(ANN).is_banned(guest), !has_seen);
    }
}

#[test]
fn a_take_keeps_no_guest_who_was_once_a_member() {
    let mut moot = Moot::on(3, true);
    moot.command(XAN, Command::Leave);
    moot.wait(30);
    set_steward(&mut moot, OWNER, false);
    set_steward(&mut moot, MEG, true);
    let (theft, invite) = (theft_from_now(&moot), moot.invite());
    moot.command(XAN, Command::Join(Box::new(invite)));
    moot.wait(10);
    make_yul_the_owner(&mut moot, YUL, Some(theft));
    assert!(moot.fold(ANN).is_banned(moot.key(XAN)));
}

#[test]
fn a_take_keeps_no_role_that_the_thief_opened() {
    let mut moot = Moot::on(3, true);
    let council = role(&mut moot, "Council", false);
    let chamber = channel(&mut moot, "chamber", council);
    set_steward(&mut moot, OWNER, false);
    set_steward(&mut moot, ANN, true);
    let theft = theft_from_now(&moot);
    moot.set(OWNER, Field::RoleOpen(council), Setting::Flag(true));
    moot.command(XAN, Command::PickRole { role: council, on: true });
    moot.wait(15);
    moot.set(OWNER, Field::RoleOpen(council), Setting::Flag(false));
    give(&mut moot, ANN, council, &[MEG]);
    assert!(view(&moot, ANN).holds(moot.key(XAN), council));
    let fallout = view(&moot, YUL).fallout(&paper(&moot).unwrap(), &theft).unwrap();
    assert_eq!(fallout.stripped, [moot.key(XAN)]);
    make_yul_the_owner(&mut moot, YUL, Some(theft));
    let epoch = moot.fold(ANN).epoch(chamber.scope()).unwrap();
    let has_key = |member| view(&moot, member).keyring().secret(epoch).is_some();
    assert_eq!([MEG, XAN].map(has_key), [true, false]);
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

#[test]
fn a_take_bans_nobody_who_was_approved_at_a_closed_invite() {
    let mut moot = Moot::on(3, true);
    let Outcome::Invite(invite) = moot.order(MEG, StaffCommand::Invite(Default::default())) else {
        panic!()
    };
    set_steward(&mut moot, OWNER, false);
    let theft = theft_from_now(&moot);
    reopen(&mut moot, &invite);
    moot.ban(MEG, moot.key(XAN));
    let nina = moot.arrive(&invite);
    moot.wait(5);
    moot.order(MEG, StaffCommand::Approve(vec![moot.key(nina)]));
    make_yul_the_owner(&mut moot, YUL, Some(theft));
    assert!(view(&moot, ANN).member(moot.key(nina)).is_some());
}

#[test]
fn a_take_with_the_right_entry_gives_back_the_role_that_too_early_a_one_took() {
    let mut moot = Moot::on(3, true);
    let fans = role(&mut moot, "Fans", false);
    set_steward(&mut moot, OWNER, false);
    let too_early = theft_from_now(&moot);
    moot.set(OWNER, Field::RoleOpen(fans), Setting::Flag(true));
    let right = theft_from_now(&moot);
    give(&mut moot, ANN, fans, &[XAN]);
    for (theft, holds) in [(too_early, false), (right, true)] {
        make_yul_the_owner(&mut moot, YUL, Some(theft));
        assert_eq!(view(&moot, ANN).holds(moot.key(XAN), fans), holds);
    }
}

#[test]
fn a_hand_over_does_not_strip_the_heir_who_gives_it() {
    let mut moot = Moot::on(3, true);
    let fans = role(&mut moot, "Fans", false);
    set_steward(&mut moot, OWNER, false);
    let theft = theft_from_now(&moot);
    moot.set(OWNER, Field::RoleOpen(fans), Setting::Flag(true));
    give(&mut moot, ANN, fans, &[YUL]);
    make_yul_the_owner(&mut moot, YUL, Some(theft));
    let gift = Succession { paper: paper(&moot), heir: moot.key(ANN), theft: None };
    try_to_succeed(&mut moot, YUL, gift).unwrap();
    assert!(view(&moot, ANN).holds(moot.key(YUL), fans));
}

#[test]
fn a_take_lists_whom_it_puts_out_or_lowers_without_a_ban() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    let (theft, guest) = (theft_from_now(&moot), moot.arrive(&invite));
    moot.wait(10);
    let (to, permissions) = (moot.key(XAN), folkmoot_protocol::control::Permissions::MODERATOR);
    moot.order(OWNER, StaffCommand::Grant { to, rank: Rank::MODERATOR, permissions, role: None });
    moot.wait(10);
    let fallout = view(&moot, YUL).fallout(&paper(&moot).unwrap(), &theft).unwrap();
    assert_eq!(fallout.banned, [moot.key(OWNER)]);
    assert_eq!((fallout.removed, fallout.lowered), (vec![moot.key(guest)], vec![to]));
}

#[test]
fn the_log_says_who_acted_as_the_owner_after_a_hand_over() {
    let mut moot = Moot::on(3, true);
    make_yul_the_owner(&mut moot, OWNER, None);
    for member in [YUL, ANN] {
        moot.set(member, Field::Name, Setting::Text("renamed".into()));
    }
    moot.wait(5);
    for (member, as_owner) in [(OWNER, true), (YUL, true), (ANN, false)] {
        let filter = audit::Filter { by: Some(moot.key(member)), ..audit::Filter::default() };
        let entries = audit::entries(&view(&moot, ANN), &filter, 0, usize::MAX);
        assert!(!entries.is_empty() && entries.iter().all(|entry| entry.as_owner == as_owner));
    }
}
