//! Who may fill the disk: one address on an open relay, and strangers on one that lists communities. And what retention keeps.

#[path = "../../../lab/tests/hostile/known_bug.rs"]
mod known_bug;

use std::path::Path;
use std::time::Duration;

use folkmoot_feeds::{Envelope, Key, Listing, Pass};
use folkmoot_relay::{Carried, Config, Limits, Relay};
use serde_json::json;
use tungstenite::client::IntoClientRequest;

use crate::client::{Client, dial, http, metric, now, sign, wait_until};
use crate::feed_client::{Draft, json, keys};

pub const URL: &str = "wss://relay.example";
const MEMBER: &str = "192.0.2.2";
const LARGE: usize = 45_000;
const SHARE_BYTES: u64 = 8_000_000;

pub const OWNER: u8 = 1;
const MODERATOR: u8 = 2;
pub const EPOCH: u8 = 10;
const NEXT_EPOCH: u8 = 11;
const INVITE: u8 = 20;

const ADDRESS_FULL: &str = "error: your address has stored as much as one may on this relay";
const SHARE_FULL: &str = "error: the community's share of this relay is full";
const COMMON_FULL: &str =
    "error: this relay has no more room for communities that its operator has not listed";

fn key(number: u8) -> Key {
    Key::from(&keys(number))
}

fn open(data: &Path, limits: Limits) -> Config {
    let (client_address_header, urls) = (Some("X-Client".into()), vec![URL.into()]);
    Config { limits, client_address_header, urls, ..Config::new(data) }
}

pub fn carrying(data: &Path, limits: Limits) -> Relay {
    let carried = vec![Carried { owner: key(OWNER), staff: vec![], share_bytes: SHARE_BYTES }];
    Relay::start(Config { carried, ..open(data, Limits { common_share_bytes: 500_000, ..limits }) })
        .unwrap()
}

fn connect(relay: &Relay, from: &str) -> Client {
    let mut request = relay.url().into_client_request().unwrap();
    request.headers_mut().insert("X-Client", from.parse().unwrap());
    Client(tungstenite::client(request, dial(&relay.url())).unwrap().0)
}

fn publish(client: &mut Client, draft: &Draft) -> Result<String, String> {
    client.publish(&json(&draft.sign()))
}

/// Publishes large envelopes and then small ones, until neither is taken. Gives the bytes that were, and the last refusal.
fn fill(client: &mut Client, draft: Draft) -> (u64, String) {
    let (mut taken, mut refusal) = (0, String::new());
    // With fewer random bytes two would be the same, and a copy is acknowledged without being stored.
    for bytes in [LARGE, 2_000, 9] {
        let mut is_full = false;
        while !is_full {
            let events = Draft { bytes, ..draft.clone() }.times(8);
            events.iter().for_each(|event| client.send(json!(["EVENT", json(event)])));
            for reply in events.iter().map(|_| client.receive()) {
                match reply[2] == true {
                    true => taken += events[0].to_json().unwrap().len() as u64,
                    false => (is_full, refusal) = (true, reply[3].as_str().unwrap().into()),
                }
            }
        }
    }
    (taken, refusal)
}

/// The same from one address after another, until a new one gets nothing in.
fn fill_from_many(relay: &Relay, draft: Draft) -> String {
    let mut results = (0..=255)
        .map(|host| fill(&mut connect(relay, &format!("198.51.100.{host}")), draft.clone()));
    results.find(|(taken, _)| *taken == 0).unwrap().1
}

fn pass(signer: u8, relay: &str, listing: Option<Listing>) -> serde_json::Value {
    let content = Pass { relay: relay.into(), listing }.to_content();
    let blank = Draft { ephemeral: true, addresses: vec![], ..Draft::at(0) }.sign();
    json(&Envelope { content, ..blank }.signed(&keys(signer)))
}

pub fn listing(signer: u8, version: u64, juniors: &[u8], epoch: u8) -> serde_json::Value {
    let juniors = juniors.iter().map(|&junior| (key(junior), 10)).collect();
    let (write_key, invites) = (Some(key(epoch)), vec![key(INVITE)]);
    let listing = Listing { version: (version, 0), rank: 0, juniors, write_key, invites };
    pass(signer, URL, Some(listing))
}

pub fn list(relay: &Relay, signer: u8, version: u64, juniors: &[u8], epoch: u8) -> Client {
    let mut client = connect(relay, MEMBER);
    client.publish(&listing(signer, version, juniors, epoch)).unwrap();
    client
}

