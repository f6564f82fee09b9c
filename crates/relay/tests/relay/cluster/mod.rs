//! One relay as three processes, on the real engine. `make test-cluster` builds them and runs these.

mod load;
mod machines;
mod operating;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;

use folkmoot_feeds::{Envelope, Form, Key, Range, ShortId, Start};
use nostr::Keys;
use serde_json::json;

use self::load::{CHAT, Load, Socket};
use self::machines::Machines;
use crate::client::{Client, metric, now, sign};
use crate::feed_client::{Draft, EVERYTHING, Got, Reader, at, keys, open};
use crate::shares;

const OUT_OF_REACH: &str = "error: the relay's log is out of reach";

fn list(url: &str, range: Range) -> Vec<ShortId> {
    let id = |got| if let Got::Id(id) = got { id } else { panic!("{got:?}") };
    Reader::connect(url).list(Form::IDS, range, &at(CHAT)).into_iter().map(id).collect()
}

/// The chat on every process, which must be the same and in the same order.
fn agreed(machines: &mut Machines) -> Vec<ShortId> {
    machines.until_healthy();
    let [first, second, third] = machines.urls().map(|url| list(&url, EVERYTHING));
    assert!(first == second && first == third, "the processes differ");
    assert_eq!(BTreeSet::from_iter(&first).len(), first.len());
    first
}

fn copy(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").arg(from).arg(to).status().unwrap().success());
}

/// Ends the load even if the test fails.
struct Ending<'a>(&'a Load);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, Relaxed);
    }
}

fn inflict_faults(machines: &mut Machines, load: &Load) {
    let goes_on = |machines: &mut Machines, after: &str| {
        let (events, probes) = (load.count() + 600, load.probes.load(Relaxed) + 6);
        machines.until(&format!("the load goes on after {after}"), |_| {
            load.count() > events && load.probes.load(Relaxed) > probes
        });
        let stall = load.longest_stall_ms.swap(0, Relaxed);
        println!(
            "{after}: {} acknowledged so far, and readers waited at most {stall} ms",
            load.count()
        );
    };
    let leader = machines.leader();
    goes_on(machines, "the start");
    machines.brokers[leader] = None;
    goes_on(machines, "killing the leader");
    machines.start_broker(leader);
    let follower = (machines.leader() + 1) % 3;
    goes_on(machines, "its return");
    machines.brokers[follower] = None;
    goes_on(machines, "killing a follower");
    machines.start_broker(follower);

    let old_disk = machines.relay_data(0).with_extension("old");
    machines.relays[0] = None;
    copy(&machines.relay_data(0), &old_disk);
    goes_on(machines, "killing a relay process");
    machines.start_relay(0);
    machines.until_healthy();
    goes_on(machines, "its return");
    [machines.relays[0], machines.relays[1]] = [None, None];
    copy(&old_disk, &machines.relay_data(0));
    fs::remove_dir_all(machines.relay_data(1)).unwrap();
    (0..2).for_each(|index| machines.start_relay(index));
    machines.until_healthy();
    goes_on(machines, "an old disk and an empty one");

    machines.leader();
    machines.brokers = Default::default();
    let url = &machines.urls()[2];
    let told = Socket::connect(url).unwrap().sync(&[], drop).unwrap_err().to_string();
    assert!(told.contains("the relay's log is out of reach"), "{told}");
    assert_eq!(machines.health(2), Some(format!("503 {OUT_OF_REACH}")));
    Socket::connect(url)
        .unwrap()
        .publish(&[Draft::at(CHAT).sign()], |_, refusal| assert_eq!(refusal, Some(OUT_OF_REACH)))
        .unwrap();
    (0..3).for_each(|index| machines.start_broker(index));
    goes_on(machines, "killing every broker");
}

#[test]
#[ignore = "needs Kafka: make test-cluster"]
fn nothing_acknowledged_is_lost_and_no_reader_is_misled_while_brokers_and_processes_are_killed() {
    let (mut machines, load) = (Machines::new(), Load::default());
    (0..3).for_each(|index| machines.start_relay(index));
    machines.until_healthy();
    let urls = machines.urls();
    std::thread::scope(|scope| {
        let (_ending, load, urls) = (Ending(&load), &load, &urls);
        (0..3).for_each(|first| _ = scope.spawn(move || load.publish(urls, first)));
        scope.spawn(|| load.follow(urls));
        scope.spawn(|| load.probe(urls));
        inflict_faults(&mut machines, load);
    });

    let held = BTreeSet::from_iter(agreed(&mut machines));
    let acknowledged = BTreeSet::from_iter(load.acknowledged.into_inner().unwrap());
    assert_eq!(acknowledged.difference(&held).count(), 0, "acknowledged events were lost");
    let refusals = load.refusals.into_inner().unwrap();
    assert!(refusals.iter().all(|reason| reason == OUT_OF_REACH), "{refusals:?}");

    // The feed went from process to process by its position alone. With its gaps it has had everything, and nothing twice.
    let mut followed = load.followed.into_inner().unwrap();
    followed.read(&urls[0], 1).unwrap();
    let mut had = BTreeSet::from_iter(followed.ids.iter().copied());
    assert!(had.len() == followed.ids.len() && followed.connections > 9);
    println!(
        "{} held; the feed had {} on {} connections",
        held.len(),
        had.len(),
        followed.connections
    );
    had.extend(
        followed.gaps.iter().flat_map(|&(from, to)| list(&urls[1], Range::Offsets { from, to })),
    );
    assert!(had == held, "the feed missed {}", held.difference(&had).count());
}

