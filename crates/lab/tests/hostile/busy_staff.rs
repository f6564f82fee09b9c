//! A member who asks one relay at a time for the events of busy staff must still get all that they sign.

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Draft, Field};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, Scope};
use folkmoot_protocol::wire::{Envelope, KIND, Place};

use crate::hidden_pasts::*;
use crate::moot::*;
use crate::shut_out::everywhere;
use crate::traffic::{Lies, withhold};

/// Meg has honestly banned 500 raiders at a time, which makes her busy.
fn after_a_raid() -> Moot {
    let mut moot = Moot::on(8, false);
    only_run(&mut moot, &[MEG, YUL]);
    for _ in 0..8 {
        let targets = Vec::from_iter((0..500).map(|_| SecretKey::random(&mut moot.rng).public()));
        moot.order(MEG, StaffCommand::Ban { targets, purge: false, reason: String::new() });
    }
    moot.wait(20);
    moot
}

fn meg_bans(moot: &mut Moot, target: MemberKey, parents: Vec<EventId>) -> Vec<EventId> {
    let ban = Action::Ban { targets: vec![target], purge: false, reason: None };
    vec![moot.forge(MEG, Draft { parents, ..moot.draft(MEG, ban) })]
}

fn three_relays_hide_everything(moot: &mut Moot) -> Lies {
    withhold(moot, |p| p.member == YUL && p.relay < 3 && p.frame.offers_events())
}

#[test]
fn a_ban_is_not_missed_because_others_were_signed_in_the_same_second() {
    for (earlier, ticks_apart) in [(1, 45), (3, 0), (9, 0), (40, 0)] {
        let mut moot = after_a_raid();
        let mut heads = Vec::from_iter(moot.fold(MEG).heads());
        only_run(&mut moot, &[YUL]);
        three_relays_hide_everything(&mut moot);
        for _ in 0..earlier {
            let raider = SecretKey::random(&mut moot.rng).public();
            heads = meg_bans(&mut moot, raider, heads);
        }
        (0..ticks_apart).for_each(|_| moot.tick());
        let xan = moot.key(XAN);
        meg_bans(&mut moot, xan, heads);
        moot.wait(9);
        assert!(moot.fold(YUL).is_banned(xan), "after {earlier}");
    }
}

#[test]
fn a_heap_in_the_last_second_is_not_read_again_and_again() {
    let mut moot = after_a_raid();
    only_run(&mut moot, &[YUL]);
    let (key, address) = (moot.secret_key(MEG), moot.address.control.address(Place::Control));
    for n in 0..64 {
        let junk = Envelope::new(&key, KIND, moot.unix_s(), &[address], &[n; 45_000]);
        everywhere(&mut moot, &junk.frame);
    }
    let before = moot.members[YUL].received_bytes;
    moot.wait(60);
    let bytes = moot.members[YUL].received_bytes - before;
    assert!(bytes < 5 << 20, "{bytes}");
}

/// Ann rotates 40 private channels several times over, as a steward does in a raid, and then the community.
#[test]
fn nothing_is_sent_under_the_old_key_because_the_rotator_has_rotated_a_lot() {
    let mut moot = Moot::on(8, false);
    only_run(&mut moot, &[ANN, YUL]);
    let channels = Vec::from_iter((0..40).map(|_| ChannelId::random(true, &mut moot.rng)));
    for &channel in &channels {
        moot.set(ANN, Field::ChannelName(channel), Setting::Text(String::new()));
        let members = vec![moot.key(ANN), moot.key(XAN)];
        moot.order(ANN, StaffCommand::AddToChannel { channel, members });
    }
    for _ in 0..5 {
        for channel in &channels {
            moot.command(ANN, Command::Staff(StaffCommand::Rotate(channel.scope())));
        }
        moot.wait(2);
    }
    moot.wait(20);
    let lies = three_relays_hide_everything(&mut moot);
    for round in 0..8 {
        moot.members[YUL].events.clear();
        moot.order(ANN, StaffCommand::Rotate(Scope::Community));
        say(&mut moot, YUL);
        moot.wait(10);
        let epoch = moot.fold(ANN).epoch(Scope::Community).unwrap();
        assert_eq!(sealed_under(&moot, YUL), [epoch], "{round}");
    }
    lies.assert_told();
}

/// Ann's script rotates the community so often, ten times a second. Says whether Yul then sends under each of her next keys.
fn is_heard_after_quick_rotations(count: usize) -> bool {
    let mut moot = Moot::on(8, false);
    only_run(&mut moot, &[ANN, YUL]);
    for _ in 0..count {
        moot.command(ANN, Command::Staff(StaffCommand::Rotate(Scope::Community)));
        (0..5).for_each(|_| moot.tick());
    }
    moot.wait(20);
    three_relays_hide_everything(&mut moot);
    (0..8).all(|_| {
        moot.members[YUL].events.clear();
        moot.order(ANN, StaffCommand::Rotate(Scope::Community));
        say(&mut moot, YUL);
        moot.wait(10);
        sealed_under(&moot, YUL) == [moot.fold(ANN).epoch(Scope::Community).unwrap()]
    })
}

#[test]
fn nor_because_she_has_rotated_one_scope_very_quickly() {
    assert!(is_heard_after_quick_rotations(30));
    assert!(is_heard_after_quick_rotations(80));
}

#[test]
fn nor_because_hundreds_were() {
    for earlier in [100, 200, 300, 400] {
        let mut moot = after_a_raid();
        three_relays_hide_everything(&mut moot);
        for number in 0..earlier {
            let edit = (Field::Declined(moot.key(XAN)), Setting::Number(number));
            moot.command(MEG, Command::Staff(StaffCommand::Edit(vec![edit])));
        }
        let (to, reason) = (moot.key(XAN), String::new());
        // So large that a search for the others' pasts does not come upon it.
        let raiders = (1..400).map(|_| SecretKey::random(&mut moot.rng).public());
        let ban =
            StaffCommand::Ban { targets: raiders.chain([to]).collect(), purge: false, reason };
        moot.command(MEG, Command::Staff(ban));
        while moot.members[MEG].client.status().unsaved > 0 {
            moot.tick();
        }
        only_run(&mut moot, &[YUL]);
        moot.wait(30);
        assert!(moot.fold(YUL).is_banned(to), "after {earlier}");
    }
}