fn by(author: u8) -> Draft {
    Draft { author, ..Draft::at(1) }
}

fn health(relay: &Relay) -> String {
    let page = http(&relay.url(), "GET /health HTTP/1.1\r\n\r\n");
    format!("{} {}", &page[9..12], page.lines().last().unwrap())
}

#[test]
fn one_address_leaves_a_quarter_of_the_quota_even_after_a_restart_and_many_raise_the_alarm() {
    let data = tempfile::tempdir().unwrap();
    let config =
        open(data.path(), Limits { max_storage_bytes: Some(4_000_000), ..Limits::DEFAULT });
    let relay = Relay::start(config.clone()).unwrap();
    let (taken, refusal) = fill(&mut connect(&relay, "2001:db8:1:1::1"), Draft::at(1));
    assert!((2_900_000..=3_000_000).contains(&taken), "{taken}");
    assert_eq!(refusal, ADDRESS_FULL);

    relay.stop();
    let relay = Relay::start(config).unwrap();
    let large = Draft { bytes: LARGE, ..Draft::at(1) };
    assert_eq!(publish(&mut connect(&relay, "2001:db8:1:2::1"), &large), Err(ADDRESS_FULL.into()));
    publish(&mut connect(&relay, MEMBER), &large).unwrap();
    assert_eq!((health(&relay), metric(&relay.url(), "refusing_events")), ("200 ok".into(), 0));

    fill_from_many(&relay, Draft::at(1));
    assert_eq!(health(&relay), "503 error: the relay's storage quota is full");
    assert_eq!(metric(&relay.url(), "refusing_events"), 1);
    let is_taken = publish(&mut connect(&relay, MEMBER), &large).is_ok();
    known_bug::known_bug("many-addresses-exhaust-a-relay", is_taken);
}

#[test]
fn copies_of_what_is_stored_cost_nothing() {
    let data = tempfile::tempdir().unwrap();
    let relay = carrying(data.path(), Limits::DEFAULT);
    let mut client = list(&relay, OWNER, 1, &[], EPOCH);
    let ban = json(&Draft { bytes: LARGE, ..by(OWNER) }.sign());
    client.publish_all(&vec![ban.clone(); 100]);
    let owner = hex_simd::encode_to_string(key(OWNER).0, hex_simd::AsciiCase::Lower);
    let used = |part| {
        metric(&relay.url(), &format!("share_used_bytes{{owner=\"{owner}\",part=\"{part}\"}}"))
    };
    for _ in 0..5 {
        assert_eq!(used("reserve") + used("chat"), ban.to_string().len() as u64);
        client.publish(&ban).unwrap();
    }
}

#[test]
fn strangers_and_holders_of_an_invite_take_nothing_from_members_even_after_a_restart() {
    let data = tempfile::tempdir().unwrap();
    let relay = carrying(data.path(), Limits::DEFAULT);
    list(&relay, OWNER, 1, &[MODERATOR], EPOCH);
    assert_eq!(fill_from_many(&relay, Draft::at(1).under(99)), COMMON_FULL);
    // These have no write proof, so one may fit where those did not.
    let (taken, refusal) = fill(&mut connect(&relay, MEMBER), by(99));
    assert!(taken < 1_000 && refusal == COMMON_FULL, "{taken} {refusal}");
    fill_from_many(&relay, Draft::at(1).under(INVITE));
    // A stranger's listing is not believed.
    assert_eq!(publish(&mut list(&relay, 99, 2, &[], 99), &by(99)), Err(COMMON_FULL.into()));
    assert!(metric(&relay.url(), "stored_bytes") <= 500_000 + SHARE_BYTES / 32);

    relay.stop();
    let relay = carrying(data.path(), Limits::DEFAULT);
    let mut member = connect(&relay, MEMBER);
    publish(&mut member, &Draft::at(1).under(EPOCH)).unwrap();
    publish(&mut member, &by(MODERATOR)).unwrap();
    // Private chat, attestations and refills are under no key that the relay knows.
    assert_eq!(publish(&mut member, &Draft::at(1).under(50)), Err(COMMON_FULL.into()));
    assert!(
        member
            .publish(&pass(EPOCH, "wss://liar.example", None))
            .unwrap_err()
            .starts_with("invalid:")
    );
    assert_eq!(publish(&mut member, &Draft::at(1).under(50)), Err(COMMON_FULL.into()));
    member.publish(&pass(EPOCH, "wss://Relay.example/", None)).unwrap();
    publish(&mut member, &Draft::at(1).under(50)).unwrap();
    assert_eq!(health(&relay), "200 ok");
}

