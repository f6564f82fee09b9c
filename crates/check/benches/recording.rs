//! What recording costs with Tidewater's messages: `cargo bench -p folkmoot-check`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use folkmoot_check::{Account, Planned, Reach, Record, Recorder, SECOND, Script, Stage};
use folkmoot_client::{Accepted, Command};
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::ids::{ChannelId, CommunityId, EventId, PublicKey};
use folkmoot_protocol::invite::Address;
use folkmoot_protocol::message::{Body, Content, KeyRef, Message, Sealing};
use folkmoot_protocol::wire::ControlKey;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SENDERS: u32 = 1000;
const CHANNELS: u32 = 1200;
const SECONDS: i64 = 400;
const PER_SECOND: i64 = 3000;

/// Roughly with weight 1/rank.
fn popular(count: u32, rng: &mut ChaCha8Rng) -> u32 {
    f64::from(count).powf(rng.random()) as u32 - 1
}

fn script(rng: &mut ChaCha8Rng) -> Script {
    let account = |_| Account {
        key: PublicKey(crypto::random(rng)),
        name: String::new(),
        class: 0,
        independent: true,
        passive: false,
        insider: false,
        removable: false,
    };
    let accounts: Vec<Account> = (0..SENDERS).map(account).collect();
    let message = |number| Planned {
        at: number * SECOND / PER_SECOND,
        sender: rng.random_range(0..SENDERS),
        channel: popular(CHANNELS, rng),
        bytes: rng.random_range(8..160),
        side: 0,
        timed: true,
        on_return: false,
    };
    Script {
        seed: 0,
        messages: (0..SECONDS * PER_SECOND).map(message).collect(),
        address: Address {
            community: CommunityId([0; 32]),
            control: ControlKey(crypto::Secret([0; 32])),
            owner: accounts[0].key,
            staff: Vec::new(),
            epoch: None,
            relays: Vec::new(),
        },
        start_unix_ms: 0,
        duration: SECONDS * SECOND,
        end: (SECONDS + 50) * SECOND,
        accounts,
        channels: (0..CHANNELS).map(|_| ChannelId::random(false, rng)).collect(),
        classes: Vec::new(),
        latency_windows: Vec::new(),
        overload: None,
        heals: Vec::new(),
        send_quorum: None,
        unreliable_relays: Vec::new(),
        lying_vouchers: Vec::new(),
    }
}

fn message(stage: &Stage, number: u32, planned: &Planned) -> Message {
    let content = Content {
        author: stage.script().accounts[planned.sender as usize].key,
        name: String::new(),
        channel: stage.script().channels[planned.channel as usize],
        written_ms: 0,
        nonce: [0; 8],
        body: Body::text(stage.text(number)),
        extras: <_>::default(),
    };
    let key = KeyRef { community: [0; 12], channel: None };
    Sealing { content, sent_ms: 0, head: EventId([0; 32]) }.into_message(key)
}

/// One process, in which each reader follows ten channels.
fn measure(stage: &Arc<Stage>, readers: u32, rng: &mut ChaCha8Rng) {
    let mut followers = vec![std::collections::BTreeSet::new(); CHANNELS as usize];
    let reader = |account| {
        let mut recorder = Recorder::new(stage.clone(), account, &SecretKey::random(rng));
        recorder.reach(0, Reach::Connected { side: 0 });
        for _ in 0..10 {
            let number = popular(CHANNELS, rng) as usize;
            let follow =
                Command::Follow { channel: stage.script().channels[number], since_ms: None };
            recorder.asked(0, &follow, &Ok(Accepted::Done));
            followers[number].insert(account as usize);
        }
        recorder
    };
    let mut recorders: Vec<Recorder> = (0..readers).map(reader).collect();

    let (mut recording, mut deliveries) = (Duration::ZERO, 0);
    for (number, planned) in (0..).zip(&stage.script().messages) {
        let (message, followers) =
            (message(stage, number, planned), &followers[planned.channel as usize]);
        let shown = planned.at + (5000.0 * 50f64.powf(rng.random())) as i64;
        if !followers.is_empty() {
            let began = Instant::now();
            followers.iter().for_each(|&reader| recorders[reader].shown(shown, &message));
            recording += began.elapsed();
            deliveries += followers.len() as u32;
        }
    }
    let began = Instant::now();
    let record = Record::reduce(stage, recorders);
    println!(
        "{readers} readers, {deliveries} deliveries: {:?} each to record, {:?} each to reduce, {} KB of record",
        recording / deliveries,
        began.elapsed() / deliveries,
        record.to_bytes().len() / 1000
    );
}

fn main() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let stage = Arc::new(Stage::new(script(rng)));
    for readers in [1, 100] {
        measure(&stage, readers, rng);
    }
}
