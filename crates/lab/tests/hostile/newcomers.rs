//! Whoever is let in can read what is sent afterwards, and no more of the past than they were meant to.

use std::collections::BTreeSet;
use std::time::Duration;

use folkmoot_client::{Command, Event, InviteTerms, Outcome, Setting, StaffCommand, Succession};
use folkmoot_protocol::control::{Action, Admission, Field, Permissions, Rank};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::message::Body;

use crate::member_roles::{audited, say, view};
use crate::moot::*;
use crate::moves::{VAULT, stop};
use crate::old_decisions::{laptop_that_signed, set_steward};
use crate::private_channels::{self, vault};
use crate::successions::{paper, readable_by, try_to_succeed};

pub fn invite_without_history(moot: &mut Moot, by: usize, needs_approval: bool) -> Invite {
    let terms = InviteTerms { withholds_history: true, needs_approval, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(by, StaffCommand::Invite(terms)) else { panic!() };
    *invite
}

fn add(moot: &mut Moot, by: usize, member: usize) {
    moot.order(by, StaffCommand::AddToChannel { channel: VAULT, members: vec![moot.key(member)] });
}

#[test]
fn an_approved_newcomer_who_is_away_misses_no_later_post() {
    for steward_starts_later in [false, true] {
        let mut moot = Moot::on(3, true);
        let invite = invite_without_history(&mut moot, OWNER, true);
        let (nina, general) = (moot.arrive(&invite), moot.general());
        say(&mut moot, YUL, general, "before");
        stop(&mut moot, [nina].into_iter().chain(steward_starts_later.then_some(OWNER)));
        moot.order(ANN, StaffCommand::Approve(vec![moot.key(nina)]));
        if steward_starts_later {
            moot.restart_with_records(OWNER);
        }
        moot.wait(10);
        say(&mut moot, YUL, general, "welcome");
        moot.wake(nina);
        moot.wait(30);
        assert_eq!(readable_by(&moot, nina), ["welcome"]);
    }
}

#[test]
fn an_added_member_who_is_away_misses_no_later_post() {
    for is_ann_a_steward in [true, false] {
        let mut moot = vault(true, is_ann_a_steward);
        let invite = moot.invite();
        let nina = moot.arrive(&invite);
        say(&mut moot, YUL, VAULT, "before");
        moot.set(OWNER, Field::WithholdHistory, Setting::Flag(true));
        stop(&mut moot, [nina]);
        add(&mut moot, OWNER, nina);
        say(&mut moot, YUL, VAULT, "welcome");
        assert_eq!(moot.shown(YUL), ["before", "welcome"]);
        moot.wake(nina);
        moot.wait(30);
        assert_eq!(private_channels::readable_by(&moot, nina), ["welcome"]);
    }
}

/// No steward is online. Ann's command is lost on its way to the relays, and she then runs another.
fn order_in_two_runs(moot: &mut Moot, command: StaffCommand) {
    stop(moot, [OWNER, MEG, XAN, YUL]);
    moot.swallowing = vec![0, 1, 2];
    moot.command(ANN, Command::Staff(command));
    moot.wait(5);
    stop(moot, [ANN]);
    moot.swallowing.clear();
    moot.wait(60);
    moot.restart_with_records(ANN);
    assert!((0..1_000).any(|_| {
        moot.tick();
        let status = moot.members[ANN].client.status();
        status.caught_up && status.unsaved == 0 && !status.busy
    }));
    stop(moot, [ANN]);
}

#[test]
fn an_admission_that_a_later_run_saves_brings_its_key() {
    let scopes = [VAULT.scope(), Scope::Community];
    for (scope, has_history) in scopes.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut moot = vault(true, false);
        moot.set(OWNER, Field::WithholdHistory, Setting::Flag(!has_history));
        let needs_approval = scope == Scope::Community;
        let terms = InviteTerms { needs_approval, max_uses: None, ..InviteTerms::default() };
        let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else {
            panic!()
        };
        let nina = moot.arrive(&invite);
        moot.wait(20);
        let members = vec![moot.key(nina)];
        let command = match scope {
            Scope::Community => StaffCommand::Approve(members),
            Scope::Channel(channel) => StaffCommand::AddToChannel { channel, members },
        };
        let before = moot.fold(ANN).epoch(scope).unwrap();
        order_in_two_runs(&mut moot, command);
        moot.wait(20);
        let has_key = |epoch| view(&moot, nina).keyring().secret(epoch).is_some();
        assert!(has_key(moot.fold(nina).epoch(scope).unwrap()), "{scope:?} {has_history}");
        assert_eq!(has_key(before), has_history);
    }
}

