//! Whoever loses a rank, a role or their membership, by any path, loses the powers and keys that came with it.

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_protocol::control::{Field, Permissions, Rank};
use folkmoot_protocol::ids::{ChannelId, MessageId, RoleId, Scope};
use folkmoot_protocol::limits::MAX_MEMBER_ROLES;
use folkmoot_protocol::message::Body;
use folkmoot_session::staff;

use crate::member_roles::{channel, give, readable_by, refusal, role, say, view};
use crate::moot::*;
use crate::moves::stop;
use crate::old_decisions::{ban, grant, set_steward};
use crate::{roles, successions};

/// Ann holds the role because she has made its channel. The owner and Yul hold it too.
fn with_a_council() -> (Moot, RoleId, ChannelId) {
    let mut moot = Moot::on(3, true);
    let council = role(&mut moot, "Council", false);
    let chamber = channel(&mut moot, "chamber", council);
    give(&mut moot, ANN, council, &[OWNER, YUL]);
    (moot, council, chamber)
}

/// The owner gives these while no relay is in reach, and her client then starts again.
fn queue(moot: &mut Moot, commands: impl IntoIterator<Item = Command>) {
    let relays = Vec::from_iter((0..3).map(|relay| moot.stop_relay(relay)));
    moot.restart_with_records(OWNER);
    commands.into_iter().for_each(|command| moot.command(OWNER, command));
    moot.wait(1);
    moot.relays = relays;
    moot.restart_with_records(OWNER);
    moot.wait(20);
}

pub fn demotion(moot: &Moot, by: usize, member: usize) -> Vec<StaffCommand> {
    staff::demote(&view(moot, by), moot.key(member), false)
}

fn assert_ann_is_out(moot: &mut Moot, council: RoleId, chamber: ChannelId) {
    moot.wait(10);
    say(moot, YUL, chamber, "after");
    assert_eq!(readable_by(moot, OWNER, council), ["after"]);
    assert_eq!(readable_by(moot, ANN, council), [""; 0]);
}

#[test]
fn a_queued_demotion_takes_a_role_that_its_author_had_not_seen() {
    let mut moot = Moot::on(3, true);
    stop(&mut moot, [OWNER]);
    let council = role(&mut moot, "Council", false);
    let chamber = channel(&mut moot, "chamber", council);
    give(&mut moot, ANN, council, &[OWNER, YUL]);
    let demotion = demotion(&moot, OWNER, ANN);
    queue(&mut moot, demotion.into_iter().map(Command::Staff));
    assert_ann_is_out(&mut moot, council, chamber);
}

#[test]
fn a_restored_role_does_not_escape_a_demotion() {
    let (mut moot, council, chamber) = with_a_council();
    moot.set(ANN, Field::RoleDeleted(council), Setting::Flag(true));
    demotion(&moot, OWNER, ANN).into_iter().for_each(|command| _ = moot.order(OWNER, command));
    moot.set(OWNER, Field::RoleDeleted(council), Setting::Flag(false));
    assert_ann_is_out(&mut moot, council, chamber);
}

#[test]
fn an_admin_who_is_lowered_or_resigns_keeps_only_the_roles_that_others_gave_her() {
    for resigns in [true, false] {
        let (mut moot, council, chamber) = with_a_council();
        let elders = role(&mut moot, "Elders", false);
        give(&mut moot, OWNER, elders, &[ANN]);
        match resigns {
            true => moot.order(ANN, StaffCommand::Resign),
            false => moot.order(OWNER, grant(moot.key(ANN), Rank::MODERATOR)),
        };
        assert_ann_is_out(&mut moot, council, chamber);
        assert_eq!(view(&moot, YUL).roles_of(moot.key(ANN)), [elders]);
    }
}

#[test]
fn a_queued_deletion_takes_the_role_from_a_newer_holder() {
    let mut moot = Moot::on(3, true);
    roles::create(&mut moot, "Bouncer", 5, Permissions::BAN);
    let bouncer = roles::named(&moot, "Bouncer");
    stop(&mut moot, [OWNER]);
    moot.order(ANN, staff::grant(&view(&moot, ANN), moot.key(XAN), &bouncer, false).unwrap());
    let deletion = staff::delete_role(&view(&moot, OWNER), bouncer.id).unwrap();
    queue(&mut moot, deletion.into_iter().map(Command::Staff));
    assert_eq!(view(&moot, YUL).roles(), []);
    assert_eq!(moot.fold(YUL).rank(moot.key(XAN)), Rank::MEMBER);
}

