//! Conversions, backups, imports and restores. Brokers are slow to start, so several stories share a set.

use std::fs;
use std::io::Write;
use std::path::Path;

use folkmoot_feeds::Key;
use folkmoot_relay::{Config, Limits, Relay, backup, export, import};
use nostr::Keys;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::load::{CHAT, Socket};
use super::machines::{Machines, said};
use super::{copy, list, save};
use crate::client::{Client, metric, now, sign, wait_until};
use crate::feed_client::{self, Draft, EVERYTHING, keys};
use crate::positions::store_at;
use crate::shares;

fn notes(count: usize) -> Vec<Value> {
    (0..count).map(|_| sign(&Keys::generate(), 1, now(), &[], "")).collect()
}

fn notes_at(url: &str) -> usize {
    Client::connect(url).query(json!({ "kinds": [1] })).len()
}

fn lines(events: &[Value]) -> String {
    events.iter().map(|event| format!("{event}\n")).collect()
}

fn start(machines: &mut Machines, processes: &[usize]) {
    processes.iter().for_each(|&index| machines.start_relay(index));
    machines.until_healthy();
}

/// No process runs or has a folder.
fn begin_anew(machines: &mut Machines, options: &str) -> [String; 3] {
    machines.relays = Default::default();
    for data in [0, 1, 2].map(|index| machines.relay_data(index)) {
        _ = fs::remove_file(data.with_extension("log")).and_then(|()| fs::remove_dir_all(data));
    }
    machines.options = options.split(' ').map(Into::into).collect();
    machines.urls()
}

#[test]
#[ignore = "needs Kafka: make test-cluster"]
fn an_operators_commands_lose_nothing() {
    let machines = &mut Machines::new();
    a_topic_with_one_replica_is_refused(machines);
    a_large_event_does_not_wreck_a_conversion(machines);
    a_converted_relay_serves_the_whole_under_its_name_with_its_listing_and_one_share(machines);
    rewritten_notes_do_not_fill_the_common_share(machines);
    a_backup_has_what_other_processes_acknowledged(machines);
    a_cluster_that_may_have_been_rolled_back_takes_a_new_name(machines);
    every_process_gives_the_date_of_the_backup_that_the_cluster_began_as(machines);
    a_process_that_begins_to_carry_a_community_has_its_earlier_listing(machines);
    a_relay_with_files_is_not_converted(machines);
    an_import_reaches_every_process(machines);
    catching_up_does_not_undo_a_deletion(machines);
    a_damaged_file_beside_the_store_is_named_and_not_believed(machines);
}

fn a_topic_with_one_replica_is_refused(machines: &mut Machines) {
    begin_anew(machines, "--kafka-topic=lonely");
    machines.make_topic(
        "--topic=lonely --config=flush.messages=1 --config=retention.ms=-1 --config=message.timestamp.type=LogAppendTime",
    );
    assert!(machines.refusal_to_join(0).ends_with("the topic must have 3 replicas"));
}

fn a_large_event_does_not_wreck_a_conversion(machines: &mut Machines) {
    let [url, ..] = begin_anew(machines, "--kafka-topic=narrow");
    let large = sign(&Keys::generate(), 1, now(), &[], &"x".repeat(1_100_000));
    import(&machines.relay_data(0), lines(&[large]).as_bytes()).unwrap();
    assert!(machines.refusal_to_join(0).contains("max.message.bytes"));
    assert_eq!(notes_at(&Relay::start(Config::new(machines.relay_data(0))).unwrap().url()), 1);
    machines.options = vec!["--kafka-topic=wide".into(), "--max-event-bytes=2000000".into()];
    start(machines, &[0]);
    assert_eq!(notes_at(&url), 1);
}

