//! Member roles: their channels, picking them, and the right to post.

use folkmoot_client::{Command, Event, Hidden, Refusal, Setting, StaffCommand, View};
use folkmoot_protocol::control::{Action, Admission, Field, Permissions, Rank};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{ChannelId, MemberKey, RoleId, Scope};
use folkmoot_protocol::keys::Piece;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::request::Ask;
use folkmoot_protocol::wire::{Payload, Place};
use folkmoot_session::audit;
use folkmoot_session::staff::{self, MemberRoleFields};

use crate::costs::sign;
use crate::moot::*;
use crate::moves::{Move, read_afresh, stop};
use crate::stolen_keys::readable_with;
use crate::traffic::BOTH_KINDS;

pub fn view(moot: &Moot, member: usize) -> View {
    moot.members[member].client.view()
}

/// Every client fails the test if a part of it sleeps through something.
pub fn audited(relays: usize, feeds: bool) -> Moot {
    let mut moot = Moot::on(relays, feeds);
    moot.members.iter_mut().for_each(|member| member.client.audit_sleeping_parts());
    moot
}

/// Ann makes it.
pub fn role(moot: &mut Moot, name: &str, open: bool) -> RoleId {
    let fields =
        MemberRoleFields { name: Some(name.into()), open: Some(open), ..Default::default() };
    let (role, command) = fields.create(&view(moot, ANN), None, &mut moot.rng).unwrap();
    moot.order(ANN, command);
    role
}

pub fn channel(moot: &mut Moot, name: &str, role: RoleId) -> ChannelId {
    let (channel, commands) =
        staff::create_role_channel(&view(moot, ANN), name, role, &mut moot.rng, |_| Vec::new())
            .unwrap();
    commands.into_iter().for_each(|command| _ = moot.order(ANN, command));
    channel
}

pub fn give(moot: &mut Moot, by: usize, role: RoleId, members: &[usize]) {
    let members = members.iter().map(|&member| moot.key(member)).collect();
    moot.order(by, StaffCommand::GiveRole { role, members });
    moot.wait(2);
}

pub fn take(moot: &mut Moot, by: usize, role: RoleId, member: usize) {
    moot.order(by, staff::take_role(role, vec![moot.key(member)]));
}

pub fn say(moot: &mut Moot, member: usize, channel: ChannelId, text: &str) {
    moot.command(member, Command::Send { channel, body: Body::text(text) });
    moot.wait(8);
}

pub fn refusal(moot: &mut Moot, member: usize, command: Command) -> Refusal {
    let now = moot.now();
    moot.members[member].client.handle_command(now, command).unwrap_err()
}

/// What the relays hold that opens with a member's keys of a role, and the community's key, which any other account could give them.
pub fn readable_by(moot: &Moot, member: usize, role: RoleId) -> Vec<String> {
    let (own, owners) = (view(moot, member), view(moot, OWNER));
    let mut keyring = own.keyring().clone();
    keyring
        .accept(owners.authority(), moot.epoch(), owners.keyring().secret(moot.epoch()).unwrap())
        .unwrap();
    let epochs = owners.authority().rotation_ids(role.scope());
    let keys = epochs.filter_map(|epoch| keyring.chat_key(moot.epoch(), Some(epoch)));
    let mut texts = Vec::from_iter(keys.flat_map(|key| readable_with(moot, &key)));
    texts.sort();
    texts.dedup();
    texts
}

fn holds(moot: &Moot, member: usize, role: RoleId) -> bool {
    view(moot, MEG).holds(moot.key(member), role)
}

fn pick(moot: &mut Moot, member: usize, role: RoleId, on: bool) {
    moot.command(member, Command::PickRole { role, on });
    moot.wait(3);
}

