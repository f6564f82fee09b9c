//! Staff cannot hide what was said under a rotation by having stock relays delete it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Command, Event, Outcome, Setting, StaffCommand};
use folkmoot_protocol::attestation::Attestation;
use folkmoot_protocol::control::{Action, Draft, Field, Permissions, Rank, Unverified};
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::keys::{Forest, Repairs, ScopeRoster};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{ControlKey, Payload, Place, Received};
use moot_lab::simulate::{Relay, RelayPlot};

use crate::attestations::{bury_rotations, flood, grow, say};
use crate::flooder::Flooder;
use crate::held_messages::gaps;
use crate::moot::*;
use crate::moves::{Move, VAULT, stop, with_a_private_channel};
use crate::refills::{posts_on, wipe};
use crate::traffic::*;
use crate::whole_copies::visit;
use crate::whole_pages::{is_doubted, read_afresh, whole};

const MARKED: (Vec<String>, bool) = (Vec::new(), true);

fn delete_by(moot: &mut Moot, member: usize) {
    let key = moot.key(member);
    moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_by(key));
}

/// The same for what she has published since a Unix second.
fn delete_since(moot: &mut Moot, member: usize, since: u64) {
    let key = moot.key(member);
    let is_kept = |json: &&str| {
        let envelope = Received::parse(json).unwrap();
        envelope.pubkey != key || envelope.created_at < since
    };
    let held = Vec::from_iter(moot.relays.iter().flatten().map(|relay| {
        Vec::from_iter(relay.events().filter(is_kept).map(|json| format!("[\"EVENT\",{json}]")))
    }));
    delete_by(moot, member);
    for (relay, frames) in held.iter().enumerate() {
        frames.iter().for_each(|frame| moot.publish_to(relay, frame));
    }
}

/// With no other staff online, Meg rotates, `talk` happens, and she deletes all that she has published.
fn delete_after(moot: &mut Moot, talk: impl FnOnce(&mut Moot)) {
    stop(moot, [OWNER, ANN, YUL]);
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    talk(moot);
    stop(moot, [MEG, XAN]);
    delete_by(moot, MEG);
}

fn traces(moot: &Moot) -> usize {
    let address = moot.address.control.address(Place::Traces(moot.general())).to_string();
    moot.relays[0].as_ref().unwrap().events().filter(|json| json.contains(&address)).count()
}

#[test]
fn a_sender_leaves_a_trace_only_on_stock_relays_under_staffs_keys_and_every_ten_minutes() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        say(&mut moot, XAN, "under the owner's key");
        assert_eq!(traces(&moot), 0);
        moot.order(MEG, StaffCommand::Rotate(Scope::Community));
        for (wait, expected) in [(5, 1), (5, 1), (600, 2)] {
            moot.restart_with_records(XAN);
            moot.wait(wait);
            say(&mut moot, XAN, "said");
            assert_eq!(traces(&moot), if feeds { 0 } else { expected });
        }
    }
}

#[test]
fn a_strangers_junk_neither_hides_a_trace_nor_marks_a_page() {
    for is_deleted in [true, false] {
        let mut moot = Moot::on(8, false);
        if is_deleted {
            delete_after(&mut moot, |moot| say(moot, XAN, "said"));
        } else {
            say(&mut moot, XAN, "said");
        }
        let channel = moot.general();
        flood(&mut moot, Place::Traces(channel));
        assert_eq!(read_afresh(&mut moot), if is_deleted { MARKED } else { whole("said") });
    }
}

fn admit_accomplices(moot: &mut Moot) -> Vec<usize> {
    let invite = moot.invite();
    let accomplices = Vec::from_iter((0..20).map(|_| moot.arrive(&invite)));
    moot.wait(30);
    stop(moot, accomplices.clone());
    accomplices
}

/// They leave traces in a channel if one is given, and otherwise plain attestations.
fn attest_for_a_minute(
    moot: &mut Moot,
    members: &[usize],
    rotation: &Unverified,
    channel: Option<ChannelId>,
) {
    let place = channel.map_or(Place::Rotator(rotation.signer()), Place::Traces);
    for _ in 0..60 {
        moot.wait(1);
        for &member in members {
            let attestation = Attestation::new(&moot.secret_key(member), rotation.clone());
            let tweak = moot.address.control.attestation_tweak(moot.key(member));
            let key = moot.secret_key(member).tweaked(&tweak).unwrap();
            let payload = Payload::Attestation(Box::new(attestation));
            moot.publish(member, |publisher, rng| {
                Publisher { key: &key, ..publisher }.payload(&payload, &[place], rng)
            });
        }
    }
}

