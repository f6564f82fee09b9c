//! Every relay says whatever it likes to two real clients, a steward and a member. They must neither panic nor spin,
//! and must work again once the relays do. `FUZZ_SEEDS=1000` runs more than the usual few.

mod extremes;
mod insider;

use std::time::Duration;

use folkmoot_client::{Command, Frame, StaffCommand};
use folkmoot_feeds::{Cursor, DateCursor, Incarnation, Position, Reply, ShortId, decode, encode};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::{Envelope, KIND, Received};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;

use crate::moot::*;

const NOW_S: u64 = 1_800_000_000;

fn number(rng: &mut impl Rng) -> u64 {
    let edges = [0, 1, 2, 500, NOW_S, NOW_S * 1000, 1 << 32, 1 << 63, u64::MAX / 1000, u64::MAX];
    edges.choose(rng).unwrap().wrapping_add_signed(rng.random_range(-1..=1))
}

fn reason(rng: &mut impl Rng) -> &'static str {
    ["", "error: x", "rate-limited: x", "duplicate: x", "blocked: \\u0000é"].choose(rng).unwrap()
}

fn mutate(said: Said, rng: &mut impl Rng) -> Vec<Said> {
    let instead = match &said {
        Said::Text(frame) => mutate_text(frame.clone(), rng).map(Said::Text),
        Said::Record(reply) => mutate_record(reply.clone(), rng).map(Said::Record),
    };
    let Some(instead) = instead else { return Vec::new() };
    match rng.random_range(0..3) {
        0 => vec![instead],
        1 => vec![instead, said],
        _ => vec![said, instead.clone(), instead],
    }
}

/// Changes a byte or two of a record.
fn damaged(reply: &Reply, rng: &mut impl Rng) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(reply, &mut bytes);
    let start = rng.random_range(0..bytes.len());
    let end = bytes.len().min(start + rng.random_range(0..3));
    bytes.splice(start..end, [[0, 1, 0x7f, 0x80, 0xff].choose(rng).copied().unwrap()]);
    bytes
}

fn any_record(name: u32, rng: &mut impl Rng) -> Reply {
    let offset = if rng.random() { number(rng) } else { rng.random_range(0..200) };
    match rng.random_range(0..7) {
        0 => {
            let count = *[0, 1, 2, 100, 6_000].choose(rng).unwrap();
            Reply::Ids { number: name, ids: (0..count).map(|_| ShortId(rng.random())).collect() }
        }
        1 => {
            let position = Position { incarnation: Incarnation(rng.random()), offset };
            Reply::Opened { feed: name, position }
        }
        2 => Reply::Reached { feed: name, offset },
        3 => Reply::Skipped { feed: name, offset },
        4 => {
            let date = Cursor::Date(DateCursor { created_at: offset, id: ShortId(rng.random()) });
            let rest = *[None, Some(Cursor::Offset(offset)), Some(date)].choose(rng).unwrap();
            Reply::End { request: name, rest }
        }
        5 => Reply::Synced { request: name, offset },
        _ => Reply::Refused { number: name, reason: reason(rng).into() },
    }
}

fn mutate_record(reply: Reply, rng: &mut impl Rng) -> Option<Reply> {
    let name = match rng.random_range(0..4) {
        0 => number(rng) as u32,
        1 => rng.random_range(0..40),
        _ => Said::Record(reply.clone()).number().unwrap(),
    };
    match (rng.random_range(0..10), reply) {
        (0, _) => None,
        (1, reply) => decode(&damaged(&reply, rng)).next()?.ok(),
        (2, Reply::Event { envelope, .. }) => Some(Reply::Event { number: name, envelope }),
        // What it carried or the start of that, with any date.
        (3..6, Reply::Event { mut envelope, .. }) => {
            if rng.random() {
                envelope.content.truncate(rng.random_range(0..=envelope.content.len()));
            }
            envelope.created_at = number(rng);
            Some(Reply::Event { number: name, envelope })
        }
        _ => Some(any_record(name, rng)),
    }
}