#[test]
fn a_hand_over_strands_no_private_channel() {
    let mut moot = Moot::on(3, true);
    add(&mut moot, OWNER, OWNER);
    moot.set(OWNER, Field::ChannelName(VAULT), Setting::Text("vault".into()));
    say(&mut moot, OWNER, VAULT, "before");
    stop(&mut moot, [XAN]);
    let gift = Succession { paper: paper(&moot), heir: moot.key(XAN), theft: None };
    try_to_succeed(&mut moot, OWNER, gift).unwrap();
    set_steward(&mut moot, XAN, true);
    add(&mut moot, XAN, XAN);
    moot.wait(20);
    moot.command(XAN, Command::History { channel: VAULT, until: None, count: 10 });
    moot.wait(30);
    assert_eq!(
        view(&moot, XAN).setting(Field::ChannelName(VAULT)),
        Some(Setting::Text("vault".into()))
    );
    assert_eq!(moot.shown(XAN), ["before"]);
}

#[test]
fn a_void_invite_opens_no_history() {
    let mut moot = Moot::on(3, true);
    let (general, demotion) = (moot.general(), StaffCommand::Demote(moot.key(MEG)));
    say(&mut moot, YUL, general, "before");
    stop(&mut moot, [OWNER]);
    set_steward(&mut moot, ANN, true);
    let laptop = laptop_that_signed(&mut moot, OWNER, vec![Command::Staff(demotion)]);
    let invite = invite_without_history(&mut moot, MEG, false);
    let nina = moot.arrive(&invite);
    moot.wait(20);
    moot.restart_with_records(laptop);
    moot.wait(20);
    assert_eq!(view(&moot, ANN).invites().len(), 1, "Meg's is void");
    say(&mut moot, YUL, general, "after");
    moot.command(nina, Command::History { channel: general, until: None, count: 10 });
    moot.wait(30);
    assert_eq!(readable_by(&moot, nina), ["after"]);
}

#[test]
fn a_member_whose_admission_turns_void_opens_no_later_topic() {
    let mut moot = vault(true, false);
    let (invite, demotion) = (moot.invite(), StaffCommand::Demote(moot.key(MEG)));
    stop(&mut moot, [OWNER]);
    set_steward(&mut moot, MEG, true);
    let laptop = laptop_that_signed(&mut moot, OWNER, vec![Command::Staff(demotion)]);
    let nina = moot.arrive(&invite);
    moot.wait(10);
    add(&mut moot, ANN, nina);
    moot.wait(5);
    let has_key = |moot: &Moot| {
        view(moot, nina).keyring().text_key(moot.fold(ANN).epoch(VAULT.scope()).unwrap()).is_some()
    };
    assert!(has_key(&moot));
    stop(&mut moot, [nina]);
    moot.order(
        ANN,
        StaffCommand::Edit(vec![(Field::InviteRevoked(invite.id()), Setting::Flag(true))]),
    );
    set_steward(&mut moot, ANN, true);
    moot.restart_with_records(laptop);
    moot.wait(20);
    assert!(!moot.fold(ANN).is_member(VAULT.scope(), moot.key(nina)));
    assert!(!has_key(&moot));
}

#[test]
fn an_admin_who_adds_herself_and_makes_a_key_gets_the_channels_name() {
    for only_a_steward_can_link_it in [false, true] {
        let mut moot = vault(true, false);
        let name = Setting::Text("vault".into());
        moot.set(ANN, Field::ChannelName(VAULT), name.clone());
        moot.set(OWNER, Field::WithholdHistory, Setting::Flag(true));
        stop(&mut moot, ANN..=YUL);
        add(&mut moot, OWNER, OWNER);
        moot.wait(3);
        let returner = if only_a_steward_can_link_it { ANN } else { YUL };
        set_steward(&mut moot, OWNER, !only_a_steward_can_link_it);
        set_steward(&mut moot, returner, only_a_steward_can_link_it);
        say(&mut moot, returner, VAULT, "after");
        moot.wait(20);
        assert_eq!(view(&moot, OWNER).setting(Field::ChannelName(VAULT)), Some(name));
        assert_eq!(private_channels::readable_by(&moot, OWNER), ["after"]);
    }
}

