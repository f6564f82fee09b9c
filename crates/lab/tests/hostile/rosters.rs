//! The app's roster takes in only what has changed, and must stay equal to one that is listed afresh.

use folkmoot_client::{Setting, StaffCommand, View};
use folkmoot_protocol::control::{Action, Field, Permissions, Rank};
use folkmoot_protocol::ids::Scope;
use folkmoot_session::present::Roster;

use crate::member_roles::view;
use crate::moot::*;

/// Gives how many accounts were read again, unless all were.
fn update(roster: &mut Roster, view: &View) -> Option<usize> {
    let outdated = roster.outdated(view);
    let listing = match &outdated {
        Some(keys) => view.listing(keys.iter().copied()),
        None => view.listing(view.authority().members(Scope::Community)),
    };
    roster.update(view, outdated.as_ref(), listing);
    outdated.map(|keys| keys.len())
}

/// Lets some seconds pass, and gives how many accounts were read again in them.
#[track_caller]
fn follow(moot: &mut Moot, member: usize, roster: &mut Roster) -> usize {
    let mut read = 0;
    for _ in 0..500 {
        let (view, mut fresh) = (view(moot, member), Roster::default());
        read += update(roster, &view).unwrap();
        update(&mut fresh, &view);
        assert_eq!(Vec::from_iter(roster.members()), Vec::from_iter(fresh.members()));
        moot.tick();
    }
    read
}

fn listed(moot: &Moot, member: usize) -> Roster {
    let mut roster = Roster::default();
    update(&mut roster, &view(moot, member));
    roster
}

#[test]
fn a_rotation_reads_nobody_again_and_a_ban_or_a_timeout_one() {
    let mut moot = Moot::new();
    let mut roster = listed(&moot, YUL);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    assert_eq!(follow(&mut moot, YUL, &mut roster), 0);
    moot.set(MEG, Field::Timeout(moot.key(XAN)), Setting::Number(moot.unix_s() + 600));
    assert_eq!(follow(&mut moot, YUL, &mut roster), 1);
    moot.ban(MEG, moot.key(XAN));
    assert_eq!(follow(&mut moot, YUL, &mut roster), 1);
    assert_eq!(roster.name_of(moot.key(XAN)), None);
}

#[test]
fn it_follows_joins_ranks_names_and_actions_that_turn_void() {
    let mut moot = Moot::new();
    let mut roster = listed(&moot, YUL);
    let invite = moot.invite();
    let newcomer = moot.arrive(&invite);
    follow(&mut moot, YUL, &mut roster);
    assert!(roster.name_of(moot.key(newcomer)).is_some());

    let (rank, permissions) = (Rank::MODERATOR, Permissions::MODERATOR);
    let grant = StaffCommand::Grant { to: moot.key(newcomer), rank, permissions, role: None };
    moot.order(OWNER, grant);
    moot.set(OWNER, Field::OwnerName, Setting::Text("Olive".into()));
    follow(&mut moot, YUL, &mut roster);
    assert_eq!(roster.name_of(moot.key(OWNER)), Some("Olive"));

    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(MEG) });
    moot.set(MEG, Field::Timeout(moot.key(XAN)), Setting::Number(moot.unix_s() + 600));
    follow(&mut moot, YUL, &mut roster);
    let is_timed_out =
        |roster: &Roster| roster.members().any(|it| it.member.timed_out_until.is_some());
    assert!(is_timed_out(&roster));
    moot.forge(OWNER, demotion);
    follow(&mut moot, YUL, &mut roster);
    assert!(!is_timed_out(&roster));
}

#[test]
fn names_appear_once_their_key_has_come() {
    let mut moot = Moot::new();
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    let invite = moot.invite();
    moot.members[OWNER].running = false;
    let newcomer = moot.arrive(&invite);
    moot.wait(5);
    let mut roster = listed(&moot, newcomer);
    assert_eq!(roster.name_of(moot.key(XAN)), Some(""));
    moot.members[OWNER].running = true;
    follow(&mut moot, newcomer, &mut roster);
    assert_ne!(roster.name_of(moot.key(XAN)).unwrap(), "");
}
