//! Changing relays, losing them, and reaching them over TLS.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use folkmoot_protocol::invite::Address;
use folkmoot_protocol::limits::MAX_PAYLOAD_BYTES;
use folkmoot_protocol::wire::{Payload, Place, Received};
use rustix::process::Signal;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;

use crate::harness::{Kind, Relay, World, until};

#[test]
fn a_community_moves_to_new_relays_with_its_history() {
    let mut world = World::on(Kind::Ours, 3);
    let olive = world.owner.clone();
    let [ana, away] = world.admit(["ana", "away"]);
    ana.say("on the old relays");
    olive.ok(["rotate"]);
    let (follower, _steward) = (ana.follow(), olive.steward());

    let new = ["new-0", "new-1", "new-2"].map(|name| world.spare_relay(name));
    ana.fails(["relays", "add", new[0].url()], "role does not allow");
    olive.ok(["relays", "set"].into_iter().chain(new.iter().map(|relay| relay.url())));
    olive.say("on the new relays");
    follower.prints("on the new relays");
    until("one who was away finds the new relays", || {
        away.read() == ["on the old relays", "on the new relays"]
    });

    world.only([]);
    let newcomer = world.home("newcomer").init();
    newcomer.ok(["join", &olive.invite([])]);
    until("the history has been copied", || {
        newcomer.read() == ["on the old relays", "on the new relays"]
    });
}

#[test]
fn old_relays_are_kept_until_a_member_has_copied_a_private_channel() {
    let mut world = World::on(Kind::Ours, 3);
    let olive = world.owner.clone();
    let [ada, ana] = world.admit(["ada", "ana"]);
    olive.ok(["grant", "ada", "admin"]);
    ada.ok(["channel", "create", "backroom", "--private"]);
    ada.ok(["channel", "add", "backroom", "ana"]);
    ana.ok(["send", "backroom", "in private"]);

    let new = world.spare_relay("new");
    olive.fails(["relays", "set", new.url()], "The private channel #private-");
    assert_eq!(olive.ok(["relays"]).trim_end(), new.url());
    ana.ok(["relays", "copy"]);
    olive.ok(["relays", "retire"]);

    world.only([]);
    let phone = ada.second_device("phone");
    phone.ok(["recover", &olive.field(["address"], "address")]);
    assert_eq!(phone.list(["read", "backroom"], "text"), ["in private"]);
}

#[test]
fn a_relay_that_is_down_is_not_dropped_before_it_has_been_copied() {
    let mut world = World::on(Kind::Ours, 3);
    let olive = world.owner.clone();
    let backup = world.relays[1].back_up();
    world.only([0, 1]);
    olive.say("on two");
    world.relays[1].roll_back(backup);
    world.only([1, 2]);

    let new = world.spare_relay("new");
    olive.fails(["relays", "set", new.url()], world.relays[0].url());
    world.only([0]);
    olive.ok(["relays", "set", new.url()]);

    world.only([]);
    let phone = olive.second_device("phone");
    phone.ok(["recover", &olive.field(["address"], "address")]);
    assert_eq!(phone.read(), ["on two"]);
}