#[test]
fn a_greeter_admits_nobody_who_would_be_left_without_a_key() {
    let mut moot = Moot::on(3, true);
    let (to, permissions) = (moot.key(XAN), Permissions::ADMIT);
    moot.order(OWNER, StaffCommand::Grant { to, rank: Rank(5), permissions, role: None });
    let invite = invite_without_history(&mut moot, OWNER, false);
    stop(&mut moot, [OWNER]);
    set_steward(&mut moot, XAN, true);
    let nina = moot.arrive(&invite);
    moot.wait(20);
    assert!(!moot.fold(YUL).is_member(Scope::Community, moot.key(nina)));
    moot.restart_with_records(OWNER);
    moot.wait(20);
    assert!(view(&moot, nina).keyring().secret(moot.epoch()).is_some());
}

/// A greeter may admit, and not rotate.
pub fn make_a_greeter(moot: &mut Moot, member: usize) {
    let (to, permissions) = (moot.key(member), Permissions::ADMIT);
    moot.order(OWNER, StaffCommand::Grant { to, rank: Rank(5), permissions, role: None });
}

/// Xan is the greeter. Gives an applicant who is to get no history, or else one who has been kicked.
fn with_a_greeter_and_an_applicant(returns: bool) -> (Moot, usize) {
    add_a_greeter_and_an_applicant(audited(3, true), returns)
}

fn add_a_greeter_and_an_applicant(mut moot: Moot, returns: bool) -> (Moot, usize) {
    make_a_greeter(&mut moot, XAN);
    let invite =
        if returns { moot.invite() } else { invite_without_history(&mut moot, OWNER, true) };
    let (nina, general) = (moot.arrive(&invite), moot.general());
    moot.wait(10);
    if returns {
        let (scope, targets) = (Scope::Community, vec![moot.key(nina)]);
        moot.order(OWNER, StaffCommand::Kick { scope, targets, reason: String::new() });
        moot.wait(5);
        moot.command(nina, Command::Join(Box::new(invite)));
        moot.wait(10);
    }
    say(&mut moot, YUL, general, "before");
    (moot, nina)
}

#[test]
fn a_newcomer_without_history_misses_no_post_from_before_her_rotation() {
    for (approver, returns) in
        [(OWNER, false), (ANN, false), (XAN, false), (ANN, true), (XAN, true)]
    {
        let (mut moot, nina) = with_a_greeter_and_an_applicant(returns);
        for staff in [OWNER, ANN] {
            moot.members[staff].lag = Duration::from_millis(200);
        }
        stop(&mut moot, (approver == ANN).then_some(OWNER));
        moot.command(approver, Command::Staff(StaffCommand::Approve(vec![moot.key(nina)])));
        assert!((0..1000).any(|_| {
            moot.tick();
            moot.fold(YUL).is_member(Scope::Community, moot.key(nina))
        }));
        moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("welcome") });
        moot.wait(3);
        assert_eq!(moot.shown(MEG), ["before", "welcome"]);
        moot.wait(20);
        assert_eq!(readable_by(&moot, nina), ["welcome"], "{approver} {returns}");
    }
}

#[test]
fn a_greeter_approves_nobody_who_would_miss_posts_until_a_steward_comes() {
    let (mut moot, nina) = with_a_greeter_and_an_applicant(false);
    stop(&mut moot, [OWNER]);
    moot.wait(15);
    let approval = StaffCommand::Approve(vec![moot.key(nina)]);
    moot.command(XAN, Command::Staff(approval.clone()));
    moot.wait(8);
    let is_refusal = |event: &Event| matches!(event, Event::Finished { result: Err(_), .. });
    assert!(moot.members[XAN].events.iter().any(is_refusal));
    assert!(!moot.fold(YUL).is_member(Scope::Community, moot.key(nina)));
    moot.restart_with_records(OWNER);
    moot.restart_with_records(XAN);
    moot.order(XAN, approval);
    let general = moot.general();
    say(&mut moot, YUL, general, "welcome");
    moot.wait(10);
    assert_eq!(readable_by(&moot, nina), ["welcome"]);
}

#[test]
fn a_greeters_made_up_admissions_hold_no_messages() {
    let (mut moot, _) = with_a_greeter_and_an_applicant(false);
    moot.set(OWNER, Field::WithholdHistory, Setting::Flag(true));
    stop(&mut moot, [OWNER]);
    for _ in 0..8 {
        let member = SecretKey::random(&mut moot.rng).public();
        let members = vec![Admission::new(member, None)];
        let admit = Action::Admit { scope: Scope::Community, invite: None, members, names: None };
        moot.forge(XAN, moot.draft(XAN, admit));
        moot.wait(5);
        assert!(moot.members[YUL].client.status().hold.is_none());
    }
}