#[test]
fn a_role_opens_its_channels_and_whoever_loses_it_reads_nothing_more_with_or_without_its_staff() {
    for feeds in BOTH_KINDS {
        for (bans, is_ann_online) in [(false, true), (false, false), (true, true), (true, false)] {
            let mut moot = audited(3, feeds);
            let crew = role(&mut moot, "Crew", false);
            let [deck, galley] = ["deck", "galley"].map(|name| channel(&mut moot, name, crew));
            give(&mut moot, ANN, crew, &[MEG, XAN, YUL]);
            assert_eq!(view(&moot, XAN).channel(galley).unwrap().name, "galley");
            say(&mut moot, YUL, deck, "before");
            assert_eq!(readable_by(&moot, XAN, crew), ["before"]);
            for channel in [deck, galley] {
                moot.command(MEG, Command::Follow { channel, since_ms: None });
            }
            stop(&mut moot, (!is_ann_online).then_some(ANN));
            match bans {
                true => _ = moot.ban(MEG, moot.key(XAN)),
                false => take(&mut moot, if is_ann_online { ANN } else { OWNER }, crew, XAN),
            }
            say(&mut moot, YUL, deck, "on deck");
            say(&mut moot, YUL, galley, "in the galley");
            assert!(
                moot.shown(MEG).ends_with(&["on deck", "in the galley"]),
                "{feeds} {bans} {is_ann_online}"
            );
            assert!(readable_by(&moot, MEG, crew).contains(&"on deck".into()));
            assert!(readable_by(&moot, XAN, crew).iter().all(|text| text == "before"));
            assert_eq!(readable_by(&moot, OWNER, crew), [""; 0]);
            assert_eq!(
                read_afresh(&mut moot, deck),
                (["before", "on deck"].map(String::from).into(), 0)
            );
        }
    }
}

#[test]
fn a_role_without_a_channel_has_no_keys_to_change() {
    let mut moot = audited(3, true);
    let birders = role(&mut moot, "Birders", true);
    give(&mut moot, ANN, birders, &[OWNER, XAN, YUL]);
    take(&mut moot, OWNER, birders, YUL);
    moot.ban(MEG, moot.key(XAN));
    moot.wait(60);
    assert_eq!(moot.fold(OWNER).rotations(birders.scope()).count(), 0);
    assert!(moot.fold(YUL).members(birders.scope()).eq([moot.key(OWNER)]));
}

#[test]
fn a_new_holder_takes_part_while_none_of_the_roles_staff_is_online_and_gets_its_history_later() {
    for feeds in BOTH_KINDS {
        let mut moot = audited(3, feeds);
        let crew = role(&mut moot, "Crew", true);
        let deck = channel(&mut moot, "deck", crew);
        give(&mut moot, ANN, crew, &[XAN]);
        moot.command(XAN, Command::Follow { channel: deck, since_ms: None });
        say(&mut moot, XAN, deck, "earlier");
        stop(&mut moot, [ANN]);
        for newcomer in [YUL, MEG] {
            pick(&mut moot, newcomer, crew, true);
            moot.command(newcomer, Command::Follow { channel: deck, since_ms: None });
            moot.wait(30);
            assert_eq!(view(&moot, newcomer).channel(deck).unwrap().name, "deck", "{feeds}");
        }
        say(&mut moot, YUL, deck, "hello");
        say(&mut moot, XAN, deck, "welcome");
        assert_eq!(moot.shown(XAN), ["earlier", "hello", "welcome"]);
        assert_eq!(moot.shown(YUL), ["hello", "welcome"]);
        assert_eq!(readable_by(&moot, OWNER, crew), [""; 0]);

        moot.members[ANN].is_steward = true;
        moot.restart_with_records(ANN);
        moot.wait(120);
        assert_eq!(moot.fold(OWNER).rotations(crew.scope()).count(), 5);
        assert!(read_afresh(&mut moot, deck).0.contains("earlier"));
    }
}

#[test]
fn with_its_staff_online_a_new_holder_costs_no_rotation() {
    let mut moot = audited(3, true);
    moot.members[ANN].is_steward = true;
    moot.restart_with_records(ANN);
    moot.wait(10);
    let crew = role(&mut moot, "Crew", true);
    let deck = channel(&mut moot, "deck", crew);
    say(&mut moot, ANN, deck, "earlier");
    pick(&mut moot, YUL, crew, true);
    assert_eq!(readable_by(&moot, YUL, crew), ["earlier"]);
    moot.wait(60);
    assert_eq!(moot.fold(OWNER).rotations(crew.scope()).count(), 1);
    assert_eq!(moot.fold(OWNER).admissions(crew.scope(), moot.key(YUL)).len(), 1);

    pick(&mut moot, YUL, crew, false);
    moot.wait(605);
    say(&mut moot, ANN, deck, "later");
    assert_eq!(readable_by(&moot, YUL, crew), ["earlier"]);
}

