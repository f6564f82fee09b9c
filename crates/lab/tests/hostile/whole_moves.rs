//! Attempts to have a change of relays owe nothing while a saved message is still on the old ones alone.

use std::collections::BTreeSet;
use std::time::Duration;

use folkmoot_client::{Command, Event, Outcome, Owed, SAVED_ACKS, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Edit, Field, Permissions, Rank};
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::keys::{TextKey, lend};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{Payload, Place, Tag};
use moot_lab::simulate::{Relay, RelayPlot};

use crate::flooder::Flooder;
use crate::held_messages::gaps;
use crate::mentions::mention_yul;
use crate::moot::*;
use crate::moves::*;
use crate::refills::wipe;
use crate::traffic::{BOTH_KINDS, general_address};
use crate::whole_copies::visit;

/// Whether Yul reads `text` on a new device, while nobody else is online.
fn is_read(moot: &mut Moot, text: &str) -> bool {
    stop(moot, OWNER..=YUL);
    let general = moot.general();
    let (read, _) = read_afresh(moot, general);
    stop(moot, [YUL]);
    read.contains(text)
}

/// Has the owner retire the former relays, and says whether that has succeeded and kept `text`.
fn retiring_keeps(moot: &mut Moot, text: &str) -> bool {
    Move::new(moot).retire().is_empty() && is_read(moot, text)
}

/// Takes what is at `address` off a relay.
fn lose(moot: &mut Moot, relay: usize, address: &str) {
    let kept = moot.relays[relay].as_ref().unwrap().events().filter(|json| !json.contains(address));
    let kept = Vec::from_iter(kept.map(|json| format!("[\"EVENT\",{json}]")));
    wipe(moot, relay);
    kept.iter().for_each(|frame| moot.publish_to(relay, frame));
}

fn moderate(moot: &mut Moot, by: usize) {
    (0..40).for_each(|at| moot.set(by, Field::Timeout(moot.key(YUL)), Setting::Number(at)));
}

/// Two relays alone hold a rotation and a message under it. They are down for a rescue, and come back this far away.
fn retiring_after_a_rescue_keeps_all(lag_ms: u64) -> bool {
    let mut moot = Moot::on(OLD.end, true);
    stop(&mut moot, [OWNER, YUL]);
    let stale = moot.stop_relay(2);
    moderate(&mut moot, ANN);
    moot.order(ANN, StaffCommand::Rotate(Scope::Community));
    moot.post(XAN, "on two", moot.now().unix_ms);
    moderate(&mut moot, ANN);
    stop(&mut moot, OWNER..=YUL);
    let holders = [0, 1].map(|relay| moot.stop_relay(relay));
    moot.relays[2] = stale;

    Move::new(&mut moot);
    moot.restart_with_records(OWNER);
    for command in [Command::Rescue(urls(NEW)), Command::Refill(urls(NEW))] {
        moot.command(OWNER, command);
        moot.wait(30);
    }
    moot.address.relays = urls(NEW);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moderate(&mut moot, OWNER);
    moot.wait(1_000);
    stop(&mut moot, [OWNER]);

    for (relay, server) in holders.into_iter().enumerate() {
        moot.relays[relay] = server;
        moot.relay_lag.insert(relay, Duration::from_millis(lag_ms));
    }
    moot.restart_with_records(OWNER);
    moot.wait(1);
    retiring_keeps(&mut moot, "on two")
}

#[test]
fn chat_under_a_rotation_that_only_former_relays_hold_is_copied_before_they_are_retired() {
    assert!(retiring_after_a_rescue_keeps_all(0));
    for lag_ms in [300, 1_500] {
        assert!(retiring_after_a_rescue_keeps_all(lag_ms), "{lag_ms} ms away");
    }
}

fn with_talk_under_a_rotation_whose_past_is_lost() -> Moot {
    let mut moot = Moot::on(OLD.end, true);
    stop(&mut moot, [OWNER, YUL]);
    moot.set(ANN, Field::Description, Setting::Text("lost".into()));
    let lost = moot.fold(ANN).heads().next().unwrap();
    moot.order(ANN, StaffCommand::Rotate(Scope::Community));
    moot.post(XAN, "after", moot.now().unix_ms);
    stop(&mut moot, OWNER..=XAN);
    let lost = moot.address.control.address(Place::Event(lost)).to_string();
    OLD.for_each(|relay| lose(&mut moot, relay, &lost));
    assert!(is_read(&mut moot, "after"));
    moot
}

#[test]
fn refills_keep_what_was_said_under_a_rotation_whose_past_is_lost() {
    let mut moot = with_talk_under_a_rotation_whose_past_is_lost();
    for relay in OLD {
        wipe(&mut moot, relay);
        visit(&mut moot, OWNER, 120);
    }
    assert!(is_read(&mut moot, "after"));
}

#[test]
fn a_move_keeps_what_was_said_under_a_rotation_whose_past_is_lost() {
    let mut moot = with_talk_under_a_rotation_whose_past_is_lost();
    moot.restart_with_records(OWNER);
    moot.wait(200);
    Move::new(&mut moot).begin();
    assert!(retiring_keeps(&mut moot, "after"));
}