#[test]
fn a_raid_cannot_get_its_ban_refused_and_the_rotation_gives_the_others_room_and_it_none() {
    let data = tempfile::tempdir().unwrap();
    let relay = carrying(data.path(), Limits::DEFAULT);
    list(&relay, OWNER, 1, &[MODERATOR], EPOCH);
    fill_from_many(&relay, Draft::at(1));
    assert_eq!(
        fill(&mut connect(&relay, "203.0.113.1"), Draft::at(1).under(EPOCH)).1,
        ADDRESS_FULL
    );
    publish(&mut connect(&relay, MEMBER), &Draft::at(1).under(EPOCH)).unwrap();
    fill_from_many(&relay, Draft::at(1).under(EPOCH));
    let large = |draft| Draft { bytes: LARGE, ..draft };
    assert_eq!(
        publish(&mut connect(&relay, MEMBER), &large(Draft::at(1).under(EPOCH))),
        Err(SHARE_FULL.into())
    );
    assert_eq!(health(&relay), "503 error: a community's share is full");

    let mut moderator = list(&relay, MODERATOR, 2, &[], NEXT_EPOCH);
    (0..10).for_each(|_| _ = publish(&mut moderator, &large(by(MODERATOR))).unwrap());
    publish(&mut connect(&relay, MEMBER), &large(Draft::at(1).under(NEXT_EPOCH))).unwrap();
    let mut banned = connect(&relay, "203.0.113.2");
    banned.publish(&pass(EPOCH, URL, None)).unwrap();
    wait_until("the old key has lapsed", || {
        publish(&mut banned, &large(Draft::at(1).under(EPOCH))) == Err(COMMON_FULL.into())
    });
}

#[test]
fn a_moderator_who_spends_all_she_can_leaves_room_for_her_own_ban() {
    let data = tempfile::tempdir().unwrap();
    let relay = carrying(data.path(), Limits::DEFAULT);
    list(&relay, OWNER, 1, &[MODERATOR, 3], EPOCH);
    fill_from_many(&relay, Draft::at(1));
    let mut rogue = list(&relay, MODERATOR, 1, &[], EPOCH);
    assert_eq!(fill(&mut rogue, by(MODERATOR)).1, SHARE_FULL);
    publish(&mut connect(&relay, MEMBER), &Draft { bytes: LARGE, ..by(3) }).unwrap();
    publish(&mut connect(&relay, MEMBER), &Draft::at(1).under(EPOCH)).unwrap();
    publish(&mut list(&relay, OWNER, 2, &[3], EPOCH), &by(OWNER)).unwrap();
    assert_eq!(publish(&mut rogue, &by(MODERATOR)), Err(COMMON_FULL.into()));
}

#[test]
fn retention_keeps_the_log_and_gives_a_share_back_what_has_expired() {
    let data = tempfile::tempdir().unwrap();
    let kept_for =
        |seconds| Limits { retention: Some(Duration::from_secs(seconds)), ..Limits::DEFAULT };
    let relay = carrying(data.path(), kept_for(86_400));
    let mut owner = list(&relay, OWNER, 1, &[], EPOCH);
    let old = |draft| Draft { created_at: now() - 43_200, ..draft };
    let mut log = Vec::from_iter(old(by(OWNER)).times(3).iter().map(json));
    log.push(sign(
        &nostr::Keys::generate(),
        30_078,
        now() - 43_200,
        &[["d", "communities"]],
        "a list",
    ));
    owner.publish_all(&log);
    assert_eq!(fill(&mut owner, old(Draft::at(1).under(EPOCH))).1, SHARE_FULL);

    relay.stop();
    let relay = carrying(data.path(), kept_for(3_600));
    let log_bytes: u64 = log.iter().map(|event| event.to_string().len() as u64).sum();
    wait_until("only the log is left", || metric(&relay.url(), "stored_bytes") == log_bytes);
    let mut member = connect(&relay, MEMBER);
    assert_eq!(
        member.query(json!({ "ids": Vec::from_iter(log.iter().map(|event| &event["id"])) })).len(),
        4
    );
    assert!(
        publish(&mut member, &old(Draft::at(1).under(EPOCH))).unwrap_err().contains("older than")
    );
    publish(&mut member, &old(by(OWNER))).unwrap();
    assert!(fill(&mut member, Draft::at(1).under(EPOCH)).0 > SHARE_BYTES / 2);
}