fn admit_thousands(moot: &mut Moot) -> Vec<MemberKey> {
    let mut members = Vec::from_iter((0..2_000).map(|_| SecretKey::random(&mut moot.rng).public()));
    members.sort();
    for batch in members.chunks(400) {
        let members = batch.iter().map(|&member| Admission::new(member, None)).collect();
        sign(
            moot,
            MEG,
            Action::Admit { scope: Scope::Community, invite: None, members, names: None },
        );
        moot.wait(1);
    }
    members
}

#[test]
fn a_role_of_thousands_goes_on_without_its_staff_whether_or_not_they_have_seen_it_grow() {
    for (feeds, has_seen) in [(true, true), (true, false), (false, false)] {
        let mut moot = audited(3, feeds);
        let crew = role(&mut moot, "Crew", false);
        let deck = channel(&mut moot, "deck", crew);
        let members = admit_thousands(&mut moot);
        moot.members[ANN].is_steward = has_seen;
        moot.restart_with_records(ANN);
        give(&mut moot, ANN, crew, &[MEG, XAN, YUL]);
        moot.order(ANN, StaffCommand::GiveRole { role: crew, members });
        moot.wait(60);
        assert_eq!(moot.fold(OWNER).rotations(crew.scope()).count(), 1 + usize::from(has_seen));
        stop(&mut moot, [ANN]);
        take(&mut moot, OWNER, crew, XAN);
        // Meg's deal is first, and names pieces that no relay has.
        let mut deal = Box::new(crate::dealt_keys::deal_in(&mut moot, MEG, crew.scope()));
        let pieces = deal
            .pieces
            .drain(..)
            .map(|(route, bytes)| (route, Piece::new(&bytes).name()))
            .collect();
        moot.ask(MEG, Ask::LargeDeal { deal, pieces });
        say(&mut moot, YUL, deck, "on we go");
        moot.wait(10);
        assert_eq!(readable_by(&moot, MEG, crew), ["on we go"], "{feeds} {has_seen}");
        assert_eq!(moot.fold(OWNER).rotations(crew.scope()).count(), 2 + usize::from(has_seen));
        assert_eq!(readable_by(&moot, XAN, crew), [""; 0]);
    }
}

#[test]
fn only_open_roles_can_be_picked_and_nobody_gives_himself_one() {
    let mut moot = audited(3, true);
    let [open, closed] =
        [("Open", true), ("Closed", false)].map(|(name, open)| role(&mut moot, name, open));
    pick(&mut moot, XAN, open, true);
    let refused = refusal(&mut moot, XAN, Command::PickRole { role: closed, on: true });
    assert!(refused.to_string().contains("not open"));
    moot.ask(XAN, Ask::Role { role: closed, on: true });
    let (to, permissions) = (moot.key(MEG), Permissions::all());
    moot.order(OWNER, StaffCommand::Grant { to, rank: Rank(49), permissions, role: None });
    for forger in [XAN, MEG] {
        let members = vec![Admission::new(moot.key(forger), None)];
        let draft = moot.draft(
            forger,
            Action::Admit { scope: closed.scope(), invite: None, members, names: None },
        );
        moot.forge(forger, draft);
    }
    moot.ban(ANN, moot.key(YUL));
    moot.ask(YUL, Ask::Role { role: open, on: true });
    moot.wait(30);
    for member in OWNER..=XAN {
        assert!(moot.fold(member).members(open.scope()).eq([moot.key(XAN)]));
        assert_eq!(moot.fold(member).member_count(closed.scope()), 0);
    }
}