fn a_converted_relay_serves_the_whole_under_its_name_with_its_listing_and_one_share(
    machines: &mut Machines,
) {
    let owner = owner();
    let urls = begin_anew(
        machines,
        &format!("--kafka-topic=converted --carry={owner}=1GB --url={}", shares::URL),
    );
    let (data, chat) = (machines.relay_data(0), Draft::at(CHAT).times(300));
    let single = shares::carrying(&data, Limits::UNTHROTTLED);
    let mut client = shares::list(&single, shares::OWNER, 1, &[], shares::EPOCH);
    client.publish_all(&Vec::from_iter(chat.iter().map(feed_client::json)));
    let used =
        |url: &str| metric(url, &format!("share_used_bytes{{owner=\"{owner}\",part=\"chat\"}}"));
    let all_used = |url: &str| {
        used(url) + metric(url, &format!("share_used_bytes{{owner=\"{owner}\",part=\"reserve\"}}"))
    };
    let (name, used_before, all_used_before) =
        (store_at(&single.url()), used(&single.url()), all_used(&single.url()));
    assert_ne!(all_used_before, 0);
    drop((client, single));

    // The conversion hangs where it opens this file, and is killed there.
    let trap = data.join("unlogged.new");
    nix::unistd::mkfifo(&trap, nix::sys::stat::Mode::S_IRWXU).unwrap();
    machines.start_relay(0);
    machines.until("the conversion has begun", |_| data.join("unlogged").exists());
    machines.start_relay(1);
    machines.until("the other waits", |it| said(&it.relay_data(1)).contains("for another process"));
    assert_eq!(machines.health(1), None);
    machines.relays[0] = None;
    fs::remove_file(trap).unwrap();
    start(machines, &[0]);
    for url in &urls[..2] {
        assert_eq!((list(url, EVERYTHING).len(), store_at(url)), (chat.len(), name.clone()));
        assert_eq!(metric(url, &format!("listed_members{{owner=\"{owner}\"}}")), 1);
        assert_eq!(all_used(url), all_used_before);
    }

    let sent = [save(machines, 0, 10), save(machines, 1, 10)].concat();
    start(machines, &[2]);
    for url in &urls[1..] {
        list(url, EVERYTHING);
        assert_eq!(
            used(url) - used_before,
            sent.iter().map(|it| it.to_json().unwrap().len() as u64).sum::<u64>()
        );
    }
}

fn rewritten_notes_do_not_fill_the_common_share(machines: &mut Machines) {
    let (author, first) = (Keys::generate(), now());
    let versions = [0, 1].map(|later| sign(&author, 30_078, first + later, &[["d", "marks"]], ""));
    for version in &versions {
        publish(machines, std::slice::from_ref(version));
        for url in machines.urls() {
            list(&url, EVERYTHING);
            let used = metric(&url, "share_used_bytes{part=\"common\"}");
            assert_eq!(used, version.to_string().len() as u64);
        }
    }

    // The log keeps each, so they are not free without end.
    let (mut client, text) = (Client::connect(&machines.urls()[0]), "x".repeat(60_000));
    for later in 2..200 {
        _ = client.publish(&sign(&author, 30_078, first + later, &[["d", "marks"]], &text));
    }
    assert!(metric(&machines.urls()[0], "share_used_bytes{part=\"common\"}") > 1_000_000);
}

fn a_backup_has_what_other_processes_acknowledged(machines: &mut Machines) {
    let [url, ..] = begin_anew(machines, "--kafka-topic=backed-up");
    start(machines, &[0, 1]);
    let (name, [data, to]) = (store_at(&url), [1, 2].map(|index| machines.relay_data(index)));
    machines.relays[1].as_ref().unwrap().signal(Signal::STOP);
    save(machines, 0, 900);
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(backup(&data, &to).unwrap().stored, 900));
        wait_until("the backup has begun", || data.join("export.pipe").exists());
        machines.relays[1].as_ref().unwrap().signal(Signal::CONT);
    });
    // The log has lost nothing, so a process that starts on the backup changes nothing.
    start(machines, &[2]);
    assert_eq!(store_at(&machines.urls()[2]), name);
}

fn a_cluster_that_may_have_been_rolled_back_takes_a_new_name(machines: &mut Machines) {
    let name_alone = |machines: &mut Machines, index: usize| {
        machines.relays = Default::default();
        start(machines, &[index]);
        store_at(&machines.urls()[index])["id"].clone()
    };
    begin_anew(machines, "--kafka-topic=rolled-back");
    let first = name_alone(machines, 0);
    save(machines, 0, 10);
    assert_eq!(name_alone(machines, 0), first);
    backup(&machines.relay_data(0), &machines.relay_data(1)).unwrap();
    let second = name_alone(machines, 1);
    assert_ne!(second, first);
    assert_eq!(store_at(&machines.urls()[1])["restored"], true);
    assert_eq!(name_alone(machines, 1), second);
    fs::remove_file(machines.relay_data(1).join("manifest")).unwrap();
    let third = name_alone(machines, 1);
    assert_ne!(third, second);
    assert_eq!(list(&machines.urls()[1], EVERYTHING).len(), 10);

    // Nor can a process with an empty folder tell, even if its first start is cut short.
    machines.relays = Default::default();
    machines.start_relay(2);
    machines.until("it has read the log", |it| it.relay_data(2).join("cluster").exists());
    let fourth = name_alone(machines, 2);
    assert_ne!(fourth, third);
    fs::remove_dir_all(machines.relay_data(1)).unwrap();
    start(machines, &[1]);
    assert_eq!(store_at(&machines.urls()[1])["id"], fourth);
}