/// Ann appoints Xan, who rotates, and Meg speaks. Then Ann's demotion arrives, which was signed before all that.
fn with_talk_under_an_appointees_rotation() -> Moot {
    let mut moot = Moot::on(OLD.end, true);
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(ANN) });
    stop(&mut moot, [OWNER, YUL]);
    let (to, rank, permissions) = (moot.key(XAN), Rank::MODERATOR, Permissions::MODERATOR);
    moot.order(ANN, StaffCommand::Grant { to, rank, permissions, role: None });
    moot.order(XAN, StaffCommand::Rotate(Scope::Community));
    moot.post(MEG, "meanwhile", moot.now().unix_ms);
    stop(&mut moot, ANN..=XAN);
    moot.forge(OWNER, demotion);
    moot.restart_with_records(OWNER);
    moot.wait(10);
    (0..3).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
    moot.wait(100);
    assert!(is_read(&mut moot, "meanwhile"));
    moot
}

#[test]
fn a_move_keeps_the_keys_of_a_rotation_by_someone_whose_appointment_is_void() {
    let mut moot = with_talk_under_an_appointees_rotation();
    moot.restart_with_records(OWNER);
    moot.wait(2);
    Move::new(&mut moot).in_full();
    assert!(is_read(&mut moot, "meanwhile"));
}

#[test]
fn refills_keep_the_keys_of_a_rotation_by_someone_whose_appointment_is_void() {
    let mut moot = with_talk_under_an_appointees_rotation();
    for relay in OLD {
        wipe(&mut moot, relay);
        visit(&mut moot, OWNER, 120);
    }
    assert!(is_read(&mut moot, "meanwhile"));
}

#[test]
fn a_move_keeps_what_was_said_under_the_first_of_many_void_rotations() {
    let mut moot = Moot::on(OLD.end, true);
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(MEG) });
    stop(&mut moot, [OWNER, YUL]);
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    moot.post(XAN, "meanwhile", moot.now().unix_ms);
    (0..40).for_each(|_| _ = moot.order(MEG, StaffCommand::Rotate(Scope::Community)));
    stop(&mut moot, ANN..=XAN);
    moot.forge(OWNER, demotion);
    moot.restart_with_records(OWNER);
    moot.wait(100);
    assert!(is_read(&mut moot, "meanwhile"));
    moot.restart_with_records(OWNER);
    moot.wait(2);
    Move::new(&mut moot).in_full();
    assert!(is_read(&mut moot, "meanwhile"));
}

/// What becomes of former relays that were down.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Return {
    DuringHerRun,
    BeforeHerNextRun,
    CopiedAndRetired,
}

/// What Yul is shown, and how many gaps, if she was away while something was said in a channel that nobody has copied.
/// She then runs once while the former relays are down.
fn followed_past_former_relays(then: Return) -> (Vec<String>, usize) {
    let mut moot = with_a_private_channel(true);
    moot.command(YUL, Command::Follow { channel: VAULT, since_ms: None });
    moot.wait(100);
    let mut since_ms = moot.members[YUL].client.followed_until_ms();
    stop(&mut moot, [YUL]);
    moot.wait(100);
    moot.command(ANN, Command::Send { channel: VAULT, body: Body::text("while away") });
    moot.wait(100);
    stop(&mut moot, [ANN]);
    Move::new(&mut moot).begin();

    let former = Vec::from_iter(OLD.map(|relay| moot.stop_relay(relay)));
    moot.members[YUL].events.clear();
    moot.restart_with_records(YUL);
    moot.command(YUL, Command::Follow { channel: VAULT, since_ms });
    for _ in 0..200 {
        moot.wait(1);
        since_ms = moot.members[YUL].client.followed_until_ms().or(since_ms);
    }
    moot.relays.splice(OLD, former);
    if then == Return::CopiedAndRetired {
        stop(&mut moot, [YUL]);
        moot.restart_with_records(ANN);
        moot.wait(60);
        assert_eq!(Move::new(&mut moot).retire(), []);
    }
    if then != Return::DuringHerRun {
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::Follow { channel: VAULT, since_ms });
    }
    moot.wait(1_500);
    (moot.shown(YUL).into_iter().map(str::to_owned).collect(), gaps(&moot))
}

#[test]
fn a_follower_does_not_pass_what_only_absent_former_relays_hold() {
    for then in [Return::DuringHerRun, Return::BeforeHerNextRun] {
        assert_eq!(followed_past_former_relays(then), (vec!["while away".into()], 0), "{then:?}");
    }
    let (_, gaps) = followed_past_former_relays(Return::CopiedAndRetired);
    assert!((1..=2).contains(&gaps), "{gaps} gaps");
}

#[test]
fn a_calm_change_of_relays_gives_a_follower_no_gap() {
    let mut moot = Moot::on(OLD.end, true);
    moot.wait(100);
    Move::new(&mut moot).in_full();
    moot.wait(700);
    assert_eq!(gaps(&moot), 0);
}

