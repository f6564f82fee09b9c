//! An heir from outside gets the earlier epochs by the founder's key, and keeps nothing that opens later ones.

use folkmoot_client::{Command, StaffCommand, Succession, Theft};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;

use crate::hidden_pasts::only_run;
use crate::moot::*;
use crate::successions::{outsider, paper, readable_by, try_to_succeed};

fn say(moot: &mut Moot, text: &str) {
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text(text) });
    moot.wait(10);
}

/// Yul posts under two epochs. Then the founder's key is lost, and an outsider takes the community.
fn inherited() -> (Moot, usize) {
    let mut moot = Moot::on(3, true);
    say(&mut moot, "one");
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(5);
    say(&mut moot, "two");
    only_run(&mut moot, &[YUL]);
    let heir = outsider(&mut moot);
    let succession = Succession { paper: paper(&moot), heir: moot.key(heir), theft: None };
    try_to_succeed(&mut moot, heir, succession).unwrap();
    (moot, heir)
}

#[test]
fn a_banned_heir_does_not_read_on_by_the_founders_key() {
    let (mut moot, stolen) = inherited();
    let founders = moot.secret_key(OWNER).to_bytes();
    assert!(!moot.members[stolen].records.values().any(|record| *record == founders));

    let last_good = moot.fold(stolen).events().last().unwrap().id();
    let next = outsider(&mut moot);
    let theft = Some(Theft { last_good, bans: Vec::new() });
    let succession = Succession { paper: paper(&moot), heir: moot.key(next), theft };
    try_to_succeed(&mut moot, next, succession).unwrap();
    say(&mut moot, "secret");
    let reads = |member| readable_by(&moot, member).contains(&"secret".into());
    assert_eq!([next, stolen].map(reads), [true, false]);
}

#[test]
fn an_heirs_next_device_has_the_history() {
    let (mut moot, heir) = inherited();
    only_run(&mut moot, &[]);
    let device = moot.second_device(heir);
    moot.wait(10);
    moot.command(device, Command::History { channel: moot.general(), until: None, count: 10 });
    moot.wait(30);
    let mut shown = moot.shown(device);
    shown.sort();
    assert_eq!(shown, ["one", "two"]);
}