fn every_process_gives_the_date_of_the_backup_that_the_cluster_began_as(machines: &mut Machines) {
    let original = tempfile::tempdir().unwrap();
    import(original.path(), lines(&notes(3)).as_bytes()).unwrap();
    let restore = |machines: &mut Machines, from: &Path, topic: &str, serves_alone_first: bool| {
        let urls = begin_anew(machines, &format!("--kafka-topic={topic}"));
        let began = now();
        backup(from, &machines.relay_data(0)).unwrap();
        let dates = began..=now();
        if serves_alone_first {
            Relay::start(Config::new(machines.relay_data(0))).unwrap().stop();
        }
        start(machines, &[0]);
        start(machines, &[1]);
        let store = store_at(&urls[0]);
        let date = store["backed_up_at"].as_u64();
        assert!(store["restored"] == true && date.is_some_and(|it| dates.contains(&it)), "{store}");
        assert_eq!(store_at(&urls[1]), store);
        save(machines, 1, 1);
        machines.relays[1] = None;
        start(machines, &[1]);
        assert_eq!(store_at(&urls[1]), store);
    };
    restore(machines, original.path(), "restored-then-converted", true);
    restore(machines, original.path(), "begun-on-a-backup", false);
    let of_a_process = original.path().with_extension("backup");
    backup(&machines.relay_data(1), &of_a_process).unwrap();
    restore(machines, &of_a_process, "lost-whole", false);
    fs::remove_dir_all(of_a_process).unwrap();
}

fn owner() -> String {
    hex_simd::encode_to_string(Key::from(&keys(shares::OWNER)).0, hex_simd::AsciiCase::Lower)
}

fn a_process_that_begins_to_carry_a_community_has_its_earlier_listing(machines: &mut Machines) {
    let (urls, owner) = (begin_anew(machines, "--kafka-topic=carried-late"), owner());
    let single = shares::carrying(&machines.relay_data(0), Limits::UNTHROTTLED);
    drop((shares::list(&single, shares::OWNER, 1, &[], shares::EPOCH), single));
    let plain = machines.options.clone();
    let carrying =
        [&plain[..], &[format!("--carry={owner}=1GB"), format!("--url={}", shares::URL)]].concat();
    for (index, options) in [(0, &carrying), (1, &plain), (1, &carrying)] {
        (machines.relays[index], machines.options) = (None, options.clone());
        start(machines, &[index]);
        save(machines, index, 1);
        export(&machines.relay_data(index), vec![]).unwrap();
    }
    assert_eq!(metric(&urls[1], &format!("listed_members{{owner=\"{owner}\"}}")), 1);
}

fn a_relay_with_files_is_not_converted(machines: &mut Machines) {
    begin_anew(machines, "--kafka-topic=with-files");
    let files = machines.relay_data(0).join("files");
    let file = files.join("ab").join("ab".repeat(32));
    fs::create_dir_all(&file)
        .and_then(|()| fs::write(file.join("cd".repeat(32)), "bytes"))
        .unwrap();
    assert!(machines.refusal_to_join(0).contains("moot servers set"));
    fs::remove_dir_all(files).unwrap();
    start(machines, &[0]);
}