#[test]
fn a_mention_that_only_absent_former_relays_hold_comes_in_a_later_run() {
    let mut moot = Moot::on(OLD.end, true);
    stop(&mut moot, ANN..=YUL);
    mention_yul(&mut moot, "@Yul");
    moot.wait(600);
    // The copy of the mention never reaches the new relays.
    let address = general_address(&mut moot).to_string();
    Move::new(&mut moot).begin();
    stop(&mut moot, [OWNER]);
    NEW.for_each(|relay| lose(&mut moot, relay, &address));
    let former = Vec::from_iter(OLD.map(|relay| moot.stop_relay(relay)));
    visit(&mut moot, YUL, 400);
    assert!(moot.shown(YUL).is_empty());
    moot.relays.splice(OLD, former);
    visit(&mut moot, YUL, 60);
    assert_eq!(moot.shown(YUL), ["@Yul"]);
}

/// Ann is away. Yul, who is in her channel, signs a receipt without having copied anything.
#[test]
fn one_members_false_receipt_does_not_lose_a_private_channel() {
    let mut moot = with_a_private_channel(true);
    stop(&mut moot, [ANN, YUL]);
    Move::new(&mut moot).begin();
    let list = moot.fold(OWNER).edition(Field::Relays).unwrap().1;
    let tweak = moot.address.control.receipt_tweak(list, moot.key(YUL));
    let key = moot.secret_key(YUL).tweaked(&tweak).unwrap();
    let receipt = Payload::Receipt { scope: VAULT.scope(), from: urls(OLD) };
    moot.publish(YUL, |publisher, rng| {
        Publisher { key: &key, ..publisher }.payload(&receipt, &[Place::Receipts(list)], rng)
    });
    let is_owed = !Move::new(&mut moot).retire().is_empty();
    assert!(is_owed || read_afresh(&mut moot, VAULT).0.len() == 2);
}

/// Has a member of the vault sign a receipt without copying anything, and lend the owner these keys.
fn pretend_to_copy(moot: &mut Moot, member: usize, list: EventId, keys: &[(EventId, TextKey)]) {
    let tweak = moot.address.control.receipt_tweak(list, moot.key(member));
    let key = moot.secret_key(member).tweaked(&tweak).unwrap();
    let sealed = lend(moot.address.community, &moot.key(OWNER), keys, &mut moot.rng).unwrap();
    let receipt = Payload::Receipt { scope: VAULT.scope(), from: urls(OLD) };
    for (payload, place) in [
        (receipt, Place::Receipts(list)),
        (Payload::Loan(sealed.into()), Place::Loans(list, VAULT.scope())),
    ] {
        moot.publish(member, |publisher, rng| {
            Publisher { key: &key, ..publisher }.payload(&payload, &[place], rng)
        });
    }
}

/// The oldest first.
fn keys_of_the_vault(moot: &Moot) -> Vec<(EventId, TextKey)> {
    let view = moot.members[YUL].client.view();
    let epochs = view.authority().rotations(VAULT.scope()).map(|rotation| rotation.event.id());
    epochs.map(|epoch| (epoch, view.keyring().text_key(epoch).unwrap().clone())).collect()
}

/// Nobody in the vault is online, and the old relays are former ones. Gives the edit that says so.
fn with_an_uncopied_vault(feeds: bool) -> (Moot, EventId) {
    let mut moot = with_a_private_channel(feeds);
    stop(&mut moot, [ANN, YUL]);
    Move::new(&mut moot).begin();
    let list = moot.fold(OWNER).edition(Field::Relays).unwrap().1;
    (moot, list)
}

#[test]
fn the_owner_copies_a_private_channel_herself_though_all_its_members_lie() {
    for feeds in BOTH_KINDS {
        let (mut moot, list) = with_an_uncopied_vault(feeds);
        let keys = keys_of_the_vault(&moot);
        [ANN, YUL].into_iter().for_each(|member| pretend_to_copy(&mut moot, member, list, &keys));
        assert_eq!(Move::new(&mut moot).retire(), []);
        assert_eq!(read_afresh(&mut moot, VAULT).0.len(), 2);
        let view = moot.members[OWNER].client.view();
        assert!(keys.iter().all(|&(epoch, _)| view.keyring().text_key(epoch).is_none()));
    }
}

#[test]
fn a_liar_with_wrong_or_old_keys_neither_ends_a_move_nor_stops_an_honest_member() {
    let (mut moot, list) = with_an_uncopied_vault(true);
    let mut keys = keys_of_the_vault(&moot);
    keys.last_mut().unwrap().1 = keys[0].1.clone();
    pretend_to_copy(&mut moot, YUL, list, &keys);
    assert_eq!(Move::new(&mut moot).retire()[0].scope, VAULT.scope());
    // Whatever only Ann has attested to now looks unused.
    let kick = StaffCommand::Kick {
        scope: VAULT.scope(),
        targets: vec![moot.key(ANN)],
        reason: String::new(),
    };
    let mut without_ann = with_an_uncopied_vault(true).0;
    without_ann.order(OWNER, kick);
    pretend_to_copy(&mut without_ann, YUL, list, &keys);
    assert_eq!(Move::new(&mut without_ann).retire()[0].scope, VAULT.scope());

    moot.restart_with_records(ANN);
    moot.wait(10);
    assert_eq!(Move::new(&mut moot).retire(), []);
    assert_eq!(read_afresh(&mut moot, VAULT).0.len(), 2);
}