#[test]
fn a_role_can_be_given_up_in_the_second_in_which_another_process_picked_it() {
    let mut moot = audited(3, true);
    let birders = role(&mut moot, "Birders", true);
    pick(&mut moot, YUL, birders, true);
    moot.ask(YUL, Ask::Role { role: birders, on: true });
    pick(&mut moot, YUL, birders, false);
    assert!(!view(&moot, YUL).holds(moot.key(YUL), birders));
}

#[test]
fn a_member_who_follows_nothing_sees_a_pick_answered_within_a_second() {
    let mut moot = audited(3, true);
    let birders = role(&mut moot, "Birders", true);
    moot.command(YUL, Command::Unfollow(moot.general()));
    for on in [true, false, true, false] {
        moot.wait(9);
        // A relay holds back what follows a recent event.
        moot.set(ANN, Field::RoleColour(birders), Setting::Number(moot.unix_s()));
        moot.command(YUL, Command::PickRole { role: birders, on });
        moot.wait(1);
        assert_eq!(view(&moot, YUL).holds(moot.key(YUL), birders), on);
    }
}

#[test]
fn a_pick_waits_for_a_steward_and_one_that_was_taken_back_is_not_answered() {
    let mut moot = audited(3, true);
    let birders = role(&mut moot, "Birders", true);
    stop(&mut moot, [OWNER]);
    pick(&mut moot, XAN, birders, true);
    pick(&mut moot, YUL, birders, true);
    pick(&mut moot, YUL, birders, false);
    moot.restart_with_records(XAN);
    moot.wait(3);
    assert_eq!(
        [XAN, YUL].map(|each| moot.members[each].client.status().picks),
        [vec![(birders, true)], vec![]]
    );
    stop(&mut moot, [XAN, YUL]);
    moot.wait(900);
    moot.restart_with_records(OWNER);
    moot.wait(10);
    assert_eq!([XAN, YUL].map(|each| holds(&moot, each, birders)), [true, false]);

    // A steward that starts afresh reads those requests again, after staff have decided otherwise. So does Xan's old disk.
    take(&mut moot, ANN, birders, XAN);
    give(&mut moot, ANN, birders, &[YUL]);
    moot.restart(OWNER);
    moot.restart_with_records(XAN);
    moot.wait(60);
    assert_eq!([XAN, YUL].map(|each| holds(&moot, each, birders)), [false, true]);
    assert_eq!(moot.members[XAN].client.status().picks, []);
}

#[test]
fn a_member_who_keeps_changing_his_mind_cannot_fill_the_log_or_hold_others_up() {
    let mut moot = audited(3, true);
    let birders = role(&mut moot, "Birders", true);
    for _ in 0..100 {
        let on = !holds(&moot, XAN, birders);
        pick(&mut moot, XAN, birders, on);
    }
    let (fold, scope, xan) = (moot.fold(OWNER), birders.scope(), moot.key(XAN));
    let signed = fold.admissions(scope, xan).len() + fold.removals(scope, xan).len();
    assert!((20..=26).contains(&signed), "{signed}");
    pick(&mut moot, YUL, birders, true);
    assert!(holds(&moot, YUL, birders));
}

/// In #general only staff and the heralds may post.
fn with_heralds() -> (Moot, RoleId) {
    let mut moot = audited(3, true);
    let (heralds, general) = (role(&mut moot, "Heralds", false), moot.general());
    moot.set(ANN, Field::ChannelAnnouncementOnly(general), Setting::Number(moot.unix_s()));
    moot.set(
        ANN,
        Field::ChannelPosters(general),
        staff::posters(&view(&moot, ANN), vec![heralds]).unwrap(),
    );
    moot.wait(10);
    (moot, heralds)
}

fn verdict(moot: &Moot, reader: usize, text: &str) -> Option<Option<Hidden>> {
    moot.members[reader].events.iter().rev().find_map(|event| match event {
        Event::Message(each) if each.message.content.body == Body::text(text) => Some(each.hidden),
        _ => None,
    })
}