#[test]
fn accomplices_cannot_bury_a_trace_under_their_own_of_a_real_rotation() {
    let mut moot = Moot::on(8, false);
    let accomplices = admit_accomplices(&mut moot);
    moot.order(ANN, StaffCommand::Rotate(Scope::Community));
    let real = Unverified::clone(moot.fold(OWNER).event(moot.epoch()).unwrap());
    delete_after(&mut moot, |moot| say(moot, XAN, "said"));
    let channel = moot.general();
    attest_for_a_minute(&mut moot, &accomplices, &real, Some(channel));
    assert_eq!(read_afresh(&mut moot), MARKED);
}

/// Ann fills the newest page with posts under the old key, from after Xan's first trace.
#[test]
fn a_page_that_begins_after_the_first_use_of_a_deleted_rotation_is_marked() {
    for pause in [60, 3_600] {
        let mut moot = Moot::on(8, false);
        delete_after(&mut moot, |moot| {
            say(moot, XAN, "first");
            moot.wait(pause);
            for number in 0..10 {
                moot.post(ANN, &number.to_string(), moot.now().unix_ms);
                moot.wait(1);
            }
            say(moot, XAN, "second");
        });
        moot.restart(YUL);
        moot.wait(5);
        moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 3 });
        moot.wait(40);
        let is_short = |event: &Event| {
            matches!(
                event,
                Event::Finished { result: Ok(Outcome::History { next: Some(_), .. }), .. }
            )
        };
        assert!(moot.members[YUL].events.iter().any(is_short) && is_doubted(&moot), "{pause}");
    }
}

#[test]
fn a_page_is_marked_while_three_relays_do_not_show_their_traces() {
    for silent in [2, 3] {
        let mut moot = Moot::on(8, false);
        say(&mut moot, XAN, "said");
        let address = moot.address.control.address(Place::Traces(moot.general()));
        let lies = withhold(&mut moot, move |p| p.relay < silent && p.cause.reads(address));
        assert_eq!(read_afresh(&mut moot), (vec!["said".into()], silent == 3));
        lies.assert_told();
    }
}

#[test]
fn a_private_channels_deleted_rotation_marks_its_page() {
    let mut moot = Moot::on(8, false);
    let channel = ChannelId([0x80; 16]);
    moot.set(ANN, Field::ChannelName(channel), Setting::Text(String::new()));
    let members = [OWNER, ANN, XAN, YUL].map(|member| moot.key(member)).into();
    moot.order(ANN, StaffCommand::AddToChannel { channel, members });
    moot.wait(10);
    moot.order(OWNER, StaffCommand::Rotate(channel.scope()));
    stop(&mut moot, [OWNER, MEG, YUL]);
    moot.order(ANN, StaffCommand::Rotate(channel.scope()));
    moot.command(XAN, Command::Send { channel, body: Body::text("private") });
    moot.wait(2);
    stop(&mut moot, [ANN, XAN]);
    delete_by(&mut moot, ANN);
    moot.restart_with_records(YUL);
    moot.wait(5);
    moot.command(YUL, Command::History { channel, until: None, count: 50 });
    moot.wait(40);
    assert!(is_doubted(&moot));
}

/// There a sender does not attest to a rotation that moves no channel. Meg's ban is deleted too, so it waits for its past.
#[test]
fn a_large_community_marks_what_was_said_under_a_deleted_rotation_that_moved_no_channel() {
    let mut moot = Moot::on(3, false);
    grow(&mut moot);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    stop(&mut moot, [OWNER, ANN, YUL]);
    moot.members[MEG].is_steward = true;
    moot.restart_with_records(MEG);
    moot.wait(20);
    let is_cast = |&key: &_| (OWNER..=YUL).any(|member| moot.key(member) == key);
    let target = moot.fold(OWNER).members(Scope::Community).find(|key| !is_cast(key));
    moot.ban(MEG, target.unwrap());
    moot.wait(60);
    say(&mut moot, XAN, "said");
    stop(&mut moot, [MEG, XAN]);
    delete_by(&mut moot, MEG);
    assert_eq!(read_afresh(&mut moot), MARKED);
}

