//! Relays that hold a rotation without its past, and the member who can reach no others.

use std::ops::Range;

use folkmoot_client::{Command, Event, Progress, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Draft, Field, Permissions, Rank};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::{Place, Received};
use moot_lab::simulate::Relay;

use crate::known_bug::known_bug;
use crate::moot::*;

/// These acknowledge everything and store nothing.
const LIARS: Range<usize> = 0..3;
/// Honest relays that are down for a ban. With the liars they are a quorum.
const MISSED: Range<usize> = 3..5;
const HOLDERS: Range<usize> = 5..8;

type Stopped = Vec<(usize, Option<Relay>)>;

fn stop(moot: &mut Moot, relays: Range<usize>) -> Stopped {
    relays.map(|relay| (relay, moot.stop_relay(relay))).collect()
}

fn start(moot: &mut Moot, stopped: Stopped) {
    stopped.into_iter().for_each(|(relay, server)| moot.relays[relay] = server);
}

fn only_run(moot: &mut Moot, running: &[usize]) {
    let all = 0..moot.members.len();
    all.for_each(|member| moot.members[member].running = running.contains(&member));
}

/// Has Xan banned and locked out while only `online` are there, and after `earlier`. Then everyone leaves.
fn missed_ban(feeds: bool, online: &[usize], earlier: impl FnOnce(&mut Moot)) -> Moot {
    let mut moot = Moot::on(8, feeds);
    only_run(&mut moot, online);
    moot.discarding = LIARS.collect();
    let missed = stop(&mut moot, MISSED);
    earlier(&mut moot);
    let before = moot.epoch();
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(3);
    assert_ne!(moot.epoch(), before);
    only_run(&mut moot, &[]);
    start(&mut moot, missed);
    moot
}

/// Anyone can do this, and so can a signer whose earlier events were lost on the way.
fn copy_to_missed(moot: &mut Moot, event: EventId) {
    let address = moot.address.control.address(Place::Event(event));
    let mut all = moot.relays[HOLDERS.start].as_ref().unwrap().events();
    let json = all.find(|json| Received::parse(json).unwrap().addresses.contains(&address));
    let frame = format!(r#"["EVENT",{}]"#, json.unwrap());
    drop(all);
    MISSED.for_each(|relay| moot.publish_to(relay, &frame));
}

fn say(moot: &mut Moot, member: usize) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text("secret") });
}

fn sealed_under(moot: &Moot, member: usize) -> Vec<EventId> {
    let epoch = |event: &Event| match event {
        Event::Outbox { progress: Progress::Sending { epoch }, .. } => Some(*epoch),
        _ => None,
    };
    moot.members[member].events.iter().filter_map(epoch).collect()
}

/// Yul comes back alone with something to say, and cannot reach the relays that saw the ban.
fn yul_returns(moot: &mut Moot) -> Stopped {
    only_run(moot, &[]);
    let holders = stop(moot, HOLDERS);
    moot.restart_with_records(YUL);
    say(moot, YUL);
    moot.wait(120);
    holders
}

#[test]
fn a_member_who_passes_a_rotation_on_brings_its_ban_and_its_keys() {
    for feeds in [false, true] {
        let mut moot = missed_ban(feeds, &[OWNER, MEG], |_| {});
        moot.restart_with_records(MEG);
        moot.wait(10);
        yul_returns(&mut moot);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()], "feeds: {feeds}");
    }
}

/// The relays missed more than goes with a rotation, and it is the newest event, which is all that a check looked for.
#[test]
fn a_steward_who_passes_a_rotation_on_refills_the_relay() {
    let mut moot = missed_ban(true, &[OWNER], |moot| {
        let field = Field::ChannelPosition(moot.general());
        (0..50).for_each(|number| moot.set(OWNER, field, Setting::Number(number)));
    });
    moot.wait(10);
    moot.restart_with_records(OWNER);
    moot.wait(60);
    yul_returns(&mut moot);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}

