//! What sitting and former staff have tried.

use std::time::Duration;

use folkmoot_client::{Command, Event, Hold, Membership, Progress, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Admission, Draft, Edit, Field, Permissions, Rank, Value};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{ChannelId, PublicKey, RoleId, Scope};
use folkmoot_protocol::keys::{Forest, ScopeRoster};
use folkmoot_protocol::message::Body;

use crate::moot::*;

fn edit(field: Field, number: u64) -> Action {
    Action::Edit { edits: vec![Edit { field, value: Value::Number(number) }] }
}

#[test]
fn an_admin_cannot_set_a_quorum_that_keeps_the_owner_from_demoting_her() {
    let mut moot = Moot::new();
    moot.set(ANN, Field::SendQuorum, Setting::Number(3));
    moot.relays[2] = None;
    moot.wait(30);
    moot.order(OWNER, StaffCommand::Demote(moot.key(ANN)));
}

#[test]
fn a_moderator_cannot_lift_her_own_timeout() {
    let mut moot = Moot::new();
    let timeout = Field::Timeout(moot.key(MEG));
    moot.set(OWNER, timeout, Setting::Number(moot.unix_s() + 3600));
    moot.forge(MEG, moot.draft(MEG, edit(timeout, 0)));
    moot.wait(10);
    moot.post(MEG, "free", moot.now().unix_ms);
    moot.wait(1);
    assert_eq!(moot.shown(YUL), [""; 0]);

    moot.set(ANN, timeout, Setting::Number(0));
    moot.post(MEG, "pardoned", moot.now().unix_ms);
    moot.wait(1);
    assert_eq!(moot.shown(YUL), ["pardoned"]);
}

#[test]
fn a_role_is_never_worth_more_than_its_editor_could_grant() {
    let mut moot = Moot::new();
    let (to, role) = (moot.key(XAN), RoleId([1; 16]));
    let permissions = Permissions::ROLES | Permissions::KICK;
    moot.order(OWNER, StaffCommand::Grant { to, rank: Rank(5), permissions, role: None });
    moot.set(OWNER, Field::RoleName(role), Setting::Text("Greeter".into()));
    moot.forge(XAN, moot.draft(XAN, edit(Field::RoleRank(role), 99)));
    moot.forge(XAN, moot.draft(XAN, edit(Field::RolePermissions(role), u64::MAX)));
    moot.wait(1);
    let role = &moot.members[OWNER].client.view().roles()[0];
    assert_eq!((role.rank, role.permissions), (Rank(4), permissions));
}

#[test]
fn declining_someone_until_the_end_of_time_does_not_crash_them() {
    let mut moot = Moot::new();
    moot.forge(MEG, moot.draft(MEG, edit(Field::Declined(moot.key(XAN)), u64::MAX)));
    let invite = moot.invite();
    moot.command(XAN, Command::Join(Box::new(invite)));
}

#[test]
fn rotations_that_leave_a_ban_out_cannot_put_its_own_off_for_ever() {
    let mut moot = Moot::new();
    moot.ban(OWNER, PublicKey([9; 32]));
    moot.wait(3);
    let (mut unaware, meg) = ((*moot.fold(MEG)).clone(), moot.secret_key(MEG));
    let ban = moot.ban(OWNER, moot.key(XAN));
    for _ in 0..3 {
        let scope = Scope::Community;
        let (roster, repairs, inheritance) =
            (ScopeRoster(&unaware, scope), Default::default(), Default::default());
        let new = Forest::default().rotate(&roster, &meg, &repairs, &inheritance, &mut moot.rng);
        let new = new.unwrap();
        for (route, piece) in &new.pieces {
            moot.publish(MEG, |publisher, rng| publisher.piece(piece, Some((scope, *route)), rng));
        }
        let rotation = moot.draft(MEG, Action::Rotate { scope, keys: new.keys() });
        let rotation = moot.forge(MEG, Draft { parents: unaware.heads().collect(), ..rotation });
        moot.wait(28);
        unaware.insert(moot.fold(OWNER).event(rotation).unwrap().clone()).unwrap();
    }
    assert!(moot.fold(OWNER).in_past(ban, moot.epoch()));
}

#[test]
fn a_demoted_moderator_cannot_shut_newcomers_out_by_deleting_her_events() {
    let mut moot = Moot::new();
    let invite = moot.invite();
    (0..40).for_each(|_| moot.set(MEG, Field::Lockdown, Setting::Number(0)));
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(5);
    let meg = moot.key(MEG);
    moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_by(meg));
    let newcomer = moot.arrive(&invite);
    moot.wait(120);
    assert_eq!(moot.members[newcomer].client.status().membership, Membership::Member);
}

#[test]
fn coming_back_to_the_community_does_not_reopen_a_private_channel() {
    let mut moot = Moot::new();
    let (channel, xan) = (ChannelId([0x80; 16]), moot.key(XAN));
    moot.set(ANN, Field::ChannelName(channel), Setting::Text(String::new()));
    let members = vec![moot.key(ANN), xan, moot.key(YUL)];
    moot.order(ANN, StaffCommand::AddToChannel { channel, members });
    moot.order(ANN, StaffCommand::Rotate(channel.scope()));
    // Ann alone could change the channel's key. The community's changes, and that locks Xan out.
    moot.members[ANN].running = false;
    moot.ban(OWNER, xan);
    moot.wait(5);
    moot.order(OWNER, StaffCommand::Unban(vec![xan]));
    let invite = moot.invite();
    moot.command(XAN, Command::Join(Box::new(invite)));
    moot.wait(20);
    let keyring = moot.members[XAN].client.view().keyring().clone();
    assert!(keyring.chat_key(moot.epoch(), moot.fold(YUL).epoch(channel.scope())).is_some());

    // Nor is a steward left to sign keys that Yul deals.
    moot.members[OWNER].running = false;
    moot.command(YUL, Command::Send { channel, body: Body::text("not for Xan") });
    moot.wait(5);
    let told = moot.members[YUL].events.iter().rev().find_map(|event| match event {
        Event::Outbox { progress, .. } => Some(progress),
        _ => None,
    });
    assert_eq!(told, Some(&Progress::Queued(Hold::AwaitingRotation)));
}