/// Ann does `before` and appoints Xan, who rotates, and Meg speaks. Ann's demotion then arrives, which was signed before all that.
fn talk_under_an_appointee(feeds: bool, before: impl Fn(&mut Moot)) -> Moot {
    let mut moot = Moot::on(5, feeds);
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(ANN) });
    stop(&mut moot, [OWNER, YUL]);
    before(&mut moot);
    let (to, rank, permissions) = (moot.key(XAN), Rank::MODERATOR, Permissions::MODERATOR);
    moot.order(ANN, StaffCommand::Grant { to, rank, permissions, role: None });
    moot.order(XAN, StaffCommand::Rotate(Scope::Community));
    say(&mut moot, MEG, "said");
    stop(&mut moot, ANN..=XAN);
    moot.forge(OWNER, demotion);
    moot
}

/// So that Xan's grant waits for its past, if that is gone.
fn moderate(moot: &mut Moot) {
    (0..30).for_each(|at| moot.set(ANN, Field::Timeout(moot.key(YUL)), Setting::Number(at)));
}

#[test]
fn an_appointee_cannot_hide_a_rotation_though_the_void_grant_is_deleted_too() {
    for before in [|_: &mut Moot| {}, moderate] {
        let mut moot = talk_under_an_appointee(false, before);
        [ANN, XAN].into_iter().for_each(|member| delete_by(&mut moot, member));
        assert_eq!(read_afresh(&mut moot), MARKED);
    }
}

#[test]
fn a_former_admins_junk_does_not_hide_the_rotation_of_her_void_appointee() {
    for before in [|_: &mut Moot| {}, moderate] {
        let mut moot = talk_under_an_appointee(true, before);
        let address = moot.address.control.address(Place::Control);
        let key = moot.secret_key(ANN);
        let flooder = Flooder { key, write_key: None, addresses: vec![address], bytes: 100 };
        moot.wait(1);
        (0..100).for_each(|_| flooder.strike(&mut moot));
        bury_rotations(&mut moot, ANN);
        assert_ne!(read_afresh(&mut moot), (vec![], false));
    }
}

#[test]
fn a_move_does_not_leave_behind_what_was_said_under_a_deleted_rotation() {
    let mut moot = Moot::on(3, false);
    delete_after(&mut moot, |moot| say(moot, XAN, "said"));
    moot.restart_with_records(OWNER);
    moot.wait(60);
    assert!(Move::new(&mut moot).begin().retire().iter().any(|owed| owed.lacks_keys));
}

/// The owner is not in the channel. Yul, who has not seen Ann's rotation, is online for a while and lends her the keys that he has.
#[test]
fn nor_does_it_in_a_private_channel_that_the_owner_copies_by_lent_keys() {
    for online_s in [2, 60] {
        let mut moot = with_a_private_channel(false);
        let members = vec![moot.key(XAN)];
        moot.order(ANN, StaffCommand::AddToChannel { channel: VAULT, members });
        moot.wait(30);
        stop(&mut moot, [OWNER, MEG, YUL]);
        let since = moot.unix_s();
        moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
        moot.command(XAN, Command::Send { channel: VAULT, body: Body::text("private") });
        moot.wait(2);
        stop(&mut moot, [ANN, XAN]);
        delete_since(&mut moot, ANN, since);
        moot.restart_with_records(OWNER);
        moot.wait(60);
        Move::new(&mut moot).begin();
        visit(&mut moot, YUL, online_s);
        moot.restart_with_records(OWNER);
        assert_ne!(Move::new(&mut moot).retire(), [], "{online_s} s");

        visit(&mut moot, XAN, 60);
        moot.restart_with_records(OWNER);
        assert_eq!(Move::new(&mut moot).retire(), []);
        moot.restart_with_records(XAN);
        moot.wait(10);
        moot.members[XAN].events.clear();
        moot.command(XAN, Command::History { channel: VAULT, until: None, count: 50 });
        moot.wait(40);
        assert!(moot.shown(XAN).contains(&"private"));
    }
}

/// Meg gave her rotation to no other.
#[test]
fn a_page_waits_for_the_traces_of_its_only_stock_relay() {
    let mut moot = Moot::on(3, false);
    delete_after(&mut moot, |moot| say(moot, XAN, "said"));
    let attested = moot.address.control.address(Place::Traces(moot.general())).to_string();
    let held = moot.relays[0].as_ref().unwrap().events().filter(|json| !json.contains(&attested));
    let held = Vec::from_iter(held.map(|json| format!("[\"EVENT\",{json}]")));
    for relay in 1..3 {
        moot.stop_relay(relay);
        moot.relays[relay] =
            Some(Relay::new(&RelayPlot { feeds: true, page: 500, tricks: vec![] }));
        held.iter().for_each(|frame| moot.publish_to(relay, frame));
    }
    moot.relay_lag = [(0, Duration::from_millis(1_500))].into();
    assert_eq!(read_afresh(&mut moot), MARKED);
}