fn an_import_reaches_every_process(machines: &mut Machines) {
    let urls = begin_anew(machines, "--kafka-topic=imported");
    start(machines, &[0]);
    save(machines, 0, 10);
    assert_eq!(export(&machines.relay_data(0), vec![]).unwrap(), 10);
    let name = store_at(&urls[0]);
    machines.relays[0] = None;
    import(&machines.relay_data(0), lines(&notes(20)).as_bytes()).unwrap();
    // The rebuild hangs where it opens this file, and is killed by then.
    let trap = machines.relay_data(0).join("cluster.new");
    nix::unistd::mkfifo(&trap, nix::sys::stat::Mode::S_IRWXU).unwrap();
    machines.start_relay(0);
    machines.until("the store is discarded", |_| !trap.with_extension("").exists());
    machines.relays[0] = None;
    fs::remove_file(trap).unwrap();
    start(machines, &[0, 1]);
    assert_eq!(notes_at(&urls[1]), 20);

    // An earlier release kept no such file.
    machines.relays[0] = None;
    fs::remove_file(machines.relay_data(0).join("followed")).unwrap();
    for envelope in Draft::at(CHAT).times(2) {
        import(&machines.relay_data(0), envelope.to_json().unwrap().as_bytes()).unwrap();
    }
    start(machines, &[0]);
    assert_eq!(store_at(&urls[0]), name);
    assert_eq!(list(&urls[1], EVERYTHING).len(), 12);
}

fn catching_up_does_not_undo_a_deletion(machines: &mut Machines) {
    let urls = begin_anew(machines, "--kafka-topic=deleted --max-deleted-entries=100000");
    start(machines, &[0]);
    let (author, values) = (Keys::generate(), Vec::from_iter((0..2_000).map(|it| it.to_string())));
    let tags = Vec::from_iter(values.iter().map(|value| ["t", value]));
    let heavy = Vec::from_iter((0..20).map(|age| sign(&author, 1, now() - age, &tags, "")));
    let targets = Vec::from_iter(heavy.iter().map(|note| ["e", note["id"].as_str().unwrap()]));
    publish(machines, &[&heavy[..], &[sign(&author, 5, now(), &targets, "")]].concat());
    start(machines, &[1]);
    assert_eq!(notes_at(&urls[1]), 0);
}

