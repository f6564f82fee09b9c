//! What a client does with the events and messages of a later version.

use folkmoot_client::{Command, Event, Hold, Setting, StaffCommand};
use folkmoot_protocol::codec::Unknown;
use folkmoot_protocol::control::{Action, Field, Permissions, Rank};
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::message::Body;

use crate::moot::*;

fn unknown() -> Unknown {
    Unknown::new(200, [7; 40].into()).unwrap()
}

fn act(moot: &mut Moot, member: usize) {
    moot.forge(member, moot.draft(member, Action::Unknown(unknown())));
    moot.wait(15);
}

fn blamed(moot: &Moot, member: usize) -> Vec<MemberKey> {
    moot.members[member].client.status().newer_version_used_by
}

fn say(moot: &mut Moot, member: usize, text: &str) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text(text) });
    moot.wait(10);
}

#[test]
fn unknown_messages_are_skipped_and_are_not_junk() {
    let mut moot = Moot::on(3, true);
    for _ in 0..200 {
        let body = Body::Unknown(Unknown::new(128, vec![0; 2_000].into()).unwrap());
        let (content, sealed, to) = moot.seal_body(XAN, body, moot.now().unix_ms);
        moot.publish(XAN, |publisher, _| publisher.message(&content, &sealed, &to));
        moot.wait(2);
    }
    say(&mut moot, XAN, "plain");
    let events = moot.members[YUL].events.iter();
    assert_eq!(events.filter(|event| matches!(event, Event::Message(_))).count(), 1);
    assert_eq!(moot.shown(YUL), ["plain"]);
    assert_eq!(moot.members[YUL].client.status().flood, None);
}

#[test]
fn a_moderators_unknown_action_asks_for_an_update_until_she_is_demoted() {
    let mut moot = Moot::on(3, true);
    act(&mut moot, MEG);
    assert_eq!(blamed(&moot, YUL), [moot.key(MEG)]);

    // What follows it counts, on a new device too.
    moot.ban(OWNER, moot.key(XAN));
    let device = moot.second_device(YUL);
    moot.wait(10);
    assert!(moot.fold(device).is_banned(moot.key(XAN)));
    say(&mut moot, YUL, "still here");
    assert_eq!(moot.shown(ANN), ["still here"]);

    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(15);
    assert_eq!(blamed(&moot, YUL), []);
}

#[test]
fn nobody_without_powers_can_ask_for_an_update() {
    let mut moot = Moot::on(3, true);
    let (to, permissions) = (moot.key(YUL), Permissions::empty());
    moot.order(OWNER, StaffCommand::Grant { to, rank: Rank(1), permissions, role: None });
    let before_demotion = moot.draft(MEG, Action::Unknown(unknown()));
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.forge(MEG, before_demotion);
    act(&mut moot, XAN);
    act(&mut moot, YUL);
    (OWNER..=YUL).for_each(|member| assert_eq!(blamed(&moot, member), []));
}

#[test]
fn the_owners_unknown_action_holds_messages() {
    let mut moot = Moot::on(3, true);
    act(&mut moot, OWNER);
    say(&mut moot, XAN, "under a key that may be unfit");
    assert_eq!(moot.members[XAN].client.status().hold, Some(Hold::Outdated));
    assert!(moot.shown(YUL).is_empty());
}

#[test]
fn only_the_owner_chooses_the_app_and_the_servers_of_files() {
    let mut moot = Moot::on(3, true);
    let url = || Setting::Text("https://app.example/".into());
    for field in [Field::AppUrl, Field::FileServers] {
        let (now, edit) = (moot.now(), StaffCommand::Edit(vec![(field, url())]));
        assert!(moot.members[ANN].client.handle_command(now, Command::Staff(edit)).is_err());
        moot.set(OWNER, field, url());
    }
    moot.wait(15);
    let view = moot.members[YUL].client.view();
    assert_eq!(view.app_url().as_deref(), Some("https://app.example/"));
    assert_eq!(view.file_servers(), ["https://app.example/"]);
}

#[test]
fn a_flood_of_unknown_messages_is_junk_and_names_its_author() {
    let mut moot = Moot::on(3, true);
    for _ in 0..1_000 {
        let body = Body::Unknown(Unknown::new(128, vec![0; 8_000].into()).unwrap());
        moot.command(XAN, Command::Send { channel: moot.general(), body });
        moot.tick();
    }
    let flood = moot.members[YUL].client.status().flood.unwrap();
    assert_eq!(flood.signed_by, [moot.key(XAN)]);
}