/// Yul has stopped or slept while Xan spoke under Meg's rotation. Unless that was deleted, he is shown the message.
fn is_told_of_a_gap(is_deleted: bool, has_slept: bool, away_s: u64) -> bool {
    let mut moot = Moot::on(8, false);
    moot.wait(10);
    let since_ms = moot.members[YUL].client.followed_until_ms();
    assert!(since_ms.is_some());
    if is_deleted {
        delete_after(&mut moot, |moot| say(moot, XAN, "said"));
    } else {
        stop(&mut moot, [YUL]);
        moot.order(MEG, StaffCommand::Rotate(Scope::Community));
        say(&mut moot, XAN, "said");
    }
    moot.wait(away_s);
    moot.members[YUL].events.clear();
    if has_slept {
        moot.wake(YUL);
    } else {
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
    }
    moot.wait(900);
    assert_eq!(moot.shown(YUL).is_empty(), is_deleted);
    moot.members[YUL].events.iter().any(|event| matches!(event, Event::Gap { .. }))
}

#[test]
fn a_follower_who_returns_is_told_of_a_gap_under_a_deleted_rotation() {
    for has_slept in [false, true] {
        assert!(!is_told_of_a_gap(false, has_slept, 120));
        assert!(is_told_of_a_gap(true, has_slept, 120));
    }
}

#[test]
fn so_is_one_who_was_away_for_ten_seconds() {
    for (has_slept, away_s) in [(false, 10), (true, 10), (false, 0), (true, 0)] {
        assert!(!is_told_of_a_gap(false, has_slept, away_s));
        assert!(is_told_of_a_gap(true, has_slept, away_s), "{has_slept}, {away_s} s");
    }
}

#[test]
fn so_is_one_who_returns_while_the_only_relays_with_the_trace_are_down() {
    for restarts in [false, true] {
        let mut moot = Moot::on(8, false);
        moot.wait(10);
        let mut since_ms = moot.members[YUL].client.followed_until_ms();
        delete_after(&mut moot, |moot| {
            moot.swallowing = (3..8).collect();
            say(moot, XAN, "said");
            moot.swallowing.clear();
        });
        let holders = [0, 1, 2].map(|relay| moot.stop_relay(relay));
        for _ in 0..=usize::from(restarts) {
            moot.restart_with_records(YUL);
            moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
            moot.wait(if restarts { 900 } else { 100 });
            since_ms = moot.members[YUL].client.followed_until_ms();
        }
        moot.members[YUL].events.clear();
        moot.relays.splice(0..3, holders);
        moot.wait(900);
        assert_eq!(gaps(&moot), 1, "{restarts}");
    }
}

#[test]
fn so_is_one_who_returns_while_those_relays_are_late() {
    for (down, lag_s) in [(0, 5), (0, 12), (0, 20), (2, 12), (2, 20)] {
        let mut moot = Moot::on(8, false);
        moot.wait(10);
        let since_ms = moot.members[YUL].client.followed_until_ms();
        delete_after(&mut moot, |moot| {
            moot.swallowing = (3..8).collect();
            say(moot, XAN, "said");
            moot.swallowing.clear();
        });
        moot.wait(100);
        (0..down).for_each(|relay| drop(moot.stop_relay(relay)));
        moot.members[YUL].events.clear();
        moot.relay_lag = (0..3).map(|relay| (relay, Duration::from_secs(lag_s))).collect();
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
        moot.wait(40);
        moot.relay_lag.clear();
        moot.wait(1_200);
        assert_ne!(gaps(&moot), 0, "{down} down, {lag_s} s late");
    }
}

fn mention_yul(moot: &mut Moot) {
    mention_yul_in(moot, moot.general());
}

fn mention_yul_in(moot: &mut Moot, channel: ChannelId) {
    let mut body = Body::text("@Yul");
    if let Body::Post { mentions, .. } = &mut body {
        mentions.push(moot.key(YUL));
    }
    moot.command(XAN, Command::Send { channel, body });
    moot.wait(2);
}