#[test]
fn a_member_cannot_bury_anothers_loan() {
    let (mut moot, list) = with_an_uncopied_vault(true);
    stop(&mut moot, [OWNER]);
    visit(&mut moot, ANN, 30);
    let tweak = moot.address.control.receipt_tweak(list, moot.key(YUL));
    let key = moot.secret_key(YUL).tweaked(&tweak).unwrap();
    let places = [Place::Receipts(list), Place::Loans(list, VAULT.scope())];
    let addresses = places.map(|place| moot.address.control.address(place)).into();
    let flooder = Flooder { key, addresses, write_key: None, bytes: 10 };
    for _ in 0..60 {
        (0..100).for_each(|_| flooder.strike(&mut moot));
        moot.wait(1);
    }
    moot.restart_with_records(OWNER);
    assert_eq!(Move::new(&mut moot).retire(), []);
    assert_eq!(read_afresh(&mut moot, VAULT).0.len(), 2);
}

/// An admin's deletion can be undone at any time, also after a move.
#[test]
fn a_private_channel_that_is_deleted_during_a_move_is_whole_once_it_is_restored() {
    for is_member_online in [true, false] {
        let mut moot = with_a_private_channel(true);
        moot.set(ANN, Field::ChannelDeleted(VAULT), Setting::Flag(true));
        if !is_member_online {
            stop(&mut moot, [ANN, YUL]);
        }
        let owed = Move::new(&mut moot).begin().retire();
        moot.set(OWNER, Field::ChannelDeleted(VAULT), Setting::Flag(false));
        assert_eq!(read_afresh(&mut moot, VAULT).0.len(), 2);
        assert_eq!(owed.is_empty(), is_member_online);
    }
}

const MORE: std::ops::Range<usize> = 3..8;

/// Two of three relays save a message in the vault. Five more are added while its members are away.
fn with_more_relays_than_saved_a_message() -> Moot {
    let mut moot = with_a_private_channel(true);
    save_on_two(&mut moot, Body::text("on two"));
    add_relays(&mut moot);
    moot
}

fn save_on_two(moot: &mut Moot, body: Body) {
    let behind = moot.stop_relay(2);
    moot.command(ANN, Command::Send { channel: VAULT, body });
    moot.wait(10);
    stop(moot, [ANN, YUL]);
    moot.relays[2] = behind;
}

fn add_relays(moot: &mut Moot) {
    let plot = RelayPlot { feeds: true, page: 500, tricks: Vec::new() };
    moot.relays.resize_with(MORE.end, || Some(Relay::new(&plot)));
    let mut change = Move::new(moot);
    change.list(OLD.start..MORE.end, 0..0);
    change.finish(Command::Fill(urls(MORE)));
}

/// What a follower meets who comes back after a change of relays.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Comeback {
    Plain,
    /// She follows no channel, and is mentioned.
    Mentioned,
    /// She starts once more before the relays are back.
    Restarted,
    /// The relays that hold the message are former ones by now.
    Moved,
    /// Junk has her name the write keys that she takes.
    Junk,
}

/// What Yul is shown, and how many gaps, if two of three relays saved a message while she was away. Relays are added, Ann's
/// removal moves the channel's address, and those two are down for Yul's first half hour.
fn followed_past_the_first_relays(comeback: Comeback) -> (Vec<String>, usize) {
    let mut moot = with_a_private_channel(true);
    moot.command(YUL, Command::Follow { channel: VAULT, since_ms: None });
    moot.wait(400);
    let mut since_ms = moot.members[YUL].client.followed_until_ms();
    stop(&mut moot, [YUL]);
    let mut body = Body::text("on two");
    if let (Body::Post { mentions, .. }, Comeback::Mentioned) = (&mut body, comeback) {
        mentions.push(moot.key(YUL));
    }
    save_on_two(&mut moot, body);
    add_relays(&mut moot);
    if comeback == Comeback::Moved {
        Move::new(&mut moot).list(MORE, OLD);
    }
    let holders = [0, 1].map(|relay| moot.stop_relay(relay));
    moot.wait(60);
    moot.restart_with_records(ANN);
    moot.wait(5);
    moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
    stop(&mut moot, [ANN]);

    moot.members[YUL].events.clear();
    let start = |moot: &mut Moot, since_ms| {
        moot.restart_with_records(YUL);
        if comeback != Comeback::Mentioned {
            moot.command(YUL, Command::Follow { channel: VAULT, since_ms });
        }
    };
    start(&mut moot, since_ms);
    if comeback == Comeback::Junk {
        flood_the_vault(&mut moot);
    }
    moot.wait(1_800);
    if comeback == Comeback::Restarted {
        since_ms = moot.members[YUL].client.followed_until_ms();
        start(&mut moot, since_ms);
        moot.wait(1_800);
    }
    moot.relays.splice(0..2, holders);
    moot.wait(300);
    (moot.shown(YUL).into_iter().map(str::to_owned).collect(), gaps(&moot))
}

