//! A change of relays never leaves two majorities, whoever hears of it and whoever does not.

use std::ops::Range;

use folkmoot_client::{Command, Event, RelayList, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Draft, Edit, Field, Value};
use folkmoot_protocol::ids::Scope;
use moot_lab::simulate::{Relay, RelayPlot};

use crate::moot::*;
use crate::moves::{stop, urls};
use crate::traffic::BOTH_KINDS;
use crate::witnesses::{say, sealed_under};

/// On the first `listed` of five relays.
fn with_spare_relays(listed: usize, feeds: bool) -> Moot {
    with_spares(Moot::on(listed, feeds), feeds)
}

fn with_spares(mut moot: Moot, feeds: bool) -> Moot {
    let plot = RelayPlot { feeds, page: 500, tricks: Vec::new() };
    moot.relays.resize_with(5, || Some(Relay::new(&plot)));
    moot
}

/// Ends as soon as the owner has signed the list and sent it.
fn sign_list(moot: &mut Moot, listed: Range<usize>, former: Range<usize>) {
    let list = Setting::Text(RelayList::new(urls(listed), urls(former)).to_text());
    let before = moot.members[OWNER].log.len();
    moot.members[OWNER].events.clear();
    moot.command(OWNER, Command::Staff(StaffCommand::Edit(vec![(Field::Relays, list)])));
    assert!((0..500).any(|_| {
        moot.tick();
        moot.members[OWNER].log.len() > before
    }));
}

fn is_reported_saved(moot: &Moot) -> bool {
    let mut events = moot.members[OWNER].events.iter();
    events.any(|event| matches!(event, Event::Finished { result: Ok(_), .. }))
}

/// Ann locks Xan out on the relays below `far`, and all others reach only the rest. `meanwhile` is what they do first.
fn assert_nobody_sends_until_it_heals(moot: &mut Moot, far: usize, meanwhile: fn(&mut Moot)) {
    [OWNER, MEG, XAN, YUL].into_iter().for_each(|member| moot.part(member, 0..far));
    (moot.swallowing, moot.refusing) = Default::default();
    moot.wait(10);
    meanwhile(moot);
    moot.wait(30);
    moot.ban(ANN, moot.key(XAN));
    moot.order(ANN, StaffCommand::Rotate(Scope::Community));
    moot.wait(12);
    let device = moot.second_device(OWNER);
    moot.part(device, 0..far);
    moot.wait(10);
    let senders = [OWNER, YUL, device];
    senders.into_iter().for_each(|member| say(moot, member));
    moot.wait(30);
    assert_eq!(senders.map(|member| sealed_under(moot, member)), [[]; 3]);
    assert!(!is_reported_saved(moot));

    (0..moot.members.len()).for_each(|member| moot.part(member, []));
    moot.wait(120);
    assert!(moot.fold(OWNER).is_banned(moot.key(XAN)));
    assert_eq!(moot.members[OWNER].client.status().unsaved, 0);
    assert_eq!(senders.map(|member| sealed_under(moot, member)), [[moot.epoch()]; 3]);
}

const WITH_AND_WITHOUT_RESTARTS: [fn(&mut Moot); 2] =
    [|_| {}, |moot| [OWNER, YUL].into_iter().for_each(|member| moot.restart_as_stored(member))];

#[test]
fn adding_relays_in_a_partition() {
    for feeds in BOTH_KINDS {
        for meanwhile in WITH_AND_WITHOUT_RESTARTS {
            let mut moot = with_spare_relays(3, feeds);
            moot.part(ANN, 2..5);
            moot.swallowing = vec![0, 1];
            sign_list(&mut moot, 0..5, 0..0);
            assert_nobody_sends_until_it_heals(&mut moot, 2, meanwhile);
        }
    }
}

#[test]
fn dropping_relays_in_a_partition() {
    for feeds in BOTH_KINDS {
        for (former, meanwhile) in [0..2, 0..0].into_iter().zip(WITH_AND_WITHOUT_RESTARTS) {
            let mut moot = with_spare_relays(5, feeds);
            moot.part(ANN, 3..5);
            moot.swallowing = vec![0, 1, 2];
            sign_list(&mut moot, 2..5, former);
            assert_nobody_sends_until_it_heals(&mut moot, 3, meanwhile);
        }
    }
}

/// Two of the three old relays answer, but store nothing.
#[test]
fn move_in_a_partition() {
    for feeds in BOTH_KINDS {
        let mut moot = with_spare_relays(3, feeds);
        moot.part(ANN, 2..5);
        moot.refusing = [0, 1].map(|relay| (relay, "error: the disk is full")).into();
        sign_list(&mut moot, 0..5, 0..0);
        moot.wait(10);
        if is_reported_saved(&moot) {
            moot.command(OWNER, Command::Fill(urls(3..5)));
        }
        moot.wait(30);
        assert_nobody_sends_until_it_heals(&mut moot, 2, |_| {});
    }
}

#[test]
fn members_spread_a_list_that_the_owner_left_on_one_relay_and_go_on() {
    for feeds in BOTH_KINDS {
        let mut moot = with_spare_relays(5, feeds);
        moot.swallowing = vec![0, 1, 2, 3];
        sign_list(&mut moot, 2..5, 0..2);
        stop(&mut moot, [OWNER]);
        moot.swallowing.clear();
        moot.wait(3);
        say(&mut moot, YUL);
        moot.wait(7);
        assert_eq!(moot.members[YUL].client.status().relays.len(), 3);
        assert_eq!(moot.members[YUL].client.outbox(), []);
    }
}

#[test]
fn a_new_device_needs_no_old_relay_once_the_owner_has_confirmed_the_list() {
    for feeds in BOTH_KINDS {
        let mut moot = with_spare_relays(5, feeds);
        sign_list(&mut moot, 2..5, 0..2);
        moot.wait(10);
        stop(&mut moot, OWNER..=YUL);
        (0..3).for_each(|relay| _ = moot.stop_relay(relay));
        let device = moot.second_device(YUL);
        moot.wait(10);
        say(&mut moot, device);
        moot.wait(5);
        assert_eq!(sealed_under(&moot, device), [moot.epoch()]);
    }
}

#[test]
fn a_list_that_an_earlier_version_has_grown_needs_no_old_relay() {
    let mut moot = with_spares(Moot::before_the_switch(1, true), true);
    let edits = vec![Edit { field: Field::Relays, value: Value::Plain(urls(0..5).join("\n")) }];
    moot.forge(OWNER, Draft { under: None, ..moot.draft(OWNER, Action::Edit { edits }) });
    moot.wait(5);
    moot.command(OWNER, Command::Fill(urls(1..5)));
    moot.wait(5);
    stop(&mut moot, OWNER..=YUL);
    moot.stop_relay(0);
    moot.restart_as_stored(YUL);
    say(&mut moot, YUL);
    moot.wait(10);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}