/// Yul follows no channel, and has stopped or slept while `away` happened. Gives what he is shown, and how many gaps.
fn mentioned(mut moot: Moot, has_slept: bool, away: impl FnOnce(&mut Moot)) -> (usize, usize) {
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.wait(400);
    away(&mut moot);
    moot.wait(10);
    moot.members[YUL].events.clear();
    if has_slept {
        moot.wake(YUL);
    } else {
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::Unfollow(moot.general()));
    }
    moot.wait(1_100);
    (moot.shown(YUL).len(), gaps(&moot))
}

#[test]
fn so_is_one_who_was_mentioned_in_a_channel_that_he_does_not_follow() {
    for has_slept in [false, true] {
        let kept = mentioned(Moot::on(8, false), has_slept, |moot| {
            stop(moot, [YUL]);
            moot.order(MEG, StaffCommand::Rotate(Scope::Community));
            mention_yul(moot);
        });
        assert_eq!(kept, (1, 0));
        let deleted =
            mentioned(Moot::on(8, false), has_slept, |moot| delete_after(moot, mention_yul));
        assert_eq!(deleted, (0, 1), "{has_slept}");
    }
}

#[test]
fn nor_can_a_strangers_junk_hide_the_rotation_from_him() {
    let told = mentioned(Moot::on(8, false), false, |moot| {
        delete_after(moot, mention_yul);
        flood(moot, Place::Rotator(moot.key(MEG)));
    });
    assert_eq!(told, (0, 1));
}

/// Whether Yul is told of a gap, after twenty members have attested again and again to an earlier rotation of Meg's.
fn sees_through_accomplices(is_large: bool) -> bool {
    let mut moot = Moot::on(8, false);
    let accomplices = admit_accomplices(&mut moot);
    if is_large {
        grow(&mut moot);
    }
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    let real = Unverified::clone(moot.fold(OWNER).event(moot.epoch()).unwrap());
    let (_, gaps) = mentioned(moot, false, |moot| {
        delete_after(moot, mention_yul);
        attest_for_a_minute(moot, &accomplices, &real, None);
    });
    gaps > 0
}

#[test]
fn nor_can_accomplices_who_attest_to_a_real_rotation() {
    assert!(sees_through_accomplices(false));
}

#[test]
fn nor_can_they_in_a_large_community() {
    assert!(sees_through_accomplices(true));
}

#[test]
fn a_new_device_is_told_of_that_gap_too() {
    for is_deleted in [false, true] {
        let mut moot = Moot::on(8, false);
        say(&mut moot, XAN, "earlier");
        if is_deleted {
            delete_after(&mut moot, mention_yul);
        } else {
            moot.order(MEG, StaffCommand::Rotate(Scope::Community));
            mention_yul(&mut moot);
        }
        moot.members[YUL].log.clear();
        moot.members[YUL].events.clear();
        moot.restart(YUL);
        moot.wait(1_100);
        let expected = if is_deleted { (0, 1) } else { (1, 0) };
        assert_eq!((moot.shown(YUL).len(), gaps(&moot)), expected);
    }
}

#[test]
fn so_is_one_who_was_mentioned_in_a_private_channel() {
    let (mut moot, _, _) = with_xan_in_the_vault();
    moot.restart_with_records(YUL);
    let told = mentioned(moot, false, |moot| {
        stop(moot, [YUL]);
        let since = moot.unix_s();
        moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
        mention_yul_in(moot, VAULT);
        stop(moot, [ANN, XAN]);
        delete_since(moot, ANN, since);
    });
    assert_eq!(told, (0, 1));
}

#[test]
fn the_trace_of_a_mention_outlives_the_loss_of_every_disk_in_turn() {
    let told = mentioned(Moot::on(3, false), false, |moot| {
        delete_after(moot, mention_yul);
        wipe_each_relay(moot, OWNER);
    });
    assert_eq!(told, (0, 1));
}

/// Xan has joined Ann's private channel, and the owner and Yul are offline. Gives a Unix second after all that Ann has published,
/// and the key of the channel's traces.
fn with_xan_in_the_vault() -> (Moot, u64, ControlKey) {
    let mut moot = with_a_private_channel(false);
    let members = vec![moot.key(XAN)];
    moot.order(ANN, StaffCommand::AddToChannel { channel: VAULT, members });
    moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
    let key = cite_the_vaults_epoch(&mut moot);
    moot.wait(30);
    stop(&mut moot, [OWNER, MEG, YUL]);
    let since = moot.unix_s();
    (moot, since, key)
}

