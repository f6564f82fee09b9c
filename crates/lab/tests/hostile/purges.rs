//! What a purge hides, and what a pardon brings back.

use std::collections::BTreeSet;

use folkmoot_client::{Act, Command, ConversationState, Event, Hidden, Setting, StaffCommand};
use folkmoot_protocol::control::{Extension, Field};
use folkmoot_protocol::ids::ChannelId;
use folkmoot_protocol::message::Body;
use folkmoot_session::audit::{self, Late};
use folkmoot_session::staff;

use crate::direct::{conversation, dm, state};
use crate::member_roles::view;
use crate::moot::*;

fn say(moot: &mut Moot, member: usize, text: &str) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text(text) });
    moot.wait(3);
}

fn purge_xan(moot: &mut Moot, by: usize) {
    let targets = vec![moot.key(XAN)];
    moot.order(by, StaffCommand::Ban { targets, purge: true, reason: String::new() });
    moot.wait(5);
}

fn order_all(moot: &mut Moot, by: usize, commands: Vec<StaffCommand>) {
    commands.into_iter().for_each(|command| _ = moot.order(by, command));
    moot.wait(5);
}

fn pardon_xan(moot: &mut Moot, restore_posts: bool) {
    let commands = staff::pardon(&view(moot, ANN), vec![moot.key(XAN)], restore_posts).unwrap();
    order_all(moot, ANN, commands);
    assert!(!moot.fold(OWNER).is_banned(moot.key(XAN)));
}

fn xan_returns(moot: &mut Moot) {
    let invite = moot.invite();
    moot.command(XAN, Command::Join(Box::new(invite)));
    moot.wait(20);
}

/// What a new device of Yul's shows of a channel, with a mark or without.
fn read_afresh(moot: &mut Moot, channel: ChannelId) -> Vec<String> {
    let device = moot.second_device(YUL);
    moot.wait(15);
    moot.command(device, Command::History { channel, until: None, count: 50 });
    moot.wait(15);
    let texts = moot.members[device].events.iter().filter_map(|event| match event {
        Event::Message(post) if matches!(post.hidden, None | Some(Hidden::Unverified)) => {
            Some(post.message.content.body.post()?.text.to_owned())
        }
        _ => None,
    });
    Vec::from_iter(BTreeSet::from_iter(texts))
}

fn general_afresh(moot: &mut Moot) -> Vec<String> {
    read_afresh(moot, moot.general())
}

fn spammed_and_purged(mut moot: Moot) -> Moot {
    say(&mut moot, XAN, "spam");
    purge_xan(&mut moot, MEG);
    moot
}

#[test]
fn a_pardon_brings_back_purged_posts_only_if_asked() {
    let mut moot = spammed_and_purged(Moot::on(3, true));
    pardon_xan(&mut moot, false);
    assert_eq!(general_afresh(&mut moot), [""; 0]);
    xan_returns(&mut moot);
    say(&mut moot, XAN, "sorry");
    assert_eq!(general_afresh(&mut moot), ["sorry"]);
    pardon_xan(&mut moot, true);
    assert_eq!(general_afresh(&mut moot), ["sorry", "spam"]);
}

#[test]
fn before_the_switch_a_purge_is_lifted_only_with_its_posts() {
    let mut moot = spammed_and_purged(Moot::before_the_switch(3, true));
    assert!(staff::pardon(&view(&moot, ANN), vec![moot.key(XAN)], false).is_err());
    pardon_xan(&mut moot, true);
    assert_eq!(general_afresh(&mut moot), ["spam"]);
}

#[test]
fn no_grant_lifts_a_purge() {
    let moot = spammed_and_purged(Moot::on(3, true));
    let view = view(&moot, OWNER);
    assert!(staff::grant(&view, moot.key(XAN), &staff::roles(&view)[0], false).is_err());
}

#[test]
fn undoing_a_purge_shows_what_a_pardon_had_left_hidden() {
    let mut moot = spammed_and_purged(Moot::on(3, true));
    pardon_xan(&mut moot, false);
    let undo = audit::undo(&view(&moot, OWNER), moot.key(MEG), 0, Late::Offered);
    order_all(&mut moot, OWNER, undo.commands);
    assert_eq!(general_afresh(&mut moot), ["spam"]);
}

#[test]
fn keeping_a_purge_hides_nothing_that_was_not_purged() {
    let mut moot = spammed_and_purged(Moot::on(3, true));
    pardon_xan(&mut moot, false);
    xan_returns(&mut moot);
    for member in [XAN, YUL] {
        let field = Field::Extension(Extension::PURGE_KEPT, moot.key(member).0);
        moot.set(MEG, field, Setting::Number(u64::MAX));
        let (key, now_ms) = (moot.key(member), moot.now().unix_ms);
        assert!(!view(&moot, MEG).rules_out(key, moot.general(), Act::Write, now_ms));
    }
}

#[test]
fn a_purge_leaves_its_victim_her_direct_messages() {
    let mut moot = Moot::on(3, true);
    dm(&mut moot, XAN, YUL, "a threat");
    let channel = conversation(&mut moot, YUL, XAN);
    purge_xan(&mut moot, MEG);
    assert_eq!(read_afresh(&mut moot, channel), ["a threat"]);
}

#[test]
fn a_bare_unban_brings_back_no_purged_post() {
    let mut moot = spammed_and_purged(Moot::on(3, true));
    moot.order(ANN, StaffCommand::Unban(vec![moot.key(XAN)]));
    assert!(!moot.fold(ANN).is_banned(moot.key(XAN)));
    assert_eq!(general_afresh(&mut moot), [""; 0]);

    let mut moot = spammed_and_purged(Moot::before_the_switch(3, true));
    let (now, unban) = (moot.now_for(ANN), StaffCommand::Unban(vec![moot.key(XAN)]));
    assert!(moot.members[ANN].client.handle_command(now, Command::Staff(unban)).is_err());
}

#[test]
fn a_purged_raiders_request_leaves_the_list_and_a_pardon_does_not_bring_it_back() {
    let mut moot = Moot::on(3, true);
    dm(&mut moot, XAN, YUL, "spam");
    assert_eq!(state(&moot, YUL, XAN), Some(ConversationState::Request));
    purge_xan(&mut moot, MEG);
    assert_eq!(state(&moot, YUL, XAN), Some(ConversationState::Closed));
    pardon_xan(&mut moot, false);
    xan_returns(&mut moot);
    assert_eq!(state(&moot, YUL, XAN), Some(ConversationState::Closed));
    dm(&mut moot, XAN, YUL, "sorry");
    moot.wait(10);
    assert_eq!(state(&moot, YUL, XAN), Some(ConversationState::Request));
}