#[test]
fn relays_that_come_back_empty_are_refilled() {
    let mut world = World::on(Kind::Ours, 3);
    let olive = world.owner.clone();
    let [ana] = world.admit(["ana"]);
    olive.ok(["rotate"]);
    ana.say("worth keeping");
    let address = ana.field(["address"], "address");

    // Requests are answered once and then done with, with the markers that tell a member's other devices of them. A mark
    // speaks only of the disk that it is on. Every other event must come back, under its own id.
    let control = address.parse::<Address>().unwrap().control;
    let request_address = control.address(Place::Requests);
    let parsed = |relay: &Relay| -> Vec<_> {
        relay.events().iter().map(|event| Received::parse(event).unwrap()).collect()
    };
    let kept_of = |events: Vec<Received>| -> BTreeSet<_> {
        (events.into_iter())
            .filter(|event| !event.addresses.contains(&request_address))
            .filter(|event| {
                !matches!(
                    control.open(&event.content),
                    Ok(Payload::Mark { .. } | Payload::Withdrawals(_))
                )
            })
            .map(|event| event.id)
            .collect()
    };
    let steward = olive.steward();
    for relay in &mut world.relays {
        // Nor need the three messages with which `create` tried this relay. One is the largest event here.
        let events = parsed(relay);
        let largest = events.iter().max_by_key(|event| event.content.len()).unwrap();
        let trials = events.iter().filter(|event| event.addresses == largest.addresses);
        let trials = BTreeSet::from_iter(trials.map(|event| event.id));
        assert!(trials.len() == 3 && largest.content.len() > MAX_PAYLOAD_BYTES);
        // Once most stores are new, the owner leaves a word among her private choices. Those come back sealed afresh.
        let is_choice = |event: &&Received| {
            event.write_key().is_none() && control.open(&event.content).is_err()
        };
        let choices = Vec::from_iter(events.iter().filter(is_choice).map(|event| &event.addresses));
        let resealed = events.iter().filter(|event| choices.contains(&&event.addresses));
        let held =
            &(&kept_of(events.clone()) - &trials) - &resealed.map(|event| event.id).collect();
        assert!(!held.is_empty());
        relay.restore(&[]);
        let wiped_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs();
        until("the relay has been refilled", || {
            let has = |addresses| parsed(relay).iter().any(|event| event.addresses == addresses);
            kept_of(parsed(relay)).is_superset(&held) && choices.iter().all(|&at| has(at.clone()))
        });
        // Until then a post from before this wipe could still be on its way to the next relay.
        until("the time of the wipe has been tallied", || {
            let is_tally =
                |event: &Received| event.addresses.len() == 3 && event.write_key().is_some();
            parsed(relay).iter().any(|event| is_tally(event) && event.created_at >= wiped_s)
        });
    }
    drop(steward);
    let fresh = ana.second_device("fresh");
    fresh.ok(["recover", &address]);
    assert_eq!(fresh.read(), ["worth keeping"]);
}

#[test]
fn the_quorum_is_a_majority_unless_the_community_settles_for_three() {
    let mut world = World::new();
    let olive = world.owner.clone();
    let [ana] = world.admit(["ana"]);
    world.only(0..5);
    ana.say("on five");
    world.only(0..4);
    assert!(ana.queue("on four").contains("4 of the 5 relays needed"));

    world.only(0..8);
    olive.ok(["settings", "--quorum", "3"]);
    until("the outbox has drained", || ana.status()["queued"] == 0);
    world.only(5..8);
    ana.say("on three");
    world.only(0..8);
    olive.ok(["settings", "--quorum", "majority"]);
    assert_eq!(olive.read(), ["on five", "on four", "on three"]);
    world.only(5..8);
    ana.queue("on three again");
}

#[test]
fn a_relay_that_is_out_of_reach_is_neither_created_on_nor_added() {
    // Ours would keep the test messages, since it deletes no envelope.
    let mut world = World::empty(Kind::Stock, 2);
    world.only([0]);
    let (olive, good, dead) = (&world.owner, world.relays[0].url(), world.relays[1].url());
    let fault = format!("{dead} cannot be reached");
    olive.fails(["create", "Commons", "--relay", good, dead], &fault);
    assert!(olive.list(["communities"], "name").is_empty());
    assert!(world.relays[0].events().is_empty(), "the test messages were left behind");

    olive.ok(["create", "Commons", "--relay", good]);
    olive.fails(["relays", "add", dead], &fault);
    olive.fails(["relays", "set", dead, "--anyway"], &fault);
    assert_eq!(olive.ok(["relays"]).trim_end(), good);
}

/// Terminates TLS in front of a relay, as a reverse proxy would.
async fn proxy(listener: TcpListener, tls: TlsAcceptor, relay: SocketAddr) {
    while let Ok((client, _)) = listener.accept().await {
        let handshake = tls.accept(client);
        tokio::spawn(async move {
            tokio::io::copy_bidirectional(
                &mut handshake.await?,
                &mut TcpStream::connect(relay).await?,
            )
            .await
        });
    }
}