#[test]
fn a_sweep_gets_past_more_of_the_log_in_one_second_than_it_looks_at_in_one_go() {
    let data = tempfile::tempdir().unwrap();
    let log = Draft { created_at: 1_000, ..by(OWNER) }.times(5_000);
    let chat = Draft { created_at: 1_001, ..Draft::at(1).under(EPOCH) }.sign();
    let lines = Vec::from_iter(log.iter().chain([&chat]).map(|each| each.to_json().unwrap()));
    folkmoot_relay::import(data.path(), lines.join("\n").as_bytes()).unwrap();
    let limits = Limits { retention: Some(Duration::from_secs(3_600)), ..Limits::DEFAULT };
    let relay = Relay::start(open(data.path(), limits)).unwrap();
    wait_until("the chat has expired", || metric(&relay.url(), "expired_events_total") == 1);
    assert_eq!(metric(&relay.url(), "stored_bytes"), 5_000 * lines[0].len() as u64);
}

#[test]
fn a_kill_does_not_forget_the_new_write_key() {
    let [data, as_a_kill_leaves_it] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let relay = carrying(data.path(), Limits::DEFAULT);
    list(&relay, OWNER, 1, &[], EPOCH);
    list(&relay, OWNER, 2, &[], NEXT_EPOCH);
    crate::positions::copy(data.path(), as_a_kill_leaves_it.path());
    let relay = carrying(as_a_kill_leaves_it.path(), Limits::DEFAULT);
    publish(&mut connect(&relay, MEMBER), &Draft::at(1).under(NEXT_EPOCH)).unwrap();
    assert_eq!(metric(&relay.url(), "share_used_bytes{part=\"common\"}"), 0);
}

#[test]
fn a_member_who_lacks_the_key_can_ask_for_it_though_strangers_have_filled_the_common_share() {
    let data = tempfile::tempdir().unwrap();
    let relay = carrying(data.path(), Limits::DEFAULT);
    list(&relay, OWNER, 1, &[], EPOCH);
    list(&relay, OWNER, 2, &[], NEXT_EPOCH);
    assert_eq!(fill_from_many(&relay, Draft::at(1).under(99)), COMMON_FULL);
    // This ends the time for which the old key spends the community's share.
    relay.stop();
    let relay = carrying(data.path(), Limits::DEFAULT);
    publish(&mut connect(&relay, MEMBER), &Draft { bytes: 2_000, ..by(9).under(EPOCH) }).unwrap();

    // The banned hold that key too.
    assert_eq!(fill_from_many(&relay, Draft::at(1).under(EPOCH)), COMMON_FULL);
    let stored = metric(&relay.url(), "stored_bytes");
    assert!(stored <= 500_000, "{stored}");
    assert_eq!(metric(&relay.url(), "share_used_bytes{part=\"common\"}"), stored);

    let request = Draft { bytes: 2_000, ..by(8).under(EPOCH) };
    let is_taken = publish(&mut connect(&relay, MEMBER), &request).is_ok();
    known_bug::known_bug("full-common-share-refuses-a-key-request", is_taken);
}

#[test]
fn a_flipped_bit_in_the_quotas_does_not_keep_members_from_their_share() {
    let data = tempfile::tempdir().unwrap();
    let relay = carrying(data.path(), Limits::DEFAULT);
    publish(&mut list(&relay, OWNER, 100, &[], EPOCH), &by(9).under(EPOCH)).unwrap();
    relay.stop();
    // Its date is the first thing in the owner's listing.
    let path = data.path().join("quotas");
    let (mut bytes, dated) = (std::fs::read(&path).unwrap(), [&key(OWNER).0[..], &[100]].concat());
    let date = bytes.windows(33).rposition(|bytes| bytes == dated).unwrap() + 32;
    bytes[date] ^= 16;
    std::fs::write(path, bytes).unwrap();
    let relay = carrying(data.path(), Limits::DEFAULT);
    list(&relay, OWNER, 101, &[], NEXT_EPOCH);
    publish(&mut connect(&relay, MEMBER), &by(9).under(NEXT_EPOCH)).unwrap();
    assert_eq!(metric(&relay.url(), "share_used_bytes{part=\"common\"}"), 0);
}