#[test]
fn a_follower_is_shown_what_the_first_relays_saved_at_a_former_address_however_late_they_return() {
    for comeback in [Comeback::Plain, Comeback::Mentioned, Comeback::Restarted, Comeback::Moved] {
        let followed = followed_past_the_first_relays(comeback);
        assert_eq!(followed, (vec!["on two".into()], 0), "{comeback:?}");
    }
}

#[test]
fn junk_gives_a_follower_no_gap_while_the_former_relays_answer() {
    let mut moot = with_a_private_channel(true);
    Move::new(&mut moot).begin();
    moot.restart(YUL);
    moot.command(YUL, Command::Follow { channel: VAULT, since_ms: Some(1) });
    flood_the_vault(&mut moot);
    moot.wait(1_800);
    assert_eq!(gaps(&moot), 0);
}

fn flood_the_vault(moot: &mut Moot) {
    moot.wait(5);
    let view = moot.members[YUL].client.view();
    let (_, secret) = view.keyring().addresses(view.authority(), VAULT.scope()).pop().unwrap();
    let addresses = vec![Tag::channel(&secret, VAULT)];
    let flooder = Flooder { key: moot.secret_key(XAN), addresses, write_key: None, bytes: 10_000 };
    (0..100).for_each(|_| flooder.strike(moot));
}

#[test]
fn a_follower_is_told_of_a_gap_if_junk_keeps_her_from_waiting_for_the_first_relays() {
    assert_eq!(followed_past_the_first_relays(Comeback::Junk).1, 1);
}

#[test]
fn a_page_is_incomplete_without_the_relays_that_saved_a_message_before_others_were_added() {
    let mut moot = with_more_relays_than_saved_a_message();
    (0..2).for_each(|relay| drop(moot.stop_relay(relay)));
    let (read, unanswered) = read_afresh(&mut moot, VAULT);
    assert!(read.contains("on two") || unanswered >= SAVED_ACKS);
    assert!(!are_deletions_known(&mut moot));
}

#[test]
fn one_added_relays_mark_hides_no_copies() {
    let mut moot = with_more_relays_than_saved_a_message();
    let honest = crate::witnesses::stop(&mut moot, [2, 5, 6]);
    moot.discarding = vec![4, 7];
    visit(&mut moot, YUL, 1_000);
    crate::witnesses::start(&mut moot, honest);
    (0..2).for_each(|relay| drop(moot.stop_relay(relay)));
    let view = moot.members[YUL].client.view();
    for (_, secret) in view.keyring().addresses(view.authority(), VAULT.scope()) {
        moot.relays[3].as_mut().unwrap().delete_at(Tag::channel(&secret, VAULT));
    }
    let (read, unanswered) = read_afresh(&mut moot, VAULT);
    assert!(!read.contains("on two") && unanswered >= SAVED_ACKS, "{read:?}, {unanswered}");
}

/// The owner is killed as she adds the relays, so her list is dated long before anyone gets it.
#[test]
fn marks_from_before_a_longer_list_arrived_do_not_make_a_page_whole() {
    let mut moot = with_a_private_channel(true);
    let plot = RelayPlot { feeds: true, page: 500, tricks: Vec::new() };
    moot.relays.resize_with(MORE.end, || Some(Relay::new(&plot)));
    moot.swallowing = Vec::from_iter(OLD.start..MORE.end);
    let longer = Setting::Text(urls(OLD.start..MORE.end).join("\n"));
    moot.command(OWNER, Command::Staff(StaffCommand::Edit(vec![(Field::Relays, longer)])));
    moot.wait(1);
    stop(&mut moot, [OWNER]);
    moot.swallowing.clear();
    for (text, seconds_to_copy) in [("copied", 1_500), ("on two", 0)] {
        let behind = moot.stop_relay(2);
        moot.command(ANN, Command::Send { channel: VAULT, body: Body::text(text) });
        moot.wait(300);
        moot.restart_with_records(ANN);
        moot.relays[2] = behind;
        moot.wait(seconds_to_copy);
    }
    stop(&mut moot, [ANN, YUL]);
    moot.restart_with_records(OWNER);
    moot.wait(120);
    assert_eq!(moot.members[OWNER].client.status().relays.len(), MORE.end);

    moot.address.relays = urls(OLD.start..MORE.end);
    (0..2).for_each(|relay| drop(moot.stop_relay(relay)));
    let (read, unanswered) = read_afresh(&mut moot, VAULT);
    assert!(read.contains("on two") || unanswered >= SAVED_ACKS, "{read:?}, {unanswered}");
}

#[test]
fn a_page_is_whole_without_the_first_relays_once_its_channel_has_been_copied_to_the_added_ones() {
    // The first visit ends so soon after the change that more could still have been saved under the short list.
    for visits in [&[1_000][..], &[15, 60]] {
        let mut moot = with_more_relays_than_saved_a_message();
        for &seconds in visits {
            visit(&mut moot, YUL, seconds);
            moot.wait(30);
        }
        (0..2).for_each(|relay| drop(moot.stop_relay(relay)));
        let (read, unanswered) = read_afresh(&mut moot, VAULT);
        assert_eq!((read.len(), unanswered), (3, 2), "{visits:?}");
        assert!(are_deletions_known(&mut moot));
    }
}