#[test]
fn an_edit_of_a_staff_role_changes_its_holders_powers_or_is_refused() {
    let mut moot = Moot::on(3, true);
    roles::create(&mut moot, "Warden", 60, Permissions::BAN);
    roles::give(&mut moot, XAN, "Warden", false).unwrap();
    let id = roles::named(&moot, "Warden").id;
    let edit = |moot: &Moot, rank, permissions| {
        roles::fields("Warden", rank, permissions).edit(&view(moot, OWNER), id).unwrap()
    };
    let by_a_junior = Command::Staff(edit(&moot, 5, Permissions::empty()));
    assert!(refusal(&mut moot, ANN, by_a_junior).to_string().contains("holds that role"));
    for (rank, permissions) in [(5, Permissions::empty()), (7, Permissions::KICK)] {
        moot.order(OWNER, edit(&moot, rank, permissions));
        moot.wait(3);
        let terms = moot.fold(YUL).terms(moot.key(XAN));
        assert_eq!((terms[0].rank, terms[0].role), (Rank(rank), Some(id)));
        assert_eq!(Permissions::from_iter(terms.iter().map(|term| term.permissions)), permissions);
    }
}

#[test]
fn a_queued_post_overtakes_no_removal_that_was_queued_before_it() {
    let (mut moot, council, chamber) = with_a_council();
    let send = |channel| Command::Send { channel, body: Body::text("after") };
    let take = Command::Staff(staff::take_role(council, vec![moot.key(ANN)]));
    queue(&mut moot, [take, send(chamber)]);
    assert_eq!([YUL, ANN].map(|member| readable_by(&moot, member, council).len()), [1, 0]);

    let ban_now = [ban(moot.key(XAN)), StaffCommand::Rotate(Scope::Community)].map(Command::Staff);
    let post = send(moot.general());
    queue(&mut moot, ban_now.into_iter().chain([post]));
    assert_eq!([YUL, XAN].map(|member| successions::readable_by(&moot, member).len()), [1, 0]);
}

#[test]
fn roles_past_the_limit_push_out_no_old_one() {
    let mut moot = Moot::on(3, true);
    let mut names = (0..).map(|number| {
        let role = RoleId::for_members(Rank::ADMIN, &mut moot.rng);
        (Field::RoleName(role), Setting::Text(format!("role {number}")))
    });
    let [old, first, second, third] = [MAX_MEMBER_ROLES - 1, 1, 1, 1]
        .map(|count| StaffCommand::Edit(names.by_ref().take(count).collect()));
    moot.order(OWNER, old);
    moot.wait(2);
    moot.members[ANN].lag = std::time::Duration::from_millis(500);
    moot.command(ANN, Command::Typing);
    moot.wait(2);
    for (by, command) in [(ANN, first), (OWNER, second), (OWNER, third)] {
        moot.command(by, Command::Staff(command));
    }
    moot.wait(10);
    assert_eq!(view(&moot, YUL).member_roles().len(), MAX_MEMBER_ROLES + 1);
}

#[test]
fn a_promotion_brings_back_no_removed_post() {
    let mut moot = Moot::on(3, true);
    let xan = moot.key(XAN);
    let removed = Field::MessageRemoved(xan, MessageId([1; _]));
    moot.set(MEG, removed, Setting::Flag(true));
    moot.order(OWNER, grant(xan, Rank::MODERATOR));
    assert!(moot.fold(OWNER).edition_about(removed, xan).is_some());
}

#[test]
fn a_queued_revocation_misses_no_later_invite() {
    for was_a_member in [true, false] {
        let mut moot = Moot::on(3, true);
        let (first, later) = (view(&moot, OWNER).invites()[0].id, moot.invite());
        stop(&mut moot, [OWNER]);
        set_steward(&mut moot, ANN, true);
        let target = if was_a_member {
            moot.command(XAN, Command::Leave);
            moot.wait(30);
            moot.command(XAN, Command::Join(Box::new(later.clone())));
            XAN
        } else {
            moot.arrive(&later)
        };
        moot.wait(30);
        let target = moot.key(target);
        assert!(moot.fold(ANN).is_member(Scope::Community, target));
        let known = view(&moot, OWNER).invites_used_by(&[target]);
        queue(&mut moot, [Command::Staff(staff::revoking(ban(target), &known))]);
        let invites = view(&moot, YUL).invites();
        let is_revoked = |id| invites.iter().any(|it| it.id == id && it.revoked);
        assert!(moot.fold(YUL).is_banned(target));
        assert_eq!([first, later.id()].map(is_revoked), [was_a_member, true]);
    }
}

