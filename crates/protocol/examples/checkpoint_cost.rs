//! What a checkpoint of a lab's past costs: `cargo run --example checkpoint_cost -- HISTORY/log.bin EVENTS_AFTER_THE_BASE`.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use folkmoot_protocol::authority::{Authority, Footing};
use folkmoot_protocol::checkpoint::Offer;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::Unverified;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::pack::pack;
use folkmoot_protocol::wire::pad;

const ALL: Scope = Scope::Community;

/// A payload's tag and length, its sealing, and an envelope with two addresses on a relay with feeds.
const WRAPPING_BYTES: usize = 4 + 40 + 80;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (start, result) = (Instant::now(), work());
    println!("{what}: {:.1?}", start.elapsed());
    result
}

fn sent_bytes(payloads: impl Iterator<Item = Vec<u8>>) -> usize {
    payloads.map(|payload| pad(payload).len() + WRAPPING_BYTES).sum()
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, path, after] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a log.bin, and how many events are to follow the base".into());
    };
    let events = Vec::<Unverified>::from_bytes(&std::fs::read(path)?)?;
    let events = Vec::from_iter(events.into_iter().map(|event| Arc::new(event.checked_before())));
    let until = events.iter().nth_back(after.parse()?).ok_or("the log is too short")?.at();
    let mut whole = Authority::new(events[0].community());
    timed("fold the whole log", || whole.restore_all(events.iter().cloned()));
    let (members, banned) = (whole.member_count(ALL), whole.banned_count());
    println!("{} events, {members} members, {banned} banned", events.len());

    let base = timed("choose a base", || whole.checkpoint_base(until)).ok_or("there is no base")?;
    let checkpoint = timed("make the checkpoint", || whole.checkpoint(base))?;
    let (offer, parts) = Offer::new(&checkpoint, &[]).ok_or("it is too large")?;
    let later = Vec::from_iter(events.iter().filter(|it| whole.in_past(base, it.id())).cloned());
    let packed = |events: &[_]| sent_bytes(events.chunks(128).flat_map(pack).map(|it| it.bytes));
    println!("{:?}", checkpoint.sizes());
    println!("{} parts: {} bytes", parts.len(), sent_bytes(parts.iter().map(|it| it.0.to_vec())));
    println!("{} later events: {} bytes", later.len(), packed(&later));
    println!("the whole log: {} bytes", packed(&events));

    let contents = timed("assemble and check", || offer.assemble(whole.community(), &parts))?;
    let mut fold = timed("begin a fold", || Authority::provisional(&contents.checkpoint))?;
    timed("fold the later events", || fold.insert_all(later));
    let named = events.iter().filter_map(|it| it.action().admitted()).flat_map(|(_, keys)| keys);
    let accounts = Vec::from_iter(named.chain(whole.banned()));
    let standings = |fold: &Authority| {
        Vec::from_iter(accounts.iter().map(|&key| (fold.is_member(ALL, key), fold.is_banned(key))))
    };
    let said = timed(&format!("ask about {} accounts", accounts.len()), || standings(&fold));
    assert!(said == standings(&whole) && fold.footing() == Footing::Vouched);
    assert!(fold.member_count(ALL) == members && fold.staff() == whole.staff());
    assert!(fold.editions().eq(whole.editions()) && fold.request_key() == whole.request_key());
    assert!(fold.epoch(ALL) == whole.epoch(ALL) && fold.sendable(ALL) == whole.sendable(ALL));
    let memory = allocation_counter::measure(|| {
        std::mem::forget(Authority::provisional(&contents.checkpoint));
    });
    println!("a fold that has just begun holds {} bytes", memory.bytes_current);
    Ok(())
}
