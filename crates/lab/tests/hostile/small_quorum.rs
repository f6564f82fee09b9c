//! A community that talks on any three of its eight relays, when the three in reach are the liars.

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::message::Body;
use moot_lab::simulate::{Relay, RelayPlot};

use crate::moot::*;
use crate::moves;
use crate::witnesses::{say, sealed_under, start, stop};

#[test]
fn a_message_that_only_liars_saved_waits_quietly_for_the_honest_relays() {
    for restarts in [false, true] {
        let mut moot = Moot::on(8, true);
        moot.set(OWNER, Field::SendQuorum, Setting::Number(3));
        moot.discarding = (0..3).collect();
        let honest: Vec<_> = (3..8).map(|relay| (relay, moot.stop_relay(relay))).collect();
        (OWNER..YUL).for_each(|member| moot.members[member].running = false);
        moot.wait(30);
        moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("lost?") });
        moot.wait(30);
        assert_eq!(moot.shown(YUL), ["lost?"]);

        let copies = moot.discarded;
        if restarts {
            moot.restart_with_records(YUL);
        }
        moot.wait(120);
        assert_eq!(moot.discarded, copies, "the liars were sent it again");
        assert!(moot.members[YUL].client.outbox().is_empty(), "it no longer counts as saved");

        honest.into_iter().for_each(|(relay, server)| moot.relays[relay] = server);
        moot.wake(XAN);
        moot.wait(60);
        assert_eq!(moot.shown(XAN), ["lost?"], "restarts: {restarts}");
    }
}

/// As in seed 41001185 of the simulator.
#[test]
fn three_liars_cannot_backdate_the_messages_of_a_sender_who_reaches_a_fourth_relay() {
    let mut moot = Moot::on(8, true);
    moot.set(OWNER, Field::SendQuorum, Setting::Number(3));
    moot.wait(30);
    let far = Vec::from_iter((4..8).map(|relay| moot.stop_relay(relay)));
    moot.boast = Box::new(|relay, info| {
        info.unix_ms = info.unix_ms.map(|ms| if relay < 3 { ms - 18_000_000 } else { ms })
    });
    moot.restart_with_records(XAN);
    moot.wait(30);
    moot.command(XAN, Command::Send { channel: moot.general(), body: Body::text("now") });
    moot.wait(5);
    moot.relays.splice(4.., far);
    moot.wait(60);
    assert_eq!(moot.shown(YUL), ["now"]);
}

/// The owner has moved to relays 8 to 10, and locks Xan out there. Yul's side of a partition has the list, but not its parent.
#[test]
fn nothing_is_sealed_on_relays_that_an_unplaced_list_has_dropped() {
    let mut moot = Moot::on(8, true);
    moot.set(OWNER, Field::SendQuorum, Setting::Number(3));
    let plot = RelayPlot { feeds: true, page: 500, tricks: Vec::new() };
    moot.relays.resize_with(11, || Some(Relay::new(&plot)));
    moves::stop(&mut moot, ANN..=YUL);
    let yuls_side = stop(&mut moot, 3..8);
    moot.command(
        OWNER,
        Command::Staff(StaffCommand::Edit(vec![(Field::Name, Setting::Text("Moved".into()))])),
    );
    moot.wait(15);
    moot.command(OWNER, Command::Rescue(moves::urls(8..11)));
    moot.wait(60);
    let stale = moot.epoch();
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(10);
    assert_ne!(moot.epoch(), stale);

    moves::stop(&mut moot, [OWNER]);
    let owners_side = stop(&mut moot, 0..3);
    start(&mut moot, yuls_side);
    let fold = moot.fold(OWNER);
    let list = fold.event(fold.edition(Field::Relays).unwrap().1).unwrap();
    moot.publish(OWNER, |publisher, rng| publisher.control(list, 0, rng));
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    moot.wait(30);
    assert!(!sealed_under(&moot, YUL).contains(&stale));

    start(&mut moot, owners_side);
    moot.wait(120);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
    assert_eq!(moot.shown(YUL), ["secret"]);
}