#[test]
fn a_page_is_whole_without_the_first_relays_after_a_rotation_that_a_member_has_stayed_through() {
    for scope in [Scope::Community, VAULT.scope()] {
        let mut moot = with_more_relays_than_saved_a_message();
        moot.restart_with_records(YUL);
        moot.wait(700);
        (0..2).for_each(|relay| drop(moot.stop_relay(relay)));
        moot.restart_with_records(ANN);
        moot.wait(5);
        moot.order(ANN, StaffCommand::Rotate(scope));
        stop(&mut moot, [ANN]);
        moot.wait(1_400);
        let (read, unanswered) = read_afresh(&mut moot, VAULT);
        assert_eq!((read.len(), unanswered), (3, 2), "{scope:?}");
    }
}

#[test]
fn tallies_from_before_a_ban_count_whether_or_not_the_banned_was_in_the_channel() {
    for is_inside in [false, true] {
        let mut moot = with_a_private_channel(true);
        let members = vec![moot.key(XAN)];
        moot.order(ANN, StaffCommand::AddToChannel { channel: VAULT, members });
        stop(&mut moot, [XAN]);
        save_on_two(&mut moot, Body::text("on two"));
        add_relays(&mut moot);
        moot.wait(60);
        visit(&mut moot, YUL, 60);
        (0..2).for_each(|relay| drop(moot.stop_relay(relay)));
        moot.restart_with_records(OWNER);
        moot.wait(5);
        let invite = moot.invite();
        let outsider = moot.arrive(&invite);
        moot.wait(10);
        moot.ban(OWNER, moot.key(if is_inside { XAN } else { outsider }));
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        let (read, unanswered) = read_afresh(&mut moot, VAULT);
        assert!(read.contains("on two"));
        assert_eq!(unanswered, 2, "{is_inside}");
    }
}

/// Yul has copied everything, but her marks were under a key that the rotation has replaced.
#[test]
fn a_page_is_whole_without_the_first_relays_after_a_rotation_that_no_member_has_stayed_through() {
    let mut moot = with_more_relays_than_saved_a_message();
    moot.wait(60);
    visit(&mut moot, YUL, 60);
    (0..2).for_each(|relay| drop(moot.stop_relay(relay)));
    moot.restart_with_records(OWNER);
    moot.wait(5);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    let (read, unanswered) = read_afresh(&mut moot, VAULT);
    assert_eq!(read.len(), 3);
    assert!(unanswered == 2);
}

#[test]
fn a_page_is_whole_without_the_first_relays_after_rotations_that_have_moved_the_staffs_marks() {
    let mut moot = with_more_relays_than_saved_a_message();
    moot.wait(60);
    visit(&mut moot, ANN, 60);
    (0..2).for_each(|relay| drop(moot.stop_relay(relay)));
    for scope in [VAULT.scope(), Scope::Community, VAULT.scope()] {
        moot.restart_with_records(ANN);
        moot.wait(5);
        moot.order(ANN, StaffCommand::Rotate(scope));
        moot.wait(5);
        stop(&mut moot, [ANN]);
    }
    let (read, unanswered) = read_afresh(&mut moot, VAULT);
    assert_eq!((read.len(), unanswered), (3, 2));
}

#[test]
fn a_public_page_is_whole_without_the_first_relays_though_there_was_nothing_to_copy() {
    let mut moot = with_more_relays_than_saved_a_message();
    moot.wait(700);
    stop(&mut moot, OWNER..=YUL);
    (0..2).for_each(|relay| drop(moot.stop_relay(relay)));
    let general = moot.general();
    assert_eq!(read_afresh(&mut moot, general).1, 2);
}

/// Fewer relays saved a message before the move than do now, so it takes fewer of them to hide one.
#[test]
fn a_page_is_incomplete_without_as_few_former_relays_as_saved_a_message_then() {
    let mut moot = with_more_relays_than_saved_a_message();
    Move::new(&mut moot).list(MORE, OLD);

    let holders = [0, 1].map(|relay| moot.stop_relay(relay));
    let (read, unanswered) = read_afresh(&mut moot, VAULT);
    assert!(!read.contains("on two"));
    assert!(unanswered >= SAVED_ACKS, "only {unanswered} relays are said to be missing");
    assert!(!are_deletions_known(&mut moot));

    moot.relays[0] = holders.into_iter().next().unwrap();
    let (read, unanswered) = read_afresh(&mut moot, VAULT);
    assert_eq!((read.len(), unanswered), (3, 1));
    assert!(are_deletions_known(&mut moot));
}

/// Everyone is put out of the vault, and is added again after `meanwhile`. Says whether its history can then be read.
fn is_whole_after_being_empty(meanwhile: impl FnOnce(&mut Moot)) -> bool {
    let mut moot = with_a_private_channel(true);
    let members = vec![moot.key(YUL), moot.key(ANN)];
    let (scope, targets) = (VAULT.scope(), members.clone());
    moot.order(OWNER, StaffCommand::Kick { scope, targets, reason: String::new() });
    meanwhile(&mut moot);
    moot.order(OWNER, StaffCommand::AddToChannel { channel: VAULT, members });
    moot.wait(60);
    read_afresh(&mut moot, VAULT).0.len() == 2
}

