//! Relays that stay in reach but store nothing more hold up no sender, lose no message, and can be replaced.

use std::collections::BTreeSet;
use std::ops::Range;

use folkmoot_client::{Command, Hold, Progress, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use moot_lab::simulate::{Relay, RelayPlot};

use crate::moot::*;

const FULL: Option<&str> = Some("error: the relay's storage quota is full");
const BLOCKED: Option<&str> = Some("blocked: no more room");
const SILENT: Option<&str> = None;

/// These relays store nothing from now on, and give this answer.
fn fill(moot: &mut Moot, relays: Range<usize>, answer: Option<&'static str>) {
    match answer {
        Some(reason) => moot.refusing.extend(relays.map(|relay| (relay, reason))),
        None => moot.swallowing.extend(relays),
    }
}

fn say(moot: &mut Moot, numbers: Range<usize>) {
    let channel = moot.general();
    numbers.for_each(|n| {
        moot.command(XAN, Command::Send { channel, body: Body::text(n.to_string()) })
    });
}

fn distinct(moot: &Moot, member: usize) -> usize {
    BTreeSet::from_iter(moot.shown(member)).len()
}

#[test]
fn four_full_relays_do_not_slow_a_burst_or_make_it_go_out_twice() {
    for answer in [FULL, BLOCKED] {
        let mut moot = Moot::on(8, true);
        fill(&mut moot, 0..4, answer);
        let stored = |moot: &Moot| moot.relays[7].as_ref().unwrap().events().count();
        let before = stored(&moot);
        say(&mut moot, 0..300);
        moot.wait(3);
        assert_eq!([XAN, YUL].map(|member| distinct(&moot, member)), [300; 2], "{answer:?}");
        moot.restart_with_records(XAN);
        moot.wait(10);
        assert!(stored(&moot) < before + 320, "{answer:?}: {}", stored(&moot) - before);
        assert_eq!(moot.members[XAN].client.status().at_risk, 0);
    }
}

#[test]
fn a_message_behind_a_full_window_says_that_it_waits_for_the_others() {
    let mut moot = Moot::new();
    moot.swallowing = vec![0, 1, 2];
    say(&mut moot, 0..300);
    moot.wait(1);
    let (_, last) = moot.members[XAN].client.outbox().pop().unwrap();
    assert_eq!(last, Progress::Queued(Hold::EarlierMessages));
}

#[test]
fn a_rotation_that_full_relays_keep_waiting_does_not_hold_up_the_change_of_relays() {
    let mut moot = Moot::on(8, true);
    fill(&mut moot, 0..4, FULL);
    let (epoch, targets) = (moot.epoch(), vec![moot.key(XAN)]);
    let ban = StaffCommand::Ban { targets, purge: false, reason: String::new() };
    for command in [ban, StaffCommand::Rotate(Scope::Community)] {
        moot.command(OWNER, Command::Staff(command));
    }
    moot.wait(10);
    assert_eq!(moot.epoch(), epoch);

    let plot = RelayPlot { feeds: true, page: 500, tricks: Vec::new() };
    moot.relays.extend((0..4).map(|_| Some(Relay::new(&plot))));
    let urls = Vec::from_iter((0..12).map(|relay| format!("ws://{relay}")));
    moot.set(OWNER, Field::Relays, Setting::Text(urls.join("\n")));
    moot.wait(30);
    assert_eq!(moot.members[OWNER].client.status().unsaved, 0);
    assert_ne!(moot.fold(YUL).epoch(Scope::Community), Some(epoch));
}

/// Three relays acknowledge Xan's messages and store none, and the other five give `answer`.
fn saved_by_liars_alone(answer: Option<&'static str>) -> Moot {
    let mut moot = Moot::on(8, true);
    (OWNER..XAN).for_each(|member| moot.members[member].running = false);
    moot.discarding = vec![0, 1, 2];
    fill(&mut moot, 3..8, answer);
    say(&mut moot, 0..20);
    moot.wait(120);
    assert_eq!([XAN, YUL].map(|member| distinct(&moot, member)), [20, 0], "{answer:?}");
    assert_eq!(moot.members[XAN].client.status().at_risk, 20, "{answer:?}");
    moot
}

fn make_room(moot: &mut Moot) {
    moot.refusing.clear();
    moot.swallowing.clear();
}

#[test]
fn what_only_liars_took_is_kept_and_reported_until_an_honest_relay_has_it() {
    for answer in [FULL, BLOCKED, SILENT] {
        let mut moot = saved_by_liars_alone(answer);
        moot.restart_with_records(XAN);
        let offered = moot.discarded;
        moot.wait(30);
        assert!(moot.discarded - offered < 3 * 5, "all were offered again: {answer:?}");
        assert_eq!(moot.members[XAN].client.at_risk().len(), 20);

        make_room(&mut moot);
        moot.wait(150);
        assert_eq!(distinct(&moot, YUL), 20, "{answer:?}");
        moot.restart_with_records(XAN);
        assert_eq!(moot.members[XAN].client.status().at_risk, 0);
    }
}

#[test]
fn messages_at_risk_that_were_dismissed_are_not_sent_again() {
    let mut moot = saved_by_liars_alone(FULL);
    moot.command(XAN, Command::DismissAtRisk);
    moot.wait(10);
    make_room(&mut moot);
    moot.restart_with_records(XAN);
    moot.wait(30);
    assert_eq!((moot.members[XAN].client.status().at_risk, distinct(&moot, YUL)), (0, 0));
}