/// As in seed 13028 of the check under load.
#[test]
fn a_rotation_that_crosses_a_partition_without_its_past_does_not_hold_the_small_side() {
    let sends = |crosses: bool| {
        let mut moot = Moot::on(8, true);
        moot.set(OWNER, Field::SendQuorum, Setting::Number(3));
        moves::stop(&mut moot, ANN..YUL);
        moot.part(YUL, 3..8);
        let rotate = || StaffCommand::Rotate(folkmoot_protocol::ids::Scope::Community);
        moot.discarding = (0..3).collect();
        moot.order(OWNER, rotate());
        moot.discarding.retain(|_| !crosses);
        let first = moot.epoch();
        moot.command(OWNER, Command::Staff(rotate()));
        while moot.epoch() == first {
            moot.tick();
        }
        (0..10).for_each(|_| moot.tick());
        moves::stop(&mut moot, [OWNER]);
        moot.wait(15);
        say(&mut moot, YUL);
        moot.wait(15);
        !sealed_under(&moot, YUL).is_empty()
    };
    assert!(sends(false));
    crate::known_bug::known_bug("rotation-crosses-a-partition", sends(true));
}

/// As in `rift`. Yul has long sought the past of the owner's events in vain, and it reaches her relays just after a new rotation.
#[test]
fn a_new_rotation_does_not_wait_for_the_backoff_of_an_old_gap() {
    for seconds in [40, 50, 60] {
        let mut moot = Moot::on(8, true);
        moot.set(OWNER, Field::SendQuorum, Setting::Number(3));
        moves::stop(&mut moot, ANN..YUL);
        moot.part(YUL, 3..8);
        moot.discarding = (0..3).collect();
        let [lost, shown] = ["Lost", "Shown"].map(|name| {
            moot.set(OWNER, Field::Name, Setting::Text(name.into()));
            let fold = moot.fold(OWNER);
            fold.event(fold.edition(Field::Name).unwrap().1).unwrap().clone()
        });
        moot.order(OWNER, StaffCommand::Rotate(folkmoot_protocol::ids::Scope::Community));
        let rotation = moot.fold(OWNER).event(moot.epoch()).unwrap().clone();
        moves::stop(&mut moot, [OWNER]);
        moot.discarding.clear();
        moot.publish(OWNER, |publisher, rng| publisher.control(&shown, 0, rng));
        moot.wait(seconds);
        assert!(moot.fold(YUL).waiting_for().eq([lost.id()]));

        moot.publish(OWNER, |publisher, rng| publisher.control(&rotation, 0, rng));
        moot.wait(2);
        moot.publish(OWNER, |publisher, rng| publisher.control_quietly(&lost, rng));
        moot.wait(5);
        assert!(moot.fold(YUL).is_placed(moot.epoch()), "after {seconds} s");
    }
}

/// Also as in seed 13028. Meg reaches both sides and rotates, and the first two stewards cannot hear what Yul asks for.
#[test]
fn a_rotator_who_reaches_both_sides_gives_the_small_one_her_rotations_past() {
    let mut moot = Moot::on(8, true);
    moot.set(OWNER, Field::SendQuorum, Setting::Number(3));
    moves::stop(&mut moot, [XAN]);
    for steward in [ANN, MEG] {
        moot.members[steward].is_steward = true;
        moot.restart_with_records(steward);
    }
    moot.wait(20);
    moot.part(YUL, 3..8);
    [OWNER, ANN].into_iter().for_each(|steward| moot.part(steward, 0..3));
    for name in ["One", "Two", "Three"] {
        moot.set(OWNER, Field::Name, Setting::Text(name.into()));
    }
    moot.order(MEG, StaffCommand::Rotate(folkmoot_protocol::ids::Scope::Community));
    say(&mut moot, YUL);
    moot.wait(8);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}