#[test]
fn a_newcomer_misses_no_post_if_the_last_steward_stops_just_as_she_is_let_in() {
    for (approver, away_s) in [(XAN, 8), (XAN, 60), (XAN, 600), (OWNER, 600)] {
        let (mut moot, nina) = with_a_greeter_and_an_applicant(false);
        let (general, is_in) = (moot.general(), |moot: &Moot| {
            moot.fold(YUL).is_member(Scope::Community, moot.key(nina))
        });
        stop(&mut moot, [OWNER]);
        if approver == XAN {
            moot.command(XAN, Command::Staff(StaffCommand::Approve(vec![moot.key(nina)])));
        } else {
            // Its rotation never left the owner's device.
            let members =
                vec![Admission { member: moot.key(nina), identity: None, picked_at: None }];
            let invite = Some(moot.members[XAN].client.applicants()[0].invite);
            let admit = Action::Admit { scope: Scope::Community, invite, members, names: None };
            moot.forge(OWNER, moot.draft(OWNER, admit));
        }
        moot.wait(away_s);
        let was_in = is_in(&moot);
        moot.command(YUL, Command::Send { channel: general, body: Body::text("meanwhile") });
        moot.wait(5);
        // Either she is not in yet and the talk goes on, or it waits for her key.
        assert_eq!((was_in, moot.shown(MEG).contains(&"meanwhile")), (approver == OWNER, !was_in));
        moot.restart_with_records(OWNER);
        moot.wait(30);
        assert!(is_in(&moot), "{approver} {away_s}");
        say(&mut moot, YUL, general, "later");
        let expected = if was_in { &["meanwhile", "later"][..] } else { &["later"] };
        assert_eq!(
            BTreeSet::from_iter(readable_by(&moot, nina)),
            expected.iter().map(|&it| it.into()).collect()
        );
    }
}

#[test]
fn a_steward_admits_nobody_for_someone_who_may_not_admit() {
    let (mut moot, nina) = with_a_greeter_and_an_applicant(false);
    moot.ask(YUL, folkmoot_protocol::request::Ask::Approve { members: vec![moot.key(nina)] });
    moot.wait(60);
    assert!(!moot.fold(OWNER).is_member(Scope::Community, moot.key(nina)));
    assert_eq!(moot.members[OWNER].client.applicants().len(), 1);
}

#[test]
fn a_newcomer_does_not_wait_for_keys_that_are_withheld() {
    let mut moot = Moot::on(3, true);
    let general = moot.general();
    say(&mut moot, YUL, general, "before");
    let invite = invite_without_history(&mut moot, OWNER, false);
    let nina = moot.arrive(&invite);
    moot.wait(30);
    moot.restart_with_records(nina);
    moot.members[nina].events.clear();
    moot.command(nina, Command::History { channel: general, until: None, count: 10 });
    moot.wait(2);
    assert!(moot.members[nina].events.iter().any(|event| matches!(
        event,
        Event::Finished { result: Ok(Outcome::History { locked: 1, lacks_key: false, .. }), .. }
    )));
}

#[test]
fn no_send_waits_for_a_newcomers_rotation_that_does_not_come() {
    let (mut moot, nina) = with_a_greeter_and_an_applicant(false);
    stop(&mut moot, [OWNER, nina]);
    moot.command(XAN, Command::Staff(StaffCommand::Approve(vec![moot.key(nina)])));
    moot.wait(1);
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("soon") });
    moot.wait(5);
    assert!(moot.shown(MEG).contains(&"soon"));
}

#[test]
fn before_the_switch_a_greeters_newcomer_misses_no_post_either() {
    let (mut moot, nina) = add_a_greeter_and_an_applicant(Moot::before_the_switch(3, true), false);
    moot.command(XAN, Command::Staff(StaffCommand::Approve(vec![moot.key(nina)])));
    let deadline = moot.unix_s() + 30;
    while !moot.fold(YUL).is_member(Scope::Community, moot.key(nina)) {
        assert!(moot.unix_s() < deadline, "she is not let in");
        moot.tick();
    }
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("welcome") });
    moot.wait(20);
    assert_eq!(readable_by(&moot, nina), ["welcome"]);
}