#[test]
fn wss_works_with_a_trusted_certificate_and_with_no_other() {
    let world = World::empty(Kind::Ours, 1);
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
    #[expect(deprecated, reason = "the same provider as the client's")]
    let provider = tokio_rustls::rustls::crypto::ring::default_provider();
    let config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![made.cert.der().clone()], key.into());
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("wss://localhost:{}", listener.local_addr().unwrap().port());
    runtime.spawn(proxy(listener, Arc::new(config.unwrap()).into(), world.relays[0].address()));

    let mut olive = world.owner.clone();
    olive.fails(["create", "Commons", "--relay", &url], "certificate that cannot be trusted");
    assert!(world.relays[0].events().is_empty());

    let roots = olive.home.join("roots.pem");
    std::fs::write(&roots, made.cert.pem()).unwrap();
    olive.environment = vec![("SSL_CERT_FILE", roots.display().to_string())];
    olive.ok(["create", "Commons", "--relay", &url]);
    let long = "over TLS ".repeat(3_000);
    olive.say(&long);
    let mut phone = olive.second_device("phone");
    phone.environment = olive.environment.clone();
    phone.ok(["recover", &olive.field(["address"], "address")]);
    assert_eq!(phone.read(), [long]);
}

/// Nothing has been said in `notes`.
fn with_every_relay_wiped() -> (World, crate::harness::Member) {
    let mut world = World::on(Kind::Ours, 3);
    let [ana] = world.admit(["ana"]);
    world.owner.ok(["channel", "create", "notes"]);
    // Stores are dated by the second.
    std::thread::sleep(std::time::Duration::from_millis(1_100));
    world.relays.iter_mut().for_each(|relay| relay.restore(&[]));
    (world, ana)
}

#[test]
fn no_answer_is_sure_until_relays_that_were_all_wiped_have_been_refilled() {
    let (world, ana) = with_every_relay_wiped();
    for question in ["read notes", "channels"] {
        let asked = ana.start(question.split(' ')).exits(4);
        assert!(asked.errors().contains("have lost their data"), "{}", asked.errors());
    }
    world.owner.ok(["relays", "go-on"]);
    let _steward = world.owner.steward();
    until("the relays have been refilled", || ana.start(["channels"]).wait().success());
    world.owner.ok(["channel", "create", "later"]);
    until("a read is whole", || ana.start(["read", "later"]).wait().success());
    ana.say("sending works again");
}

#[test]
fn a_channel_that_was_silent_until_every_relay_was_wiped_is_whole_after_the_refill() {
    let (world, ana) = with_every_relay_wiped();
    world.owner.ok(["relays", "go-on"]);
    let _steward = world.owner.steward();
    let mut is_whole = false;
    until("a read doubts only what the wipe has lost", || {
        let mut read = ana.start(["read", "notes"]);
        is_whole = read.wait().success();
        is_whole
            || read.errors().matches("warning:").count() == 1 && read.errors().contains("are gone")
    });
    crate::operating::known_bug::known_bug("silent-channel-is-called-lost", is_whole);
}

#[test]
fn a_move_that_was_interrupted_says_so_and_the_app_finishes_it() {
    let world = World::on(Kind::Ours, 1);
    let ([ann], olive) = (world.admit(["ann"]), world.owner.clone());
    ann.say("before");
    let (old, new) = (world.relays[0].url(), world.spare_relay("new"));
    let mut moving = olive.start(["relays", "set", new.url()]);
    // Retiring the old one takes at least 8 s more.
    until("the new relay is listed", || {
        ann.status();
        ann.ok(["relays"]).contains(new.url())
    });
    moving.signal(Signal::KILL);
    moving.wait();
    let notes = || olive.start(["relays"]).exits(0).errors();
    assert!(
        notes().contains(&format!("is unfinished. Finish it with `moot relays set {}`", new.url()))
    );

    let _app = olive.start(["app", "--no-open", "--port", "0"]);
    until("the old relay is retired", || {
        notes().contains(&format!("{old} is a former relay until"))
    });
    assert!(!notes().contains("unfinished"));
    assert_eq!(olive.ok(["relays"]).trim(), new.url());
}

#[test]
fn a_move_names_the_relays_that_still_have_direct_messages_unless_nobody_can_have_sent_any() {
    let world = World::on(Kind::Ours, 1);
    let (second, third) = (world.spare_relay("second"), world.spare_relay("third"));
    let notes = |url| world.owner.start(["relays", "set", url]).exits(0).errors();
    assert!(!notes(second.url()).contains("direct messages"));
    world.admit(["ann"]);
    let notes = notes(third.url());
    assert!(notes.contains(&format!("{} is a former relay until", second.url())), "{notes}");
    assert!(notes.contains("direct messages and blocks") && !notes.contains(world.relays[0].url()));
}
