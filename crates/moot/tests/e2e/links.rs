//! What links can and cannot do.

use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::invite::{Address, Invite};

use crate::harness::{Kind, Member, World};

fn altered(link: &str, change: impl FnOnce(&mut Address)) -> String {
    let mut invite: Invite = link.parse().unwrap();
    change(&mut invite.address);
    invite.to_string()
}

fn relays(member: &Member) -> Vec<String> {
    member.field(["address"], "address").parse::<Address>().unwrap().relays
}

#[test]
fn a_link_does_not_replace_a_members_relays() {
    let world = World::on(Kind::Ours, 3);
    let [ana] = world.admit(["ana"]);
    let mut strangers = world.spare_relay("strangers");
    strangers.kill();
    let link = world.owner.invite([]);
    let forged = altered(&link, |address| address.relays = vec![strangers.url().into()]);
    ana.start(["join", &forged, "--timeout", "2"]).wait();
    assert_eq!(relays(&ana), relays(&world.owner));
    ana.say("on the owner's relays");
    assert_eq!(world.owner.read(), ["on the owner's relays"]);
}

#[test]
fn a_member_who_missed_a_move_finds_it_through_a_new_link() {
    let mut world = World::on(Kind::Ours, 3);
    let (olive, [away]) = (world.owner.clone(), world.admit(["away"]));
    let new = world.spare_relay("new");
    olive.ok(["relays", "set", new.url()]);
    world.only([]);
    away.ok(["recover", &olive.field(["address"], "address")]);
    assert_eq!(relays(&away), [new.url()]);
    away.say("found you");
    assert_eq!(olive.read(), ["found you"]);
}

#[test]
fn a_forged_link_is_refused_and_does_not_spoil_the_real_one() {
    let world = World::on(Kind::Ours, 3);
    let (link, _steward) = (world.owner.invite([]), world.owner.steward());
    let forged = altered(&link, |address| address.owner.0[0] ^= 1);
    let ana = world.home("ana").init();
    ana.fails(["join", &forged], "has been altered");
    ana.ok(["join", &format!("Come and join us: {link}.")]);
    ana.fails(["join", &forged], "has been altered");
    ana.say("still here");
}

#[test]
fn a_link_to_a_key_that_no_relay_has_holds_a_new_device_and_only_warns_a_member() {
    let world = World::on(Kind::Ours, 3);
    let [ana] = world.admit(["ana"]);
    let real = ana.field(["address"], "address");
    let ahead = Address { epoch: Some(EventId([7; 32])), ..real.parse().unwrap() }.to_string();

    let warned = ana.start(["recover", &ahead, "--timeout", "5"]).exits(0);
    assert!(warned.errors().contains("no relay has shown"));
    ana.say("from a member");

    let phone = ana.second_device("phone");
    phone.ok(["recover", &ahead, "--timeout", "5"]);
    assert!(phone.queue("from a new device").contains("open a newer link"));
    phone.ok(["recover", &real]);
    phone.say("and again");
    assert_eq!(ana.read(), ["from a member", "from a new device", "and again"]);
}