fn mutate_text(frame: String, rng: &mut impl Rng) -> Option<String> {
    let own = frame.split('"').nth(3).unwrap().to_owned();
    let name = match rng.random_range(0..4) {
        0 => number(rng).to_string(),
        1 => rng.random_range(0..400).to_string(),
        _ => own.clone(),
    };
    let reason = reason(rng);
    Some(match rng.random_range(0..10) {
        0 => return None,
        1 => frame.replacen(&own, &name, 1),
        2 => format!(r#"["EOSE","{name}"]"#),
        3 => format!(r#"["CLOSED","{name}","{reason}"]"#),
        4 => format!(r#"["OK","{name}",{},"{reason}"]"#, rng.random::<bool>()),
        5 => {
            let length = *[0, 5, 12, 24, 1_200, 72_000].choose(rng).unwrap();
            format!(r#"["NOTICE","{}",{}]"#, "x".repeat(length), number(rng))
        }
        6 => format!(r#"["EVENT","{name}",{{"created_at":{}}}]"#, number(rng)),
        7 => {
            let mut bytes = frame.clone().into_bytes();
            let start = rng.random_range(0..bytes.len());
            let end = bytes.len().min(start + rng.random_range(0..3));
            bytes.splice(
                start..end,
                ["", "\"", "é", "9", "]", "-", "\\"].choose(rng).unwrap().bytes(),
            );
            String::from_utf8_lossy(&bytes).into_owned()
        }
        // A sound envelope of the relay's own, with any date, around what it carried or the start of that.
        _ => {
            let json = frame.find('{').map_or("", |start| &frame[start..frame.len() - 1]);
            let Ok(event) = Received::parse(json) else { return Some(frame) };
            let kept = if rng.random() {
                event.content.len()
            } else {
                rng.random_range(0..=event.content.len())
            };
            let key = SecretKey::from_seed(&Secret([99; 32]));
            let envelope =
                Envelope::new(&key, KIND, number(rng), &event.addresses, &event.content[..kept]);
            format!(r#"["EVENT","{name}",{}]"#, envelope.json())
        }
    })
}

fn run(seed: u64) {
    let mut moot = Moot::on(3, seed.is_multiple_of(2));
    let [mut deeds, mut frames, mut infos] =
        [0, 1, 2].map(|n| ChaCha20Rng::seed_from_u64(seed * 3 + n));
    let mut noise = ChaCha20Rng::seed_from_u64(!seed);
    let (rate, channel) = (deeds.random_range(0.02..0.6), moot.general());
    moot.tamper = Box::new(move |Passing { member, frame, .. }| {
        let lies = [OWNER, YUL].contains(&member) && frames.random_bool(rate);
        if lies { mutate(frame, &mut frames) } else { vec![frame] }
    });
    moot.boast = Box::new(move |_, info| {
        if infos.random_bool(rate) {
            let limit = number(&mut infos) as usize;
            info.features.max_limit = Some(limit).filter(|_| infos.random_bool(0.8));
        }
        // A relay may deny having feeds, and then admit it on the next connection.
        info.features.feeds &= !infos.random_bool(rate / 4.0);
        if infos.random_bool(rate) {
            info.unix_ms = Some(number(&mut infos)).filter(|_| infos.random_bool(0.8));
        }
    });
    moot.members.iter_mut().for_each(|member| member.lag = Duration::from_millis(20));
    for _ in 0..60 {
        let victim = *[OWNER, YUL].choose(&mut deeds).unwrap();
        let (until, count) =
            (Some(number(&mut deeds)).filter(|_| deeds.random()), deeds.random_range(0..5));
        let (member, command) = match deeds.random_range(0..10) {
            0 => (victim, Command::History { channel, until, count }),
            1 => (victim, Command::Follow { channel, since_ms: until }),
            2 => (
                victim,
                Command::WatchUnread([(channel, until.unwrap_or(0))].into_iter().collect()),
            ),
            3 => (OWNER, Command::Refill(vec!["ws://1".into()])),
            4 => (OWNER, Command::Staff(StaffCommand::Rotate(Scope::Community))),
            5 | 6 => {
                moot.wake(victim);
                (victim, Command::Typing)
            }
            7 => (victim, Command::Send { channel, body: Body::text("out") }),
            _ => (XAN, Command::Send { channel, body: Body::text("in") }),
        };
        moot.command(member, command);
        if noise.random_bool(rate / 4.0) {
            let bytes = damaged(&any_record(noise.random_range(0..40), &mut noise), &mut noise);
            moot.inject_frame(noise.random_range(0..3), victim, Frame::Binary(bytes));
        }
        (0..deeds.random_range(1..50)).for_each(|_| moot.tick());
    }

    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.boast = Box::new(|_, _| {});
    (OWNER..=YUL).for_each(|member| moot.wake(member));
    moot.wait(120);
    moot.command(OWNER, Command::Send { channel, body: Body::text("from the owner") });
    moot.command(YUL, Command::Send { channel, body: Body::text("from Yul") });
    moot.wait(10);
    assert!(moot.shown(YUL).contains(&"from the owner"), "seed {seed}");
    assert!(moot.shown(OWNER).contains(&"from Yul"), "seed {seed}");
}

#[test]
fn arbitrary_frames_and_claims_neither_crash_a_client_nor_wedge_it() {
    let seeds = std::env::var("FUZZ_SEEDS").map_or(24, |seeds| seeds.parse().unwrap());
    let fails = |&seed: &u64| std::panic::catch_unwind(|| run(seed)).is_err();
    assert_eq!((0..seeds).into_par_iter().filter(fails).collect::<Vec<_>>(), [0; 0]);
}