#[test]
fn the_banned_cannot_bury_their_ban_under_replays() {
    for (by, banned) in [(OWNER, ANN), (ANN, MEG), (MEG, YUL)] {
        let mut moot = Moot::new();
        moot.members[XAN].running = false;
        moot.ban(by, moot.key(banned));
        moot.members[banned].running = false;
        moot.wait(20);
        let old = moot.fold(XAN).events().next_back().unwrap().clone();
        for _ in 0..100 {
            moot.publish(banned, |publisher, rng| publisher.control(&old, 0, rng));
        }
        moot.wake(XAN);
        moot.command(XAN, Command::Send { channel: moot.general(), body: Body::text("back") });
        moot.wait(5);
        let sealed = moot.members[XAN].events.iter().filter_map(|event| match event {
            Event::Outbox { progress: Progress::Sending { epoch }, .. } => Some(*epoch),
            _ => None,
        });
        assert_eq!(Vec::from_iter(sealed), [moot.epoch()], "member {banned} was banned");
    }
}

#[test]
fn an_admin_who_keeps_appointing_cannot_keep_a_returning_owner_from_demoting_her() {
    let mut moot = Moot::new();
    let (ann, mut draft) = (moot.key(ANN), moot.draft(ANN, Action::Resign));
    (ANN..=YUL).for_each(|member| moot.members[member].running = false);
    moot.members[OWNER].lag = Duration::from_millis(100);
    moot.restart(OWNER);
    moot.command(OWNER, Command::Staff(StaffCommand::Demote(ann)));
    let began = moot.unix_s();
    while moot.fold(OWNER).rank(ann) == Rank::ADMIN {
        assert!(moot.unix_s() < began + 10, "the owner never got to sign");
        let (to, request_key) = (PublicKey(crypto::random(&mut moot.rng)), Box::default());
        let permissions = Permissions::MODERATOR;
        draft.action =
            Action::Grant { to, rank: Rank::MODERATOR, permissions, role: None, request_key };
        draft.parents = vec![moot.forge(ANN, draft.clone())];
        (0..3).for_each(|_| moot.tick());
    }
}

/// ```text
/// Meg admits the newcomer <- Ann demotes Meg <- Ann rotates
/// the owner demotes Meg, having seen none of it
/// ```
#[test]
fn an_account_whose_admission_turns_out_void_is_locked_out() {
    let mut moot = Moot::new();
    let (meg, intruder) = (moot.key(MEG), moot.secret_key(9).public());
    let unaware = Draft { under: None, ..moot.draft(OWNER, Action::Demote { target: meg }) };
    let members = vec![Admission::new(intruder, None)];
    let admit = Action::Admit { scope: Scope::Community, invite: None, members, names: None };
    moot.forge(MEG, moot.draft(MEG, admit));
    moot.members[OWNER].running = false;
    moot.order(ANN, StaffCommand::Demote(meg));
    moot.order(ANN, StaffCommand::Rotate(Scope::Community));
    moot.wake(OWNER);
    moot.wait(10);
    assert!(moot.fold(OWNER).in_audience(moot.epoch(), intruder));
    moot.forge(OWNER, unaware);
    assert!(!moot.fold(OWNER).is_member(Scope::Community, intruder));
    moot.wait(5);
    let epoch = moot.epoch();
    assert!(!moot.fold(OWNER).in_audience(epoch, intruder));
    moot.wait(60);
    assert_eq!(moot.epoch(), epoch);
}

/// Xan leaves or is kicked, and is let back in, on each of two branches.
fn readmitted_twice(left: bool) -> Moot {
    let mut moot = Moot::new();
    let (scope, member) = (Scope::Community, moot.key(XAN));
    let kick = Action::Kick { scope, targets: vec![member], left, reason: None };
    let members = vec![Admission::new(member, None)];
    let admit = Action::Admit { scope, invite: None, members, names: None };
    let sides =
        [ANN, MEG].map(|by| (by, moot.draft(by, kick.clone()), moot.draft(by, admit.clone())));
    for (by, kick, admit) in sides {
        let parents = vec![moot.forge(by, kick)];
        moot.forge(by, Draft { parents, ..admit });
    }
    moot.wait(15);
    moot
}

#[test]
fn a_member_who_left_and_came_back_on_both_sides_of_a_fork_is_in() {
    let mut moot = readmitted_twice(true);
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("welcome back") });
    moot.wait(2);
    assert_eq!(moot.shown(XAN), ["welcome back"]);
}

#[test]
fn a_steward_cannot_be_made_to_vouch_for_someone_who_was_kicked() {
    let moot = readmitted_twice(false);
    assert!(!moot.fold(OWNER).is_member(Scope::Community, moot.key(XAN)));
}