/// Shows the listing of `staff`, with appointments by `signer` that name her alone. Says whether she then spends the share.
fn show_appointments(relay: &Relay, staff: u8, signer: u8, version: u64) -> bool {
    let (juniors, version) = (vec![(key(staff), 10)], (version, 0));
    let listing = Listing { version, rank: 0, juniors, write_key: None, invites: vec![] };
    let signed = Envelope { content: Pass::appointments(&listing), ..Draft::at(1).sign() };
    let signature = signed.clone().signed(&keys(signer)).signature;
    let appointments = Envelope { signature, ..signed.signed(&keys(OWNER)) }.to_json().unwrap();
    let pass = Pass { relay: URL.into(), listing: Some(Listing { juniors: vec![], ..listing }) };
    let blank = Draft { ephemeral: true, addresses: vec![], ..Draft::at(0) }.sign();
    let pass = Envelope { content: pass.to_content_with(&appointments), ..blank };
    connect(relay, MEMBER).publish(&json(&pass.signed(&keys(staff)))).unwrap();
    spends_the_share(relay, staff)
}

fn spends_the_share(relay: &Relay, author: u8) -> bool {
    let common = || metric(&relay.url(), "share_used_bytes{part=\"common\"}");
    let before = common();
    publish(&mut connect(relay, MEMBER), &by(author)).unwrap();
    common() == before
}

#[test]
fn appointments_count_on_a_relay_that_has_only_an_older_listing_of_the_owners() {
    let (data, removed) = (tempfile::tempdir().unwrap(), 3);
    let relay = carrying(data.path(), Limits::DEFAULT);
    list(&relay, OWNER, 2, &[removed], EPOCH);
    assert!(!show_appointments(&relay, MODERATOR, OWNER, 2));
    assert!(show_appointments(&relay, MODERATOR, OWNER, 3));
    assert!(!show_appointments(&relay, removed, OWNER, 2));
}

#[test]
fn the_owners_newest_appointments_count_until_she_lists_the_staff_herself() {
    let (data, banned) = (tempfile::tempdir().unwrap(), 3);
    let relay = carrying(data.path(), Limits::DEFAULT);
    assert!(!show_appointments(&relay, 99, 99, 9), "they were forged");
    let is_kept_out = !show_appointments(&relay, banned, OWNER, 1);
    known_bug::known_bug("old-appointments-spend-a-share", is_kept_out);
    assert!(show_appointments(&relay, MODERATOR, OWNER, 2));
    assert!(!show_appointments(&relay, banned, OWNER, 1));

    relay.stop();
    let relay = carrying(data.path(), Limits::DEFAULT);
    assert!(spends_the_share(&relay, MODERATOR));
    list(&relay, OWNER, 3, &[], EPOCH);
    assert!(!show_appointments(&relay, MODERATOR, OWNER, 2));
    assert!(!show_appointments(&relay, MODERATOR, OWNER, 3));
}

#[test]
fn a_share_does_not_stay_full_after_expiry_is_switched_on() {
    const DAY_S: u64 = 24 * 60 * 60;
    let data = tempfile::tempdir().unwrap();
    let relay = carrying(data.path(), Limits::DEFAULT);
    let chat = |age_s| Draft { created_at: now() - age_s, ..by(OWNER).under(EPOCH) };
    assert_eq!(fill(&mut list(&relay, OWNER, 1, &[], EPOCH), chat(10 * DAY_S)).1, SHARE_FULL);
    relay.stop();
    let retention = Some(Duration::from_secs(7 * DAY_S));
    let relay = carrying(data.path(), Limits { retention, ..Limits::DEFAULT });
    publish(&mut connect(&relay, MEMBER), &Draft { bytes: LARGE, ..chat(0) }).unwrap();
}

#[test]
fn rewritten_notes_do_not_fill_the_common_share() {
    let (data, author, first) = (tempfile::tempdir().unwrap(), nostr::Keys::generate(), now());
    let relay = carrying(data.path(), Limits::DEFAULT);
    let mut client = connect(&relay, MEMBER);
    for version in 0..10 {
        let note = sign(
            &author,
            30_078,
            first + version,
            &[["d", "marks"]],
            &"x".repeat(version as usize),
        );
        client.publish(&note).unwrap();
        assert_eq!(
            metric(&relay.url(), "share_used_bytes{part=\"common\"}"),
            note.to_string().len() as u64
        );
    }
}