#[test]
fn a_role_gives_the_right_to_post_only_while_it_is_held_and_not_in_a_lockdown() {
    let (mut moot, heralds) = with_heralds();
    let channel = moot.general();
    give(&mut moot, ANN, heralds, &[XAN]);
    say(&mut moot, XAN, channel, "by right");
    moot.post(YUL, "never had it", moot.now().unix_ms);
    take(&mut moot, ANN, heralds, XAN);
    moot.wait(20);
    let send = Command::Send { channel, body: Body::text("refused") };
    assert_eq!(refusal(&mut moot, XAN, send.clone()), Refusal::AnnouncementOnly);
    moot.post(XAN, "has lost it", moot.now().unix_ms);
    moot.wait(5);
    assert_eq!(moot.shown(MEG), ["by right"]);

    read_afresh(&mut moot, channel);
    assert_eq!(
        ["by right", "never had it", "has lost it"].map(|text| verdict(&moot, YUL, text).unwrap()),
        [Hidden::Unverified, Hidden::StaffOnly, Hidden::StaffOnly].map(Some)
    );

    give(&mut moot, ANN, heralds, &[XAN]);
    moot.set(MEG, Field::Lockdown, Setting::Number(moot.unix_s()));
    assert_eq!(refusal(&mut moot, XAN, send), Refusal::LockedDown);
}

#[test]
fn a_post_that_overtakes_its_authors_new_role_is_shown_once_that_arrives() {
    let (mut moot, heralds) = with_heralds();
    let (control, channel) = (moot.address.control.clone(), moot.general());
    moot.tamper = Box::new(move |passing| {
        let is_control =
            passing.envelope().is_some_and(|event| control.open(&event.content).is_ok());
        if is_control && passing.member == YUL { Vec::new() } else { vec![passing.frame] }
    });
    give(&mut moot, ANN, heralds, &[XAN]);
    moot.command(XAN, Command::Send { channel, body: Body::text("at once") });
    moot.wait(1);
    assert_eq!(moot.shown(YUL), [""; 0]);
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.order(ANN, StaffCommand::Invite(Default::default()));
    moot.wait(60);
    assert!(view(&moot, YUL).holds(moot.key(XAN), heralds));
    assert_eq!(moot.shown(YUL), ["at once"]);
}

#[test]
fn a_change_of_relays_keeps_every_channel_of_a_role_that_the_owner_lacks() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let [crew, birders] = ["Crew", "Birders"].map(|name| role(&mut moot, name, false));
        let channels = ["deck", "galley"].map(|name| (name, channel(&mut moot, name, crew)));
        give(&mut moot, ANN, crew, &[YUL]);
        give(&mut moot, ANN, birders, &[XAN]);
        channels.into_iter().for_each(|(name, channel)| say(&mut moot, ANN, channel, name));
        stop(&mut moot, [ANN, XAN]);
        Move::new(&mut moot).in_full();
        for (name, channel) in channels {
            assert_eq!(read_afresh(&mut moot, channel), ([name.to_owned()].into(), 0));
        }
    }
}

#[test]
fn a_demotion_takes_the_closed_roles_and_an_undo_brings_back_a_deleted_one_whole() {
    let mut moot = audited(3, true);
    let [birders, crew] =
        [("Birders", true), ("Crew", false)].map(|(name, open)| role(&mut moot, name, open));
    let deck = channel(&mut moot, "deck", crew);
    give(&mut moot, ANN, birders, &[ANN]);
    give(&mut moot, ANN, crew, &[YUL]);
    moot.wait(10);
    let since = moot.unix_s();
    moot.order(ANN, staff::delete_role(&view(&moot, ANN), crew).unwrap().remove(0));
    assert_eq!((view(&moot, YUL).channel(deck), holds(&moot, YUL, crew)), (None, false));

    let undo = audit::undo(&view(&moot, OWNER), moot.key(ANN), since, audit::Late::Included);
    undo.commands.into_iter().for_each(|command| _ = moot.order(OWNER, command));
    for command in staff::demote(&view(&moot, OWNER), moot.key(ANN), false) {
        moot.order(OWNER, command);
    }
    moot.wait(5);
    say(&mut moot, YUL, deck, "without Ann");
    assert_eq!(view(&moot, YUL).roles_of(moot.key(ANN)), [birders]);
    assert_eq!([YUL, ANN].map(|each| readable_by(&moot, each, crew).len()), [1, 0]);
}