#[test]
fn a_private_channel_that_is_empty_during_a_move_is_owed_and_stays_whole() {
    assert!(is_whole_after_being_empty(|_| {}));
    let mut is_owed = false;
    let is_whole =
        is_whole_after_being_empty(|moot| is_owed = !Move::new(moot).begin().retire().is_empty());
    assert!(is_whole && is_owed);
}

/// Whether a search of Yul's in the vault would call its results checked.
fn are_deletions_known(moot: &mut Moot) -> bool {
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::FindAmendments { channels: vec![VAULT], since: 1, until: None });
    moot.wait(20);
    moot.members[YUL].events.iter().any(|event| {
        matches!(
            event,
            Event::Finished { result: Ok(Outcome::Amendments { whole: Some(_), .. }), .. }
        )
    })
}

/// Ann makes so many `others`, and then a channel in which Xan speaks. Her demotion then arrives, which was signed before that.
fn is_void_channel_whole_again(others: u8, is_moved: bool) -> bool {
    let (mut moot, channel) = (Moot::on(OLD.end, true), ChannelId([0x7f; 16]));
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(ANN) });
    let name = |moot: &mut Moot, by, channel| {
        moot.set(by, Field::ChannelName(channel), Setting::Text("raced".into()))
    };
    (1..=others).for_each(|other| name(&mut moot, ANN, ChannelId([other; 16])));
    name(&mut moot, ANN, channel);
    moot.command(XAN, Command::Send { channel, body: Body::text("meanwhile") });
    moot.wait(2);
    moot.forge(OWNER, demotion);
    moot.wait(60);
    assert!(moot.members[OWNER].client.view().channel(channel).is_none());
    if is_moved {
        moot.restart_with_records(OWNER);
        moot.wait(5);
        Move::new(&mut moot).in_full();
    }
    name(&mut moot, OWNER, channel);
    read_afresh(&mut moot, channel).0.contains("meanwhile")
}

#[test]
fn a_channel_that_is_void_during_a_move_is_whole_once_it_is_issued_again() {
    assert!(is_void_channel_whole_again(0, false));
    assert!(is_void_channel_whole_again(0, true));
}

#[test]
fn so_is_one_that_the_owners_next_device_would_not_hear_of() {
    let (mut moot, channel) = (Moot::on(OLD.end, true), ChannelId([0x7f; 16]));
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(ANN) });
    let name = |moot: &mut Moot, by| {
        moot.set(by, Field::ChannelName(channel), Setting::Text("raced".into()))
    };
    name(&mut moot, ANN);
    moot.command(XAN, Command::Send { channel, body: Body::text("meanwhile") });
    moot.wait(2);
    moot.forge(OWNER, demotion);
    moot.wait(60);
    // Hers are now the newest events by former staff.
    (0..20).for_each(|at| moot.set(MEG, Field::Declined(moot.key(XAN)), Setting::Number(at)));
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(60);
    stop(&mut moot, ANN..=YUL);
    moot.members[OWNER].log.clear();
    moot.restart(OWNER);
    moot.wait(15);
    Move::new(&mut moot).in_full();
    name(&mut moot, OWNER);
    assert!(read_afresh(&mut moot, channel).0.contains("meanwhile"));
}

/// The move begins `wait_s` after the owner has caught up. Ann signs so many `earlier` events, which are as void, and appoints any other `maker`.
fn is_unseen_void_channel_moved(wait_s: u64, earlier: u64, maker: usize) -> bool {
    let (mut moot, channel) = (Moot::on(OLD.end, false), ChannelId([0x7f; 16]));
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(ANN) });
    let name = |moot: &mut Moot, by| {
        moot.set(by, Field::ChannelName(channel), Setting::Text("raced".into()))
    };
    stop(&mut moot, [OWNER]);
    let (field, mut unseen) = (Field::Declined(moot.key(YUL)), Vec::new());
    for at in 1..=earlier {
        moot.set(ANN, field, Setting::Number(at));
        unseen.push(moot.fold(ANN).edition(field).unwrap().1);
    }
    if maker != ANN {
        let (to, rank, permissions) = (moot.key(maker), Rank::MODERATOR, Permissions::CHANNELS);
        moot.order(ANN, StaffCommand::Grant { to, rank, permissions, role: None });
        unseen.extend(moot.fold(ANN).heads());
        moot.wait(2);
    }
    name(&mut moot, maker);
    let (_, made) = moot.fold(maker).edition(Field::ChannelName(channel)).unwrap();
    moot.command(XAN, Command::Send { channel, body: Body::text("meanwhile") });
    moot.wait(2);
    stop(&mut moot, ANN..=YUL);
    // The relays have its making only while the owner is away.
    unseen.push(made);
    let address = |id| moot.address.control.address(Place::Event(id)).to_string();
    let addresses = Vec::from_iter(unseen.into_iter().map(address));
    let all = Vec::from_iter(
        moot.relays[0].as_ref().unwrap().events().map(|it| format!("[\"EVENT\",{it}]")),
    );
    for key in [ANN, maker].map(|signer| moot.key(signer)) {
        moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_by(key));
    }
    moot.forge(OWNER, demotion);
    [OWNER, MEG].into_iter().for_each(|member| moot.restart_with_records(member));
    moot.wait(60);
    (0..40).for_each(|at| moot.set(MEG, Field::Declined(moot.key(XAN)), Setting::Number(at)));
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(600);
    stop(&mut moot, [OWNER, MEG]);
    for frame in all.iter().filter(|frame| addresses.iter().any(|it| frame.contains(it))) {
        OLD.for_each(|relay| moot.publish_to(relay, frame));
    }
    moot.restart_with_records(OWNER);
    // Catching up does not bring it. Her first comparison of the log comes later.
    moot.wait(2);
    assert!(moot.members[OWNER].client.status().caught_up && !moot.fold(OWNER).holds(made));
    moot.wait(wait_s);
    Move::new(&mut moot).in_full();
    name(&mut moot, OWNER);
    read_afresh(&mut moot, channel).0.contains("meanwhile")
}

