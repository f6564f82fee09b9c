//! The fold's speed and memory on one core: `cargo bench -p folkmoot-protocol --bench fold [-- PART]`.
//!
//! The parts are `tidewater`, `racing`, `singles`, `million` and `hostile`.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/fold/cast.rs"]
mod cast;
mod community;
mod hostile;

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::pack::{pack, unpack};

use crate::cast::{ALL, Event, account, ban, demote};
use crate::community::{Community, Shape};

fn main() {
    let part = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    let tidewater = Shape { members: 40_000, batch: 40, bans: 10_000, epochs: 200, lag: 3 };
    let shapes = [
        ("tidewater", tidewater),
        ("racing", Shape { lag: 60, ..tidewater }),
        ("singles", Shape { batch: 1, ..tidewater }),
        ("million", Shape { members: 1_000_000, batch: 400, ..tidewater }),
    ];
    for (name, shape) in shapes {
        if part.as_ref().is_none_or(|part| part == name) {
            println!("\n{name}: {shape:?}");
            measure(&mut Community::new(shape));
        }
    }
    if part.is_none_or(|part| part == "hostile") {
        hostile::measure();
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (black_box(work()), start.elapsed())
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
    println!("  {what:<44} median {median:>9.1?}, worst of {} {worst:.1?}", times.len());
}

/// Inserts events, and asks what a client asks after each change.
fn take_in(authority: &mut Authority, events: impl IntoIterator<Item = Event>) {
    assert!(authority.insert_all(events).dropped.is_empty());
    black_box((authority.sendable(ALL).is_ok(), authority.fingerprint(), authority.held()));
}

fn measure(community: &mut Community) {
    let authority = measure_catching_up(community);
    measure_queries(&authority, &community.events);

    let bans: Vec<_> =
        (0..1_000).map(|n| community.act(n % 200, ban(&[account(20_000 + n)]))).collect();
    let mut live = authority.clone();
    let plain = bans.iter().map(|ban| timed(|| live.insert(ban.clone())).1);
    report("one more ban", plain.collect());
    let mut snapshots = vec![authority.clone()];
    let mut times = Vec::new();
    let memory = allocation_counter::measure(|| {
        for ban in &bans {
            let (next, time) = timed(|| {
                let mut next = snapshots[snapshots.len() - 1].clone();
                take_in(&mut next, [ban.clone()]);
                next
            });
            snapshots.push(next);
            times.push(time);
        }
    });
    report("the same in a clone, with both digests", times);
    println!("  each such snapshot adds {} bytes", memory.bytes_current / bans.len() as i64);

    let before_wave = community.heads();
    let wave = (0..3_000).map(|n| community.act(0, ban(&[account(30_000 + n)])));
    take_in(&mut live, wave);
    let demotion = community.act_after(community::AN_ADMIN, before_wave, demote(community.key(0)));
    let late = (0..5).map(|_| {
        let mut live = live.clone();
        let banned = live.banned_count();
        let time = timed(|| take_in(&mut live, [demotion.clone()])).1;
        assert_eq!(banned - live.banned_count(), 3_000);
        time
    });
    report("a late demotion that voids 3,000 bans", late.collect());
}

fn measure_catching_up(community: &Community) -> Authority {
    let (events, id) = (&community.events, community.events[0].community());
    let packs: Vec<_> = events.chunks(256).flat_map(pack).collect();
    let from_packs = || {
        let mut authority = Authority::new(id);
        let events = packs.iter().flat_map(|each| unpack(&each.bytes, id).unwrap());
        take_in(&mut authority, events.map(|event| Arc::new(event.verify(id).unwrap())));
        authority
    };
    let raw: usize = events.iter().map(|event| event.to_bytes().len()).sum();
    let packed: usize = packs.iter().map(|each| each.bytes.len()).sum();
    println!("  {} events: {raw} bytes, or {packed} packed 256 at a time", events.len());
    report("unpack, verify and fold from nothing", (0..3).map(|_| timed(from_packs).1).collect());
    let fold = |_| timed(|| take_in(&mut Authority::new(id), events.iter().cloned())).1;
    report("of which the fold", (0..3).map(fold).collect());

    let mut authority = Authority::new(id);
    let memory = allocation_counter::measure(|| authority = from_packs());
    let (megabytes, members) = (memory.bytes_current as f64 / 1e6, authority.member_count(ALL));
    println!(
        "  {megabytes:.1} MB in {} allocations for {members} members, events included",
        memory.count_current
    );
    authority
}

fn measure_queries(authority: &Authority, events: &[Event]) {
    let keys: Vec<_> = (0..40_000).map(account).collect();
    let ids: Vec<_> = events.iter().map(|event| event.id()).collect();
    let rotations = events.iter().filter(|event| matches!(event.action(), Action::Rotate { .. }));
    let rotations: Vec<_> = rotations.map(|event| event.id()).collect();
    let queries: [(&str, &dyn Fn(usize) -> bool); 6] = [
        ("is_member", &|n| authority.is_member(ALL, keys[n % keys.len()])),
        ("is_banned and rank", &|n| {
            authority.is_banned(keys[n % keys.len()]) | (authority.rank(keys[n % keys.len()]).0 > 0)
        }),
        ("epoch and sendable", &|_| {
            authority.epoch(ALL).is_some() & authority.sendable(ALL).is_ok()
        }),
        ("edition", &|_| authority.edition(Field::Lockdown).is_some()),
        ("in_past", &|n| authority.in_past(ids[n % ids.len()], ids[n * 7_919 % ids.len()])),
        ("in_audience, of any epoch", &|n| {
            authority.in_audience(rotations[n % rotations.len()], keys[n % keys.len()])
        }),
    ];
    for (name, query) in queries {
        let rounds = (0..5)
            .map(|_| timed(|| (0..40_000).filter(|&n| query(black_box(n))).count()).1 / 40_000);
        report(name, rounds.collect());
    }
}