fn after_ten_large_deals() -> (Moot, RoleId) {
    let mut moot = Moot::on(3, true);
    let crew = role(&mut moot, "Crew", true);
    channel(&mut moot, "deck", crew);
    let mut members = admit_thousands(&mut moot);
    let spares = members.split_off(1_990);
    give(&mut moot, ANN, crew, &[XAN, YUL]);
    moot.order(ANN, StaffCommand::GiveRole { role: crew, members });
    stop(&mut moot, [ANN, XAN, YUL]);
    for (member, dealer) in spares.into_iter().zip([XAN, YUL].into_iter().cycle()) {
        // What the steward signs when a spare account picks the role and gives it up.
        let (scope, targets) = (crew.scope(), vec![member]);
        moot.order(OWNER, StaffCommand::GiveRole { role: crew, members: targets.clone() });
        sign(&mut moot, OWNER, Action::Kick { scope, targets, left: true, reason: None });
        moot.wait(15);
        let mut deal = Box::new(crate::dealt_keys::deal_in(&mut moot, dealer, scope));
        let pieces = Vec::from_iter(deal.pieces.drain(..).map(|(route, bytes)| {
            let (name, payload) = (Piece::new(&bytes).name(), Payload::Piece(bytes));
            moot.publish(dealer, |by, rng| by.payload(&payload, &[Place::Piece(&name.0)], rng));
            (route, name)
        }));
        moot.ask(dealer, Ask::LargeDeal { deal, pieces });
        moot.wait(15);
    }
    (moot, crew)
}

/// Each whole tree is stored on every relay under the steward's key.
#[test]
fn members_who_keep_picking_an_open_role_cannot_have_a_steward_store_tree_after_tree() {
    let (moot, crew) = after_ten_large_deals();
    assert_eq!(moot.fold(OWNER).rotations(crew.scope()).count(), 1 + 3);
}

#[test]
fn nor_can_they_keep_a_new_holder_from_its_key() {
    let (mut moot, crew) = after_ten_large_deals();
    pick(&mut moot, MEG, crew, true);
    moot.wait(120);
    assert!(view(&moot, MEG).holds(moot.key(MEG), crew));
    let epoch = moot.fold(OWNER).epoch(crew.scope()).unwrap();
    let has_key = view(&moot, MEG).keyring().secret(epoch).is_some();
    crate::known_bug::known_bug("large-deals-run-out", has_key);
}

#[test]
fn anyone_can_leave_a_private_channel_and_nobody_can_ask_their_way_in() {
    for leaver in [XAN, MEG, OWNER] {
        let mut moot = audited(3, true);
        moot.members[ANN].is_steward = true;
        moot.restart_with_records(ANN);
        moot.wait(5);
        let (den, commands) =
            staff::create_channel(&view(&moot, ANN), "den", true, &mut moot.rng, |_| Vec::new())
                .unwrap();
        commands.into_iter().for_each(|command| _ = moot.order(ANN, command));
        let members = vec![moot.key(leaver), moot.key(YUL)];
        moot.order(ANN, StaffCommand::AddToChannel { channel: den, members });
        moot.wait(2);
        let role = folkmoot_session::queue::to_leave(&view(&moot, leaver), den).unwrap();
        say(&mut moot, YUL, den, "before");
        pick(&mut moot, leaver, role, false);
        moot.wait(60);
        let is_in = |moot: &Moot| view(moot, YUL).is_in(den, moot.key(leaver));
        assert!(!is_in(&moot));
        say(&mut moot, YUL, den, "after");
        assert_eq!(readable_by(&moot, leaver, role), ["before"], "{leaver}");
        assert_eq!(readable_by(&moot, YUL, role), ["after", "before"]);

        refusal(&mut moot, leaver, Command::PickRole { role, on: true });
        moot.ask(leaver, Ask::Role { role, on: true });
        moot.wait(60);
        assert!(!is_in(&moot));

        // Her request is still on the relays.
        let members = vec![moot.key(leaver)];
        moot.order(ANN, StaffCommand::AddToChannel { channel: den, members });
        moot.wait(60);
        assert!(is_in(&moot));
    }
}
