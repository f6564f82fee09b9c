//! A role gives its permissions and no more, is lost only on purpose, and ends when it is deleted.

use folkmoot_client::{
    Act, Command, Event, Hidden, InviteTerms, Outcome, Role, Setting, StaffCommand, View,
};
use folkmoot_protocol::control::{Action, Field, Permissions, Rank};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::request::RequestKey;
use folkmoot_session::Error;
use folkmoot_session::staff::{self, RoleFields};

use crate::moot::*;

fn view(moot: &Moot, member: usize) -> View {
    moot.members[member].client.view()
}

pub fn named(moot: &Moot, name: &str) -> Role {
    staff::roles(&view(moot, OWNER)).into_iter().find(|role| role.name == name).unwrap()
}

pub fn fields(name: &str, rank: u8, permissions: Permissions) -> RoleFields {
    RoleFields {
        name: Some(name.into()),
        rank: Some(Rank(rank)),
        permissions: Some(permissions),
        colour: None,
    }
}

pub fn create(moot: &mut Moot, name: &str, rank: u8, permissions: Permissions) {
    let command = fields(name, rank, permissions).create(&view(moot, OWNER), &mut moot.rng);
    moot.order(OWNER, command.unwrap());
}

pub fn give(moot: &mut Moot, member: usize, role: &str, replace: bool) -> Result<(), Error> {
    let grant = staff::grant(&view(moot, OWNER), moot.key(member), &named(moot, role), replace)?;
    moot.order(OWNER, grant);
    Ok(())
}

/// The role that another member is shown.
fn title(moot: &Moot, member: usize) -> String {
    let view = view(moot, YUL);
    let member = view.member(moot.key(member)).unwrap();
    staff::title(&staff::roles(&view), member.rank, member.role)
}

/// What a new device makes of the one post in #general.
fn read_afresh(moot: &mut Moot) -> Option<Hidden> {
    moot.restart(YUL);
    moot.members[YUL].events.clear();
    moot.wait(3);
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
    moot.wait(3);
    let hidden = moot.members[YUL].events.iter().find_map(|event| match event {
        Event::Message(arrival) => Some(arrival.hidden),
        _ => None,
    });
    hidden.expect("the post never arrived")
}

#[test]
fn a_role_without_permissions_passes_no_lockdown_and_makes_no_announcement() {
    for locked_down in [true, false] {
        let mut moot = Moot::on(3, true);
        create(&mut moot, "Contributor", 1, Permissions::empty());
        give(&mut moot, XAN, "Contributor", false).unwrap();
        let channel = moot.general();
        let field =
            if locked_down { Field::Lockdown } else { Field::ChannelAnnouncementOnly(channel) };
        moot.set(OWNER, field, Setting::Number(moot.unix_s()));
        moot.wait(10);

        let (now, send) = (moot.now(), Command::Send { channel, body: Body::text("hello") });
        assert!(moot.members[XAN].client.handle_command(now, send).is_err());
        moot.post(XAN, "past his own client", now.unix_ms);
        moot.wait(10);
        assert!(moot.shown(YUL).is_empty());
        assert_eq!(read_afresh(&mut moot), Some(Hidden::StaffOnly));
    }
}

/// Programs that let such a holder post also sealed the request key into the grant.
#[test]
fn announcements_made_under_an_earlier_programs_grant_without_permissions_are_kept() {
    let mut moot = Moot::on(3, true);
    let (to, channel) = (moot.key(XAN), moot.general());
    let key = RequestKey::of_owner(&moot.secret_key(OWNER));
    let request_key =
        RequestKey::for_grant(&[&key], to, moot.address.community, &mut moot.rng).unwrap();
    let permissions = Permissions::empty();
    moot.forge(
        ANN,
        moot.draft(ANN, Action::Grant { to, rank: Rank(1), permissions, role: None, request_key }),
    );
    moot.set(OWNER, Field::ChannelAnnouncementOnly(channel), Setting::Number(moot.unix_s()));
    moot.wait(10);
    let sent = moot.now();
    moot.post(XAN, "the rules", sent.unix_ms);
    moot.wait(10);

    assert!(!view(&moot, YUL).rules_out(to, channel, Act::Write, sent.unix_ms));
    assert_eq!(read_afresh(&mut moot), Some(Hidden::Unverified));
    let (now, send) = (moot.now(), Command::Send { channel, body: Body::text("more") });
    assert!(moot.members[XAN].client.handle_command(now, send).is_err());
}