#[test]
fn a_member_who_has_seen_a_rotation_without_its_past_waits_for_the_other_relays() {
    for feeds in [false, true] {
        let mut moot = missed_ban(feeds, &[OWNER], |_| {});
        let rotation = moot.epoch();
        copy_to_missed(&mut moot, rotation);
        let holders = yul_returns(&mut moot);
        assert_eq!(sealed_under(&moot, YUL), [], "feeds: {feeds}");
        assert_eq!(moot.members[YUL].client.status().held_up_by, [moot.key(OWNER)]);
        start(&mut moot, holders);
        moot.wait(90);
        assert_eq!(sealed_under(&moot, YUL), [rotation]);
    }
}

#[test]
fn so_does_one_who_knows_its_signer_only_from_a_grant_without_a_past() {
    let mut moot = Moot::on(8, true);
    only_run(&mut moot, &[OWNER, XAN]);
    moot.discarding = LIARS.collect();
    let missed = stop(&mut moot, MISSED);
    moot.ban(OWNER, moot.key(MEG));
    let (to, rank, permissions) = (moot.key(XAN), Rank::ADMIN, Permissions::ADMIN);
    moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    moot.order(XAN, StaffCommand::Rotate(Scope::Community));
    only_run(&mut moot, &[]);
    start(&mut moot, missed);
    // Yul knows nothing of the ban or the rotation that followed it.
    let rotation = moot.fold(XAN).event(moot.epoch()).unwrap().clone();
    assert_eq!(rotation.signer(), to);
    copy_to_missed(&mut moot, rotation.id());
    copy_to_missed(&mut moot, rotation.under().unwrap());
    yul_returns(&mut moot);
    assert_eq!(sealed_under(&moot, YUL), []);
}

/// Has `signer` publish a rotation whose parent does not exist, and Yul say something after that.
fn forge_rotation(moot: &mut Moot, signer: usize) {
    let Action::Genesis { keys, .. } = moot.fold(OWNER).genesis().unwrap().action().clone() else {
        unreachable!()
    };
    let draft = moot.draft(signer, Action::Rotate { scope: Scope::Community, keys });
    moot.forge(signer, Draft { parents: vec![EventId([7; 32])], ..draft });
    moot.wait(1);
    say(moot, YUL);
    moot.wait(5);
}

#[test]
fn neither_a_member_nor_banned_staff_can_stop_messages_with_such_a_rotation() {
    for signer in [XAN, ANN] {
        let mut moot = Moot::on(8, true);
        moot.ban(OWNER, moot.key(ANN));
        stop(&mut moot, HOLDERS);
        forge_rotation(&mut moot, signer);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
    }
}

#[test]
fn nor_can_a_moderator_while_seven_relays_answer() {
    let mut moot = Moot::on(8, true);
    moot.stop_relay(0);
    forge_rotation(&mut moot, MEG);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}

#[test]
fn with_fewer_relays_a_senior_ends_the_wait_by_a_demotion_or_a_rotation() {
    for demotes in [false, true] {
        let mut moot = Moot::on(8, true);
        stop(&mut moot, HOLDERS);
        forge_rotation(&mut moot, MEG);
        assert_eq!(sealed_under(&moot, YUL), []);
        let remedy = match demotes {
            true => StaffCommand::Demote(moot.key(MEG)),
            false => StaffCommand::Rotate(Scope::Community),
        };
        moot.order(OWNER, remedy);
        moot.wait(3);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
    }
}

