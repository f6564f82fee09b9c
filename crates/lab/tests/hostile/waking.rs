//! An input wakes only the parts of a client that it concerns.

use std::collections::BTreeMap;

use folkmoot_client::{Command, Part};
use folkmoot_protocol::message::Body;

use crate::moot::*;

/// Everyone follows #general, and Ann has just spoken there.
fn talking() -> Moot {
    let mut moot = Moot::on(8, true).with_the_cast();
    moot.members.iter_mut().for_each(|member| member.client.audit_sleeping_parts());
    moot.wait(30);
    say(&mut moot, ANN, "first");
    moot.wait(1);
    moot
}

fn say(moot: &mut Moot, member: usize, text: &str) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text(text) });
}

/// The parts of one member's client that `play` wakes, and how often.
fn turns(moot: &mut Moot, member: usize, play: impl FnOnce(&mut Moot)) -> BTreeMap<Part, u64> {
    let before = moot.members[member].client.turns();
    play(moot);
    let both = moot.members[member].client.turns().zip(before);
    let turns = both.map(|((part, after), (_, before))| (part, after - before));
    turns.filter(|&(_, turns)| turns > 0).collect()
}

fn say_ten(moot: &mut Moot) {
    for number in 0..10 {
        say(moot, ANN, &format!("number {number}"));
        (0..5).for_each(|_| moot.tick());
    }
}

#[test]
fn a_message_and_its_acknowledgements_wake_only_the_outbox() {
    let mut moot = talking();
    let turns = turns(&mut moot, ANN, say_ten);
    assert_eq!(moot.members[ANN].client.status().unsaved, 0);
    assert!(turns.keys().eq(&[Part::Outbox, Part::Status]), "{turns:?}");
    // Each of the eight answers comes by itself here.
    assert!(turns[&Part::Outbox] <= (8 + 3) * 10, "{turns:?}");
}

#[test]
fn a_message_wakes_no_part_of_its_reader() {
    let mut moot = talking();
    assert_eq!(turns(&mut moot, YUL, say_ten), BTreeMap::new());
    assert_eq!(moot.shown(YUL).len(), 11);
}

#[test]
fn a_ban_wakes_every_part() {
    let mut moot = talking();
    let turns = turns(&mut moot, ANN, |moot| {
        moot.ban(OWNER, moot.key(XAN));
        moot.wait(2);
    });
    assert!(turns.keys().eq(&Part::ALL), "{turns:?}");
}