/// Ann gives `command` offline, and comes back once `meanwhile` has been played.
fn queue_as_ann(moot: &mut Moot, command: StaffCommand, meanwhile: impl FnOnce(&mut Moot)) {
    moot.part(ANN, 0..3);
    moot.command(ANN, Command::Staff(command));
    moot.wait(12);
    meanwhile(moot);
    moot.part(ANN, []);
    moot.restart_with_records(ANN);
    moot.wait(20);
}

#[test]
fn a_queued_role_does_not_outlive_a_demotion() {
    let (mut moot, council, _) = with_a_council();
    let (meg, xan) = (moot.key(MEG), moot.key(XAN));
    queue_as_ann(
        &mut moot,
        StaffCommand::GiveRole { role: council, members: vec![meg, xan] },
        |moot| {
            moot.order(OWNER, StaffCommand::Dismiss(meg));
        },
    );
    assert_eq!([meg, xan].map(|key| view(&moot, YUL).holds(key, council)), [false, true]);
}

#[test]
fn a_demotion_sets_no_gift_of_an_open_role_aside() {
    let mut moot = Moot::on(3, true);
    let (fans, meg) = (role(&mut moot, "Fans", true), moot.key(MEG));
    queue_as_ann(&mut moot, StaffCommand::GiveRole { role: fans, members: vec![meg] }, |moot| {
        moot.order(OWNER, StaffCommand::Dismiss(meg));
    });
    assert!(view(&moot, YUL).holds(meg, fans));
}

#[test]
fn a_queued_kick_overrules_no_seniors_approval() {
    for approver in [OWNER, MEG] {
        let mut moot = Moot::on(3, true);
        let (xan, invite) = (moot.key(XAN), moot.invite());
        let kick = StaffCommand::Kick {
            scope: Scope::Community,
            targets: vec![xan],
            reason: String::new(),
        };
        queue_as_ann(&mut moot, kick.clone(), |moot| {
            moot.order(MEG, kick);
            moot.wait(5);
            moot.command(XAN, Command::Join(Box::new(invite)));
            moot.wait(5);
            moot.order(approver, StaffCommand::Approve(vec![xan]));
        });
        assert_eq!(moot.fold(YUL).is_member(Scope::Community, xan), approver == OWNER);
    }
}

#[test]
fn a_grant_behind_a_queued_one_needs_replace() {
    let mut moot = Moot::on(3, true);
    let (xan, yul) = (moot.key(XAN), moot.key(YUL));
    moot.part(OWNER, 0..3);
    moot.command(OWNER, Command::Staff(grant(xan, Rank::ADMIN)));
    let queued = moot.members[OWNER].client.queued_work();
    let is_allowed = |(to, rank)| {
        staff::ensure_keeps_queued_role(&view(&moot, OWNER), &queued, &grant(to, rank)).is_ok()
    };
    let grants = [(xan, Rank::MODERATOR), (xan, Rank::ADMIN), (yul, Rank::MODERATOR)];
    assert_eq!(grants.map(is_allowed), [false, true, true]);
    assert_eq!([xan, yul].map(|key| staff::has_queued_role(&queued, key)), [true, false]);
}

#[test]
fn bans_that_revoke_invites_share_their_events() {
    let mut moot = Moot::on(3, true);
    stop(&mut moot, [OWNER]);
    let before = moot.fold(YUL).events().len();
    for target in (10..40).chain([XAN]) {
        moot.command(MEG, Command::Staff(staff::revoking(ban(moot.key(target)), &[])));
    }
    moot.wait(5);
    assert_eq!(moot.fold(YUL).banned_count(), 31);
    assert!(view(&moot, YUL).invites()[0].revoked);
    assert!(moot.fold(YUL).events().len() <= before + 3);
}

#[test]
fn an_offline_demotion_takes_the_role_that_was_queued_ahead_of_it() {
    let (mut moot, council, _) = with_a_council();
    let meg = moot.key(MEG);
    let gift = StaffCommand::GiveRole { role: council, members: vec![meg] };
    queue(&mut moot, [gift, StaffCommand::Dismiss(meg)].map(Command::Staff));
    assert_eq!(moot.fold(YUL).admissions(council.scope(), meg).len(), 1);
    assert!(!view(&moot, YUL).holds(meg, council));
}
