//! An event that is only late has no log uploaded, and what is packed again is packed once, a slice at a time.

use std::time::Duration;

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::wire::{OFFSET_BUCKET_BYTES, Place};

use crate::costs::{cost_of, strangers};
use crate::hidden_pasts::only_run;
use crate::moot::*;
use crate::moves::stop;
use crate::refills::wipe;
use crate::traffic::BOTH_KINDS;

/// Adds events of 13 KB, which the owner packs.
fn lengthen(moot: &mut Moot, events: usize) {
    for _ in 0..events {
        let targets = strangers(moot, 400);
        let ban = StaffCommand::Ban { targets, purge: false, reason: String::new() };
        moot.command(OWNER, Command::Staff(ban));
        (0..5).for_each(|_| moot.tick());
    }
    moot.wait(60);
}

fn with_a_log(relays: usize, feeds: bool, events: usize) -> Moot {
    let mut moot = Moot::on(relays, feeds);
    stop(&mut moot, MEG..=YUL);
    lengthen(&mut moot, events);
    moot
}

/// The bytes of the packs that any relay has, which a new device may have to download.
fn packed(moot: &Moot) -> usize {
    let buckets = 0..=moot.fold(OWNER).frontier() / OFFSET_BUCKET_BYTES;
    let addresses = buckets.map(|it| moot.address.control.address(Place::Packs(it)).to_string());
    let addresses = Vec::from_iter(addresses);
    let stored = moot.relays.iter().flatten().flat_map(|relay| relay.events());
    let stored = std::collections::BTreeSet::from_iter(stored);
    let tags = |envelope: &str| envelope.split("\"content\"").next().unwrap().to_owned();
    let is_pack = |tags: String| addresses.iter().any(|address| tags.contains(address));
    stored.into_iter().filter(|it| is_pack(tags(it))).map(str::len).sum()
}

/// Until it has folded the whole log.
fn new_devices_download(moot: &mut Moot) -> usize {
    let device = moot.second_device(YUL);
    let whole = moot.fold(OWNER).heads().collect::<Vec<_>>();
    assert!((0..1_000).any(|_| {
        moot.tick();
        whole.iter().all(|&head| moot.fold(device).is_placed(head))
    }));
    stop(moot, [device]);
    moot.members[device].received_bytes
}

/// What Ann signs reaches two relays of eight.
#[test]
fn a_late_event_is_passed_on_alone() {
    let describe = StaffCommand::Edit(vec![(Field::Description, Setting::Text("late".into()))]);
    for feeds in BOTH_KINDS {
        let mut moot = with_a_log(8, feeds, 40);
        let before = packed(&moot);
        (moot.discarding, moot.discarding_only) = ((2..8).collect(), Some(moot.key(ANN)));
        for command in [describe.clone(), StaffCommand::Rotate(Scope::Community)] {
            let cost = cost_of("late", &mut moot, OWNER, |moot| {
                moot.order(ANN, command);
                moot.wait(40);
            });
            assert!(cost.bytes_out < before / 2, "feeds: {feeds}, {cost:?}, log: {before}");
        }
        assert_eq!(packed(&moot), before);

        // A steward who has just started cannot tell this from a restore, and looks at the relays' packs.
        stop(&mut moot, [OWNER]);
        moot.order(ANN, describe.clone());
        moot.wait(5);
        moot.restart_with_records(OWNER);
        moot.wait(40);
        assert!(packed(&moot) < before + before / 10, "{} after {before}", packed(&moot));
    }
}

#[test]
fn relays_that_go_back_to_backups_get_only_the_packs_that_they_lack() {
    for feeds in BOTH_KINDS {
        let mut moot = with_a_log(3, feeds, 40);
        let mut backups = moot.relays.clone();
        lengthen(&mut moot, 10);
        moot.set(OWNER, Field::Description, Setting::Text("newest".into()));
        let before = packed(&moot);
        moot.wait(5);
        stop(&mut moot, [OWNER, ANN]);
        (0..3).for_each(|relay| _ = moot.stop_relay(relay));
        backups.iter_mut().flatten().for_each(|it| it.restore(Duration::from_secs(moot.unix_s())));
        moot.relays = backups;
        moot.restart_with_records(OWNER);
        moot.wait(60);
        assert!(packed(&moot) < before + before / 5, "{} after {before}", packed(&moot));
        only_run(&mut moot, &[]);
        new_devices_download(&mut moot);
    }
}

#[test]
fn wiped_relays_get_the_same_packs_a_slice_in_each_turn() {
    let mut moot = with_a_log(3, true, 300);
    stop(&mut moot, [ANN]);
    let before = packed(&moot);
    (0..3).for_each(|relay| wipe(&mut moot, relay));
    let turns = (0..3_000).map(|_| {
        moot.members[OWNER].cost = Default::default();
        moot.tick();
        moot.members[OWNER].cost.bytes_out
    });
    // A tick has two turns, for each of three relays.
    let (most, slice) = (turns.max().unwrap(), 400 << 10);
    assert!(most < 2 * 3 * slice, "{most} bytes at once");
    assert!(packed(&moot) < before + before / 10, "{} after {before}", packed(&moot));
    only_run(&mut moot, &[]);
    new_devices_download(&mut moot);
}

/// Earlier versions packed the whole log again, or the past of an event.
#[test]
fn a_new_device_passes_over_further_copies_of_the_log() {
    for feeds in BOTH_KINDS {
        let mut moot = with_a_log(3, feeds, 400);
        only_run(&mut moot, &[]);
        let (once, fold) = (new_devices_download(&mut moot), moot.fold(OWNER));
        let mut events = Vec::from_iter(fold.events().cloned());
        events.sort_by_key(|event| fold.offset(event.id()));
        let copy = |moot: &mut Moot, count: usize| {
            let mut packs = Vec::new();
            moot.publish(OWNER, |publisher, rng| {
                packs = publisher.packs(&events[..count], &fold, rng);
                packs[0].clone()
            });
            packs.iter().for_each(|it| (0..3).for_each(|relay| moot.publish_to(relay, &it.frame)));
            moot.wait(5);
        };
        (0..3).for_each(|_| copy(&mut moot, events.len()));
        // Only the first megabyte comes four times.
        let download = new_devices_download(&mut moot);
        assert!(download < 2 * once, "feeds: {feeds}, {download} after {once}");
        copy(&mut moot, events.len() / 2);
        assert!(new_devices_download(&mut moot) < 3 * once, "the newest copy ends halfway");
    }
}