/// Publishes `count` envelopes, and tries each until it is acknowledged.
fn save(machines: &mut Machines, index: usize, count: usize) -> Vec<Envelope> {
    let envelopes = Draft::at(CHAT).under(shares::EPOCH).times(count);
    machines.until("they are saved", |machines| {
        let mut saved = 0;
        let socket = Socket::connect(&machines.urls()[index]);
        _ = socket.and_then(|mut socket| {
            socket.publish(&envelopes, |_, refusal| saved += usize::from(refusal.is_none()))
        });
        saved == count
    });
    envelopes
}

#[test]
#[ignore = "needs Kafka: make test-cluster"]
fn a_single_relays_folder_is_taken_in_and_what_the_log_loses_is_appended_again() {
    let mut machines = Machines::new();
    let owner =
        hex_simd::encode_to_string(Key::from(&keys(shares::OWNER)).0, hex_simd::AsciiCase::Lower);
    machines.options = vec![format!("--carry={owner}=1GB"), format!("--url={}", shares::URL)];
    let mut all = Draft::at(CHAT).times(50);
    let lines = Vec::from_iter(all.iter().map(|envelope| envelope.to_json().unwrap()));
    folkmoot_relay::import(&machines.relay_data(0), lines.join("\n").as_bytes()).unwrap();
    (0..3).for_each(|index| machines.start_relay(index));
    assert_eq!(agreed(&mut machines).len(), 50);
    let urls = machines.urls();

    // What one process is told, all know: a listing, and the newer of two versions of a profile.
    let mut client = Client::connect(&urls[0]);
    client.publish(&shares::listing(shares::OWNER, 1, &[], shares::EPOCH)).unwrap();
    let author = Keys::generate();
    let profiles = [1, 0].map(|age| sign(&author, 0, now() - age, &[], "a profile"));
    profiles.iter().for_each(|profile| _ = client.publish(profile).unwrap());
    assert_eq!(Client::connect(&urls[1]).query(json!({ "kinds": [0] })), profiles[1..]);
    let is_listed =
        |url: &String| metric(url, &format!("listed_members{{owner=\"{owner}\"}}")) == 1;
    assert!(is_listed(&urls[1]));

    // The brokers all come back on an earlier copy of their disks, which is what their own faults amount to.
    machines.leader();
    machines.brokers = Default::default();
    let earlier = [0, 1, 2].map(|index| machines.broker_data(index).with_extension("earlier"));
    (0..3).for_each(|index| copy(&machines.broker_data(index), &earlier[index]));
    (0..3).for_each(|index| machines.start_broker(index));
    all.extend(save(&mut machines, 1, 200));
    assert_eq!(agreed(&mut machines).len(), all.len());
    let before = Reader::connect(&urls[2]).open(open(0, Form::IDS, Start::Continue, at(CHAT)));
    machines.brokers = Default::default();
    machines.relays[2] = None;
    (0..3).for_each(|index| copy(&earlier[index], &machines.broker_data(index)));
    (0..3).for_each(|index| machines.start_broker(index));

    // Two processes find that out while they run, and the third when it starts.
    let has_begun_anew = |url: &String| {
        let mut is_new = false;
        let request = [open(0, Form::IDS, Start::At(before), at(CHAT))];
        _ = Socket::connect(url).and_then(|mut socket| {
            socket.sync(&request, |reply| {
                if let folkmoot_feeds::Reply::Opened { position, .. } = reply {
                    is_new = position.incarnation.store() != before.incarnation.store()
                        && position.offset == 0;
                    assert!(is_new, "an old position was believed");
                }
            })
        });
        is_new
    };
    machines.until("two have begun anew", |_| urls[..2].iter().all(has_begun_anew));
    machines.start_relay(2);
    machines.until("the third has", |_| has_begun_anew(&urls[2]));
    all.extend(save(&mut machines, 2, 10));
    let ids = BTreeSet::from_iter(all.iter().map(|envelope| envelope.id().short()));
    assert!(BTreeSet::from_iter(agreed(&mut machines)) == ids);
    assert_eq!(Client::connect(&urls[2]).query(json!({ "kinds": [0] })), profiles[1..]);
    assert!(urls.iter().all(is_listed));

    // A broker with a flipped bit is not started.
    machines.brokers[0] = None;
    let segment = machines.broker_data(0).join("log/moot-relay-0/00000000000000000000.log");
    let mut bytes = fs::read(&segment).unwrap();
    let event = bytes.windows(6).position(|six| six == b"pubkey").unwrap();
    bytes[event] ^= 1;
    fs::write(&segment, bytes).unwrap();
    assert!(machines.refusal_to_start(0).contains("is damaged"));
}