#[test]
fn a_role_without_permissions_does_not_show_who_asks_to_join() {
    let mut moot = Moot::on(3, true);
    create(&mut moot, "Contributor", 1, Permissions::empty());
    give(&mut moot, XAN, "Contributor", false).unwrap();
    let terms = InviteTerms { needs_approval: true, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    moot.arrive(&invite);
    moot.wait(10);
    assert_eq!([XAN, MEG].map(|each| moot.members[each].client.applicants().len()), [0, 1]);
    let fold = moot.fold(XAN);
    let (grant, _) = fold.grants(moot.key(XAN)).next().unwrap();
    assert!(matches!(grant.action(), Action::Grant { request_key, .. } if request_key.is_empty()));

    give(&mut moot, XAN, "moderator", true).unwrap();
    moot.wait(10);
    assert_eq!(moot.members[XAN].client.applicants().len(), 1);
}

#[test]
fn a_role_is_replaced_only_if_the_giver_says_so() {
    let mut moot = Moot::on(3, true);
    let badges = ["Contributor", "Artist", "Baker", "Diver"];
    badges.iter().for_each(|name| create(&mut moot, name, 1, Permissions::empty()));
    for badge in badges {
        let held = title(&moot, MEG);
        let refusal = give(&mut moot, MEG, badge, false).unwrap_err();
        assert!(matches!(refusal, Error::WouldLoseRole { role, .. } if role == held));
        give(&mut moot, MEG, badge, true).unwrap();
        assert_eq!(
            (title(&moot, MEG).as_str(), moot.fold(YUL).terms(moot.key(MEG)).len()),
            (badge, 1)
        );
    }
}

#[test]
fn a_promotion_or_the_same_role_again_needs_no_such_word() {
    let mut moot = Moot::on(3, true);
    for role in ["moderator", "admin", "admin"] {
        give(&mut moot, MEG, role, false).unwrap();
        assert_eq!(title(&moot, MEG), role);
    }
    assert!(give(&mut moot, MEG, "moderator", false).is_err());
}

#[test]
fn deleting_a_role_ends_its_powers_or_is_refused() {
    let mut moot = Moot::on(3, true);
    create(&mut moot, "Warden", 60, Permissions::BAN);
    give(&mut moot, XAN, "Warden", false).unwrap();
    give(&mut moot, MEG, "Warden", true).unwrap();
    let role = named(&moot, "Warden").id;
    let refusal = staff::delete_role(&view(&moot, ANN), role).unwrap_err();
    assert!(refusal.to_string().contains("you may not take it away"));

    for command in staff::delete_role(&view(&moot, OWNER), role).unwrap() {
        moot.command(OWNER, Command::Staff(command));
    }
    moot.wait(10);
    assert_eq!([XAN, MEG].map(|each| moot.fold(YUL).rank(moot.key(each))), [Rank::MEMBER; 2]);
    assert_eq!(view(&moot, YUL).roles(), []);
}

#[test]
fn renaming_a_role_is_checked_as_naming_one_is() {
    let mut moot = Moot::on(3, true);
    create(&mut moot, "Warden", 5, Permissions::BAN);
    let (view, id) = (view(&moot, OWNER), named(&moot, "Warden").id);
    for name in ["Owner", "ADMIN", "  ", &"x".repeat(300)] {
        assert!(fields(name, 5, Permissions::BAN).create(&view, &mut moot.rng).is_err(), "{name}");
        assert!(fields(name, 5, Permissions::BAN).edit(&view, id).is_err(), "{name}");
    }
    assert!(fields("warden", 5, Permissions::BAN).edit(&view, id).is_ok());
}