fn say_in_the_vault(moot: &mut Moot) {
    moot.command(XAN, Command::Send { channel: VAULT, body: Body::text("private") });
    moot.wait(2);
}

fn stored(moot: &Moot) -> Vec<Received> {
    moot.relays[0].as_ref().unwrap().events().map(|json| Received::parse(json).unwrap()).collect()
}

/// The owner signs something. Gives the key that the vault's traces are under from then on.
fn cite_the_vaults_epoch(moot: &mut Moot) -> ControlKey {
    moot.invite();
    let view = moot.members[ANN].client.view();
    view.keyring().text_key(view.authority().epoch(VAULT.scope()).unwrap()).unwrap().trace_key()
}

fn traces_under(moot: &Moot, key: &ControlKey) -> usize {
    stored(moot).iter().filter(|envelope| key.open(&envelope.content).is_ok()).count()
}

fn doubts_the_vault(moot: &mut Moot) -> bool {
    moot.members[YUL].log.clear();
    moot.restart(YUL);
    moot.wait(5);
    still_doubts_the_vault(moot)
}

fn still_doubts_the_vault(moot: &mut Moot) -> bool {
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::History { channel: VAULT, until: None, count: 50 });
    moot.wait(40);
    is_doubted(moot)
}

#[test]
fn a_post_in_a_private_channel_adds_nothing_that_an_invite_opens_or_ties_to_its_sender() {
    let (mut moot, _, key) = with_xan_in_the_vault();
    stop(&mut moot, [ANN]);
    let before = Vec::from_iter(stored(&moot).iter().map(|envelope| envelope.id));
    say_in_the_vault(&mut moot);
    let (control, xan) = (&moot.address.control, moot.key(XAN));
    let his = [xan, xan.tweaked(&control.attestation_tweak(xan)).unwrap()];
    let mut added = stored(&moot);
    added.retain(|envelope| !before.contains(&envelope.id));
    for envelope in &added {
        assert!(control.open(&envelope.content).is_err() && !his.contains(&envelope.pubkey));
        assert!(!envelope.addresses.contains(&control.address(Place::Traces(VAULT))));
    }
    assert_eq!(traces_under(&moot, &key), 1);
}

#[test]
fn a_former_members_keys_open_no_trace_once_the_owner_has_cited_a_later_epoch() {
    let (mut moot, since, old_key) = with_xan_in_the_vault();
    moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
    moot.members[OWNER].is_steward = false;
    moot.restart_with_records(OWNER);
    let new_key = cite_the_vaults_epoch(&mut moot);
    stop(&mut moot, [OWNER]);
    let standing = traces_under(&moot, &old_key);
    say_in_the_vault(&mut moot);
    assert_eq!([&old_key, &new_key].map(|key| traces_under(&moot, key)), [standing, 1]);
    for member in [ANN, XAN].map(|member| moot.key(member)) {
        let signer = member.tweaked(&old_key.attestation_tweak(member)).unwrap();
        moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_by(signer));
    }

    // No reader who lacks that epoch finds the trace, so the owner's event must tell him instead.
    stop(&mut moot, [ANN, XAN]);
    delete_since(&mut moot, ANN, since);
    assert!(doubts_the_vault(&mut moot));
    moot.wait(1_200);
    assert!(still_doubts_the_vault(&mut moot));
}

#[test]
fn a_former_members_keys_open_no_trace_of_a_post() {
    for is_the_owner_online in [true, false] {
        let (mut moot, _, old_key) = with_xan_in_the_vault();
        if is_the_owner_online {
            moot.restart_with_records(OWNER);
        }
        crate::private_channels::remove(&mut moot, ANN, YUL);
        moot.wait(30);
        let (entries, before) = (moot.fold(ANN).events().len(), traces_under(&moot, &old_key));
        for _ in 0..2 {
            say_in_the_vault(&mut moot);
            moot.wait(60);
            assert_eq!(moot.fold(ANN).events().len(), entries);
            moot.restart_with_records(XAN);
            moot.wait(5);
        }
        assert_eq!(crate::hidden_pasts::sealed_under(&moot, XAN).len(), 2);
        assert_eq!(traces_under(&moot, &old_key), before);
    }
}