/// The honest relays that miss Xan's appointment are back for his ban of Meg, and for its rotation.
#[test]
fn a_lockout_is_claimed_only_once_the_relays_hold_the_rotators_grant() {
    for feeds in [false, true] {
        let mut moot = Moot::on(8, feeds);
        only_run(&mut moot, &[OWNER]);
        moot.discarding = LIARS.collect();
        let missed = stop(&mut moot, MISSED);
        let (to, rank, permissions) = (moot.key(XAN), Rank::ADMIN, Permissions::ADMIN);
        moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
        only_run(&mut moot, &[]);
        start(&mut moot, missed);
        moot.restart_with_records(XAN);
        moot.ban(XAN, moot.key(MEG));
        let reach =
            |moot: &Moot| moot.members[XAN].client.status().rotation_reach[&Scope::Community];
        let has_rotated =
            |moot: &Moot| moot.fold(XAN).epoch(Scope::Community) != Some(moot.epoch());
        let deadline = moot.unix_s() + 5;
        while !(has_rotated(&moot) && reach(&moot).locks_out()) {
            assert!(moot.unix_s() < deadline, "no lockout was reported");
            moot.tick();
        }
        yul_returns(&mut moot);
        assert!(!sealed_under(&moot, YUL).contains(&moot.epoch()), "feeds: {feeds}");
    }
}

#[test]
fn a_steward_refills_a_relay_that_was_given_the_rotation_alone_by_someone_else() {
    let mut moot = missed_ban(true, &[OWNER], |_| {});
    let rotation = moot.epoch();
    copy_to_missed(&mut moot, rotation);
    moot.wait(10);
    moot.restart_with_records(OWNER);
    moot.wait(20);
    yul_returns(&mut moot);
    assert_eq!(sealed_under(&moot, YUL), [rotation]);
}

/// The rotation is already on the relays that missed its signer's appointment, so only the grant is left to pass on.
#[test]
fn a_plain_member_passes_the_rotators_grant_on_too() {
    let mut moot = Moot::on(8, true);
    only_run(&mut moot, &[OWNER, XAN, ANN]);
    moot.order(OWNER, StaffCommand::Demote(moot.key(ANN)));
    moot.members[YUL].running = true;
    moot.wait(5);
    moot.members[YUL].running = false;
    moot.discarding = LIARS.collect();
    let missed = stop(&mut moot, MISSED);
    let (to, rank, permissions) = (moot.key(XAN), Rank::ADMIN, Permissions::ADMIN);
    moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    let before = moot.epoch();
    moot.order(XAN, StaffCommand::Rotate(Scope::Community));
    only_run(&mut moot, &[]);
    start(&mut moot, missed);
    let rotation = moot.epoch();
    copy_to_missed(&mut moot, rotation);
    moot.restart_with_records(ANN);
    moot.wait(20);
    yul_returns(&mut moot);
    assert!(!sealed_under(&moot, YUL).contains(&before));
}

/// Meg bans Xan and rotates. The owner's steward then reaches only the relays that missed that, and three that deny it.
fn does_a_steward_give_xan_a_key(were_they_wiped: bool, tell_of_outages: bool) -> bool {
    let mut moot = Moot::on(8, true);
    only_run(&mut moot, &[MEG]);
    moot.discarding = LIARS.filter(|_| !were_they_wiped).collect();
    let missed = stop(&mut moot, MISSED);
    moot.ban(MEG, moot.key(XAN));
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    only_run(&mut moot, &[]);
    start(&mut moot, missed);
    let (before, rotation) = (moot.epoch(), moot.fold(MEG).epoch(Scope::Community).unwrap());
    copy_to_missed(&mut moot, rotation);
    LIARS.filter(|_| were_they_wiped).for_each(|relay| crate::refills::wipe(&mut moot, relay));
    stop(&mut moot, HOLDERS);
    if !tell_of_outages {
        moot.boast = Box::new(|_, info| info.features.outages = Default::default());
    }
    moot.restart_with_records(OWNER);
    moot.wait(60);
    // Nor may a rotation that is due for another reason give it to him.
    moot.command(OWNER, Command::Staff(crate::old_decisions::ban(moot.key(YUL))));
    moot.wait(60);
    moot.epoch() != before && moot.fold(OWNER).in_audience(moot.epoch(), moot.key(XAN))
}

#[test]
fn a_steward_rotates_past_a_ban_only_among_liars() {
    assert!(!does_a_steward_give_xan_a_key(true, true));
    assert!(!does_a_steward_give_xan_a_key(false, true));
    known_bug("steward-rotates-past-a-ban", !does_a_steward_give_xan_a_key(false, false));
}
