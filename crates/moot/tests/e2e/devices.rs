//! The app keeps the list of a member's communities where a backup will look for it.

use folkmoot_protocol::invite::Address;
use folkmoot_runtime::Home;
use folkmoot_runtime::devices::Record;

use crate::harness::{Kind, Member, Relay, Running, World, eventually, until};

fn app(member: &Member) -> Running {
    member.start(["app", "--no-open", "--port", "0"])
}

/// How many communities are in the member's list on this relay.
fn listed(member: &Member, relay: &Relay) -> usize {
    listed_ids(member, relay).len()
}

fn listed_ids(member: &Member, relay: &Relay) -> Vec<String> {
    let home = Home::open(&member.home, None).unwrap();
    let shelf = tokio::runtime::Runtime::new().unwrap().block_on(home.open_shelf(relay.url(), 0));
    let account = shelf.ok().and_then(|shelf| shelf.get::<Record>("account"));
    let under = |prefix| account.iter().flat_map(move |account| account.under::<String>(prefix));
    let entries = under("community/").chain(under("request/"));
    entries.map(|(key, _)| key.split('/').next().unwrap().to_owned()).collect()
}

#[test]
fn wiped_relays_forget_the_members_list() {
    let mut world = World::on(Kind::Ours, 3);
    let [ana] = world.admit(["ana"]);
    world.relays[2].kill();
    let _app = app(&ana);
    until("the list is on a relay", || listed(&ana, &world.relays[0]) == 1);
    world.relays[2].start();
    for relay in world.relays.iter_mut().rev() {
        until("the relay has the list", || listed(&ana, relay) == 1);
        relay.restore(&[]);
        until("the wiped relay has the list again", || listed(&ana, relay) == 1);
    }
}

#[test]
fn backup_misses_what_another_device_joined() {
    let world = World::on(Kind::Ours, 1);
    let ([ana], mut former) = (world.admit(["ana"]), world.spare_relay("former"));
    let link = ana.field(["address"], "address");
    let address: Address = link.parse().unwrap();
    // A later backup does not name the relay of the first.
    for named in [&former, &world.relays[0]] {
        let address = Address { relays: vec![named.url().into()], ..address.clone() };
        Home::open(&ana.home, None).unwrap().set_backed_up(vec![address]).unwrap();
        let _app = app(&ana);
        until("both have the list", || {
            [&former, &world.relays[0]].map(|it| listed(&ana, it)) == [1; 2]
        });
    }
    former.restore(&[]);
    let laptop = ana.second_device("laptop");
    laptop.ok(["recover", &link]);
    let _app = app(&laptop);
    until("the first backup's relay has the list", || listed(&ana, &former) == 1);
}

#[test]
fn the_list_is_given_to_the_relays_again_once_she_is_let_in() {
    let world = World::on(Kind::Ours, 1);
    let [ana] = world.admit(["ana"]);
    let _app = app(&ana);
    until("the list is on the relay", || listed(&ana, &world.relays[0]) == 1);
    let (olive, url) = (&world.owner, world.relays[0].url());
    olive.ok(["kick", "ana"]);
    let other = world.home("oscar").init();
    other.ok(["create", "Allotments", "--relay", url]);
    ana.start(["join", &other.invite(["--approval"]), "--timeout", "3s"]).exits(3);
    // Now she is in no community, so no round visits the relay.
    other.ok(["approve", "ana"]);
    until("the list has both", || listed(&ana, &world.relays[0]) == 2);
}

#[test]
fn backup_misses_a_pending_join() {
    let (world, other) = (World::on(Kind::Ours, 1), World::on(Kind::Ours, 1));
    let [ana] = world.admit(["ana"]);
    ana.start(["join", &other.owner.invite(["--approval"]), "--timeout", "3s"]).exits(3);
    let lost = app(&ana);
    until("the list has both", || listed(&ana, &world.relays[0]) == 2);
    drop(lost);

    let laptop = ana.second_device("laptop");
    laptop.ok(["recover", &world.owner.field(["address"], "address")]);
    let _app = app(&laptop);
    until("the new device has both", || laptop.list(["communities"], "id").len() == 2);
    other.owner.ok(["approve", "ana"]);
    let id = other.owner.list(["communities"], "id").remove(0);
    laptop.ok(["--community", &id, "send", "general", "hello"]);
    assert_eq!(other.owner.read(), ["hello"]);
}

#[test]
fn a_request_that_is_withdrawn_leaves_the_list() {
    let world = World::on(Kind::Ours, 1);
    let ([ana], relay) = (world.admit(["ana"]), &world.relays[0]);
    let other = world.home("oscar").init();
    other.ok(["create", "Allotments", "--relay", relay.url()]);
    let asked = other.list(["communities"], "id").remove(0);
    ana.start(["join", &other.invite(["--approval"]), "--timeout", "3s"]).exits(3);
    let first = app(&ana);
    until("the list has the request", || listed_ids(&ana, relay).contains(&asked));
    drop(first);
    let laptop = ana.second_device("laptop");
    laptop.ok(["recover", &world.owner.field(["address"], "address")]);
    let first = app(&laptop);
    until("her other device has it", || laptop.list(["communities"], "id").contains(&asked));
    drop(first);

    ana.ok(["--community", &asked, "leave"]);
    // This one shows that a list is from after the withdrawal.
    ana.ok(["create", "Later", "--relay", relay.url()]);
    let (ids, names) = (ana.list(["communities"], "id"), ana.list(["communities"], "name"));
    let later = &ids[names.iter().position(|name| name == "Later").unwrap()];
    let _app = app(&ana);
    let list = eventually("the list has the later community", || {
        Some(listed_ids(&ana, relay)).filter(|list| list.contains(later))
    });
    assert!(!list.contains(&asked));
    let _app = app(&laptop);
    until("her other device drops it", || !laptop.list(["communities"], "id").contains(&asked));
}