/// Standing traces would expire before the posts that they speak for, so each post leaves its own.
#[test]
fn nor_do_they_beside_a_relay_that_expires_chat() {
    let (mut moot, _, old_key) = with_xan_in_the_vault();
    moot.boast = Box::new(|_, info| info.features.retention_s = Some(86_400));
    crate::witnesses::restart(&mut moot, 0..3);
    moot.wait(30);
    crate::private_channels::remove(&mut moot, ANN, YUL);
    moot.wait(30);
    let before = traces_under(&moot, &old_key);
    say_in_the_vault(&mut moot);
    moot.wait(60);
    assert_eq!(crate::hidden_pasts::sealed_under(&moot, XAN).len(), 1);
    crate::known_bug::known_bug("private-traces", traces_under(&moot, &old_key) == before);
}

#[test]
fn a_standing_trace_marks_a_page_from_long_after_it() {
    let (mut moot, since, _) = with_xan_in_the_vault();
    moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
    stop(&mut moot, [ANN]);
    moot.wait(1_500);
    for _ in 0..60 {
        say_in_the_vault(&mut moot);
    }
    stop(&mut moot, [XAN]);
    delete_since(&mut moot, ANN, since);
    assert!(doubts_the_vault(&mut moot));
}

#[test]
fn a_strangers_junk_neither_hides_a_private_trace_nor_marks_a_page() {
    for is_deleted in [false, true] {
        let (mut moot, since, key) = with_xan_in_the_vault();
        moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
        say_in_the_vault(&mut moot);
        stop(&mut moot, [ANN, XAN]);
        if is_deleted {
            delete_since(&mut moot, ANN, since);
        }
        let traces = stored(&moot).into_iter().filter(|it| key.open(&it.content).is_ok());
        let address = traces.max_by_key(|it| it.created_at).unwrap().addresses[0];
        let (flooder, date) = (Flooder::at(&mut moot, vec![address], None), moot.unix_s());
        (0..1_500).for_each(|number| flooder.strike_as_of(&mut moot, date + 1 + number / 150));
        moot.wait(20);
        assert_eq!(doubts_the_vault(&mut moot), is_deleted);
    }
}

#[test]
fn a_private_trace_of_the_first_release_still_marks_its_page() {
    for is_traced in [false, true] {
        let (mut moot, since, key) = with_xan_in_the_vault();
        stop(&mut moot, [XAN]);
        moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
        let fold = moot.fold(ANN);
        let rotation = fold.event(fold.epoch(VAULT.scope()).unwrap()).unwrap();
        stop(&mut moot, [ANN]);
        delete_since(&mut moot, ANN, since);
        let ann = moot.key(ANN);
        let standing = ann.tweaked(&key.attestation_tweak(ann)).unwrap();
        moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_by(standing));
        if is_traced {
            attest_for_a_minute(&mut moot, &[XAN], rotation, Some(VAULT));
        }
        assert_eq!(doubts_the_vault(&mut moot), is_traced);
    }
}

/// While only this member is online.
pub fn wipe_each_relay(moot: &mut Moot, member: usize) {
    moot.restart_with_records(member);
    for relay in 0..moot.relays.len() {
        wipe(moot, relay);
        moot.wait(120);
    }
    stop(moot, [member]);
}

#[test]
fn a_trace_outlives_the_loss_of_every_disk_in_turn() {
    for has_other_chat in [true, false] {
        let mut moot = Moot::on(3, false);
        if has_other_chat {
            say(&mut moot, XAN, "earlier");
        }
        delete_after(&mut moot, |moot| say(moot, XAN, "said"));
        wipe_each_relay(&mut moot, OWNER);
        assert_eq!(traces(&moot), 1, "other chat: {has_other_chat}");
        assert!(read_afresh(&mut moot).1);
    }
}

#[test]
fn so_does_a_private_one_if_a_member_of_its_channel_is_online() {
    let (mut moot, since, _) = with_xan_in_the_vault();
    moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
    say_in_the_vault(&mut moot);
    stop(&mut moot, [ANN, XAN]);
    delete_since(&mut moot, ANN, since);
    wipe_each_relay(&mut moot, YUL);
    assert!(doubts_the_vault(&mut moot));
}