#[test]
fn so_is_one_that_no_steward_saw() {
    assert!(is_unseen_void_channel_moved(13, 0, ANN));
}

#[test]
fn so_is_one_that_the_move_is_the_first_to_meet() {
    assert!(is_unseen_void_channel_moved(0, 0, ANN));
}

#[test]
fn so_is_one_whose_own_past_is_void_and_unseen_too() {
    for (wait_s, earlier) in [(0, 3), (13, 3), (0, 25), (13, 25)] {
        assert!(is_unseen_void_channel_moved(wait_s, earlier, ANN), "{wait_s} s, {earlier}");
    }
}

#[test]
fn so_is_one_whose_makers_appointment_is() {
    for (wait_s, earlier) in [(0, 0), (13, 0), (0, 3)] {
        assert!(is_unseen_void_channel_moved(wait_s, earlier, XAN), "{wait_s} s, {earlier}");
    }
}

#[test]
fn so_is_the_last_of_many_void_channels() {
    assert!(is_void_channel_whole_again(32, false));
    assert!(is_void_channel_whole_again(31, true));
    assert!(is_void_channel_whole_again(32, true));
    assert!(is_void_channel_whole_again(100, true));
}

/// Ann makes them up by the thousand, ahead of a demotion that was signed before.
#[test]
fn more_void_channels_than_a_move_copies_are_owed_and_do_not_hold_up_the_rest() {
    let mut moot = Moot::on(OLD.end, true);
    moot.post(XAN, "real", moot.now().unix_ms);
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(ANN) });
    let name = moot.fold(OWNER).edition(Field::ChannelName(moot.general())).unwrap().0.clone();
    for _ in 0..40 {
        let channels =
            BTreeSet::from_iter((0..50).map(|_| ChannelId::random(false, &mut moot.rng)));
        let edit = |id| Edit { field: Field::ChannelName(id), value: name.clone() };
        let edits = channels.into_iter().map(edit).collect();
        moot.forge(ANN, moot.draft(ANN, Action::Edit { edits }));
        moot.wait(1);
    }
    moot.forge(OWNER, demotion);
    moot.wait(60);
    let began = moot.unix_s();
    let owed = Move::new(&mut moot).begin().retire();
    assert_eq!(owed, [Owed { scope: Scope::Community, from: urls(OLD), lacks_keys: false }]);
    assert!(moot.unix_s() < began + 60);
    OLD.for_each(|relay| _ = moot.stop_relay(relay));
    let general = moot.general();
    assert!(read_afresh(&mut moot, general).0.contains("real"));
}

/// The same for a private channel, whose admissions and rotations are void too.
fn is_void_vault_whole_again(meanwhile: impl FnOnce(&mut Moot)) -> bool {
    let mut moot = Moot::on(OLD.end, true);
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(ANN) });
    let make = |moot: &mut Moot, by| {
        moot.set(by, Field::ChannelName(VAULT), Setting::Text(String::new()));
        let members = [by, XAN, YUL].map(|member| moot.key(member)).into();
        moot.order(by, StaffCommand::AddToChannel { channel: VAULT, members });
        moot.order(by, StaffCommand::Rotate(VAULT.scope()));
    };
    make(&mut moot, ANN);
    moot.command(XAN, Command::Send { channel: VAULT, body: Body::text("meanwhile") });
    moot.wait(2);
    moot.forge(OWNER, demotion);
    moot.wait(60);
    meanwhile(&mut moot);
    make(&mut moot, OWNER);
    moot.wait(60);
    read_afresh(&mut moot, VAULT).0.contains("meanwhile")
}

#[test]
fn so_is_a_private_one_that_is_void() {
    assert!(is_void_vault_whole_again(|_| {}));
    let mut is_owed = false;
    let is_whole =
        is_void_vault_whole_again(|moot| is_owed = !Move::new(moot).begin().retire().is_empty());
    assert!(is_whole && is_owed);
}