fn a_damaged_file_beside_the_store_is_named_and_not_believed(machines: &mut Machines) {
    let ([url, ..], data) = (begin_anew(machines, "--kafka-topic=damaged"), machines.relay_data(0));
    let (aside, identity) = (data.join("unlogged/0000000000000000.jsonl"), data.join("cluster"));
    let spoiled = lines(&notes(1)).replace(r#""content":"""#, r#""content":"x""#);
    fs::create_dir_all(data.join("unlogged")).and_then(|()| fs::write(&aside, spoiled)).unwrap();
    assert!(machines.refusal_to_join(0).contains("0.jsonl is damaged"));
    fs::remove_file(aside).unwrap();
    start(machines, &[0]);
    assert_eq!(notes_at(&url), 0);

    machines.relays[0] = None;
    let mut bytes = fs::read(&identity).unwrap();
    // So it also reads as an earlier release's file.
    let end = bytes.len() - 1;
    bytes[end - 12..end].fill(0x81);
    fs::write(identity, bytes).unwrap();
    assert!(machines.refusal_to_join(0).contains("cluster is damaged"));
}

/// At the first process, which refuses events while the brokers elect a leader.
fn publish(machines: &mut Machines, events: &[Value]) {
    for event in events {
        machines.until("it is saved", |it| Client::connect(&it.urls()[0]).publish(event).is_ok());
    }
}

#[test]
#[ignore = "needs Kafka: make test-cluster"]
fn restored_torn_damaged_or_emptied_brokers_lose_nothing() {
    let machines = &mut Machines::new();
    let start_brokers =
        |machines: &mut Machines| (0..3).for_each(|index| machines.start_broker(index));
    // The first process, and the second with a log of its own.
    let start_both = |machines: &mut Machines| {
        for (index, topic) in [(1, "restored"), (0, "moot-relay")] {
            machines.options = vec![format!("--kafka-topic={topic}")];
            start(machines, &[index]);
        }
    };
    let urls = machines.urls();
    start_both(machines);
    (0..2).for_each(|index| _ = save(machines, index, 10));
    machines.leader();
    (machines.relays, machines.brokers) = Default::default();
    let earlier = [0, 1, 2].map(|index| machines.broker_data(index).with_extension("earlier"));
    (0..3).for_each(|index| copy(&machines.broker_data(index), &earlier[index]));

    // A torn write keeps no broker down.
    let segments = [0, 1, 2]
        .map(|index| machines.broker_data(index).join("log/moot-relay-0/00000000000000000000.log"));
    for segment in &segments {
        fs::File::options().append(true).open(segment).unwrap().write_all(&[0; 700]).unwrap();
    }
    start_brokers(machines);
    start_both(machines);

    // One log loses only what follows its last envelope. The other's process is restored from a newer backup.
    publish(machines, &notes(20));
    assert_eq!(notes_at(&urls[0]), 20);
    save(machines, 1, 10);
    let (names, backed_up) = (
        [0, 1].map(|index| store_at(&urls[index])),
        machines.relay_data(1).with_extension("backup"),
    );
    backup(&machines.relay_data(1), &backed_up).unwrap();
    (machines.relays, machines.brokers) = Default::default();
    (0..3).for_each(|index| copy(&earlier[index], &machines.broker_data(index)));
    copy(&backed_up, &machines.relay_data(1));
    start_brokers(machines);
    start_both(machines);
    start(machines, &[2]);
    assert!((0..2).all(|index| store_at(&urls[index])["id"] != names[index]["id"]));
    assert_eq!((notes_at(&urls[2]), list(&urls[1], EVERYTHING).len()), (20, 20));

    let leader = machines.leader();
    assert!(machines.refusal_to_start_twice(leader).contains("already running"));

    // A flipped bit in a batch's length is damage.
    (machines.relays, machines.brokers) = Default::default();
    let mut bytes = fs::read(&segments[leader]).unwrap();
    bytes[9] ^= 16;
    fs::write(&segments[leader], &bytes).unwrap();
    assert!(machines.refusal_to_start(leader).contains("is damaged"));
    bytes[9] ^= 16;
    fs::write(&segments[leader], bytes).unwrap();

    // The broker that Kafka would elect once all are back is emptied, and cuts no good copy.
    (0..3).filter(|&index| index != leader).for_each(|index| machines.start_broker(index));
    let mut favourite = None;
    machines.start_relay(0);
    machines.until("none leads", |machines| {
        let described = machines.describe();
        favourite =
            (0..3).find(|index| described.contains(&format!("LastKnownElr: {}", index + 1)));
        // If Kafka elects one of the two instead, the process comes to listen.
        favourite.is_some() || Socket::connect(&machines.urls()[0]).is_ok()
    });
    let emptied = favourite.unwrap_or(leader);
    (machines.relays, machines.brokers) = Default::default();
    machines.empty_broker(emptied);
    start_brokers(machines);
    machines.until("it is held back, or some broker leads", |machines| {
        let described = machines.describe();
        said(&machines.broker_data(emptied)).contains("No other broker leads")
            || described.contains("Leader:") && !described.contains("Leader: none")
    });
    machines.elect();
    machines.leader();
    begin_anew(machines, "--kafka-topic=moot-relay");
    start(machines, &[0]);
    assert_eq!(notes_at(&urls[0]), 20);
}

/// The brokers give out the ids of producers for the second time, which Kafka's client never gets over.
#[test]
#[ignore = "needs Kafka: make test-cluster"]
fn brokers_that_are_rolled_back_to_before_the_processes_began_cost_no_minute() {
    let machines = &mut Machines::new();
    start(machines, &[0]);
    machines.leader();
    (machines.relays, machines.brokers) = Default::default();
    let earlier = [0, 1, 2].map(|index| machines.broker_data(index).with_extension("earlier"));
    (0..3).for_each(|index| copy(&machines.broker_data(index), &earlier[index]));
    (0..3).for_each(|index| machines.start_broker(index));
    start(machines, &[0, 1, 2]);
    save(machines, 0, 100);
    machines.brokers = Default::default();
    (0..3).for_each(|index| copy(&earlier[index], &machines.broker_data(index)));
    (0..3).for_each(|index| machines.start_broker(index));
    let logs = |machines: &Machines| [0, 1, 2].map(|index| said(&machines.relay_data(index)));
    machines.until("all have ended", |it| logs(it).iter().all(|log| log.contains("start again")));
    machines.until_healthy();
    for line in logs(machines).concat().lines() {
        let is_for_good = line.contains("OutOfOrderSequenceNumber") || line.contains("Fatal");
        assert!(!(is_for_good && line.contains("waiting for the brokers")), "{line}");
    }
    assert_eq!(list(&machines.urls()[2], EVERYTHING).len(), 100);
}