#[test]
fn a_refill_does_not_copy_the_same_traces_with_every_page() {
    let mut moot = Moot::on(3, false);
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    say(&mut moot, XAN, "first");
    stop(&mut moot, ANN..=YUL);
    for number in 1..3_000 {
        moot.post(XAN, &number.to_string(), moot.now().unix_ms);
        moot.tick();
    }
    let address = moot.address.control.address(Place::Traces(moot.general()));
    let trace = stored(&moot).into_iter().find(|each| each.addresses.contains(&address)).unwrap();
    let offers = Rc::new(Cell::new(0));
    let (counted, id) = (offers.clone(), trace.id.to_string());
    moot.tamper = Box::new(move |passing| {
        counted.update(|count| {
            count + u32::from(passing.frame.is_ok() && passing.frame.text().contains(&id))
        });
        vec![passing.frame]
    });
    wipe(&mut moot, 0);
    moot.wait(60);
    assert_eq!(posts_on(&mut moot, 0), 3_000);
    assert!((1..=2).contains(&offers.get()), "{offers:?} in six pages");
}

/// Ann makes Xan a moderator by a grant of so many more bytes. He rotates, whether or not his own client would.
fn rotate_under_a_padded_grant(moot: &mut Moot, padding: usize) {
    let (to, rank, permissions) = (moot.key(XAN), Rank::MODERATOR, Permissions::MODERATOR);
    let request_key = vec![0; padding].into();
    let grant = Action::Grant { to, rank, permissions, role: None, request_key };
    let grant = moot.forge(ANN, moot.draft(ANN, grant));
    moot.wait(5);
    let (fold, scope, key) = (moot.fold(XAN), Scope::Community, moot.secret_key(XAN));
    let inheritance = moot.members[XAN].client.view().keyring().inheritance(&fold, scope, true);
    let (roster, repairs) = (ScopeRoster(&fold, scope), Repairs::default());
    let new =
        Forest::default().rotate(&roster, &key, &repairs, &inheritance, &mut moot.rng).unwrap();
    for (route, piece) in &new.pieces {
        moot.publish(XAN, |publisher, rng| publisher.piece(piece, Some((scope, *route)), rng));
    }
    let draft = moot.draft(XAN, Action::Rotate { scope, keys: new.keys() });
    let rotation = moot.forge(XAN, Draft { under: Some(grant), parents: vec![grant], ..draft });
    moot.wait(2);
    assert!(moot.fold(MEG).event_rank(rotation).is_some());
}

#[test]
fn padded_grants_lose_no_message() {
    for padding in [0, 40_000, 44_600] {
        let mut moot = Moot::on(5, false);
        moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
        let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(ANN) });
        stop(&mut moot, [OWNER, YUL]);
        rotate_under_a_padded_grant(&mut moot, padding);
        say(&mut moot, MEG, "said");
        let is_sent = moot.shown(XAN) == ["said"];
        assert_eq!(is_sent, padding < 44_600);
        stop(&mut moot, ANN..=XAN);
        moot.forge(OWNER, demotion);
        [ANN, XAN].into_iter().for_each(|member| delete_by(&mut moot, member));
        if is_sent {
            assert_ne!(read_afresh(&mut moot), (vec![], false));
        } else {
            [OWNER, MEG].into_iter().for_each(|member| moot.restart_with_records(member));
            moot.wait(30);
            assert_eq!(read_afresh(&mut moot).0, ["said"]);
        }
    }
}

#[test]
fn a_steward_replaces_a_key_under_a_padded_grant_and_its_holder_makes_no_more() {
    let mut moot = Moot::on(3, false);
    crate::old_decisions::set_steward(&mut moot, XAN, true);
    rotate_under_a_padded_grant(&mut moot, 44_600);
    say(&mut moot, MEG, "said");
    assert_eq!(moot.shown(YUL), ["said"]);
    stop(&mut moot, [OWNER]);
    moot.ban(MEG, moot.key(YUL));
    moot.wait(60);
    assert_eq!(moot.fold(MEG).rotation_count(Scope::Community), 3);
}

#[test]
fn a_long_chain_of_honest_grants_holds_no_message() {
    let mut moot = Moot::on(3, false);
    let chain = Vec::from_iter([ANN].into_iter().chain(10..33).chain([XAN]));
    for (pair, rank) in chain.windows(2).zip((1..50).rev()) {
        let (to, rank, permissions) = (moot.key(pair[1]), Rank(rank), Permissions::ADMIN);
        let grant = Action::Grant { to, rank, permissions, role: None, request_key: [].into() };
        moot.forge(pair[0], moot.draft(pair[0], grant));
        moot.wait(2);
    }
    stop(&mut moot, [OWNER]);
    moot.order(XAN, StaffCommand::Rotate(Scope::Community));
    say(&mut moot, MEG, "said");
    assert_eq!(moot.shown(YUL), ["said"]);
}
