//! What rotations cost: `cargo bench -p folkmoot-protocol --bench keys [-- MEMBERS...]`. `RAYON_NUM_THREADS=1` keeps
//! them to one core.
//!
//! Bytes are those of the pieces, before envelopes add padding and base64.

#[allow(dead_code)]
#[path = "../../tests/keys/world.rs"]
mod world;

use std::time::{Duration, Instant};

use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::keys::{Forest, Keyring, NewEpoch, Piece, ScopeRoster};
use world::{COMMUNITY, World};

/// The members whose side of each rotation is measured.
const SAMPLE: usize = 500;

fn main() {
    let sizes: Vec<usize> = std::env::args().filter_map(|size| size.parse().ok()).collect();
    for &size in if sizes.is_empty() { &[40_000, 1_000_000] } else { &sizes[..] } {
        println!("\n{size} members");
        let mut bench = Bench::new(size);
        bench.rotations("full build", 1, 0, 0, "3 s at 40,000");
        bench.rotations("one ban", 200, 1, 0, "100 wraps, 10 KB, 10 ms; 150 wraps at 1,000,000");
        bench.returners();
        bench.cold_load();
        bench.rotations("one ban and one join", 20, 1, 1, "");
        bench.rotations("3,000 bans in 8 epochs", 8, 375, 0, "60,000 wraps in all");
        bench.rotations("400 bans and 400 joins", 8, 400, 400, "");
        bench.returners();
        bench.cold_load();
    }
}

struct Bench {
    world: World,
    sample: Vec<SecretKey>,
    /// Those who may be banned.
    others: Vec<SecretKey>,
}

impl Bench {
    fn new(size: usize) -> Self {
        let mut world = World::new(1);
        let sample = world.join(SAMPLE);
        let others = world.join(size - SAMPLE - 1);
        Self { world, sample, others }
    }

    fn current(&self) -> EventId {
        self.world.authority.epoch(COMMUNITY).unwrap()
    }

    fn rotations(&mut self, name: &str, epochs: usize, bans: usize, joins: usize, target: &str) {
        let [mut ms, mut wraps, mut kb, mut pieces, mut received, mut open_us] = Default::default();
        let owner = self.world.owner.clone();
        for _ in 0..epochs {
            // Keys are random, so any of them are scattered.
            self.world.ban(&owner, &self.others.split_off(self.others.len() - bans));
            self.world.join(joins);
            let (time, epoch) = self.rotate();
            Figures::add(&mut ms, time.as_secs_f64() * 1e3);
            Figures::add(&mut wraps, epoch.cost.wraps as f64);
            Figures::add(&mut kb, kilobytes(epoch.pieces.iter().map(|(_, piece)| piece)));
            Figures::add(&mut pieces, epoch.pieces.len() as f64);
            let id = self.world.publish(&owner, COMMUNITY, epoch);
            for member in &self.sample {
                let pushed = self.world.pushed(member, id);
                let keyring = self.world.keyrings.entry(member.public()).or_default();
                let (time, opening) =
                    timed(|| keyring.open(member, &self.world.authority, id, &pushed));
                assert_eq!(opening, self.world.opened(id));
                Figures::add(&mut received, kilobytes(pushed.values()));
                Figures::add(&mut open_us, time.as_secs_f64() * 1e6);
            }
        }
        println!("{name}{}{target}", if target.is_empty() { "" } else { "; target: " });
        println!(
            "  rotator: {ms} ms, {wraps} wraps ({} in all), {kb} KB, {pieces} pieces",
            wraps.sum()
        );
        println!("  member:  {received} KB pushed, {open_us} µs to open");
    }

    /// Times all that a steward does who has the current forest and keys.
    fn rotate(&mut self) -> (Duration, NewEpoch) {
        let (owner, current) = (self.world.owner.clone(), self.current());
        self.world.open(&owner, current);
        let forest = self.world.forest(COMMUNITY);
        let World { authority, keyrings, rng, .. } = &mut self.world;
        timed(|| {
            let inheritance = keyrings[&owner.public()].inheritance(authority, COMMUNITY, false);
            let roster = ScopeRoster(authority, COMMUNITY);
            forest.rotate(&roster, &owner, &Default::default(), &inheritance, rng).unwrap()
        })
    }

    fn returners(&self) {
        let [mut rounds, mut kb, mut ms] = Default::default();
        for member in &self.sample {
            let (time, fetched) = timed(|| {
                self.world.fetch_and_open(member, &mut Keyring::default(), self.current())
            });
            Figures::add(&mut rounds, fetched.len() as f64);
            Figures::add(&mut kb, kilobytes(fetched.values()));
            Figures::add(&mut ms, time.as_secs_f64() * 1e3);
        }
        println!("a member with no keys: {rounds} rounds, {kb} KB, {ms} ms");
    }

    fn cold_load(&self) {
        let rotation = self.world.authority.event(self.current()).unwrap();
        let (mut forest, mut fetched, mut rounds) = (Forest::default(), world::Store::new(), 0);
        let start = Instant::now();
        while let wanted @ [_, ..] =
            &forest.load(rotation, &self.world.roster(COMMUNITY), &fetched)[..]
        {
            fetched.extend(wanted.iter().map(|name| (*name, self.world.pieces[name].clone())));
            rounds += 1;
        }
        let (count, kb, time) = (fetched.len(), kilobytes(fetched.values()), start.elapsed());
        println!(
            "a steward with no forest: {rounds} rounds, {count} pieces, {kb:.0} KB, {time:.0?}"
        );
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (Duration, T) {
    let start = Instant::now();
    let result = work();
    (start.elapsed(), result)
}

fn kilobytes<'a>(pieces: impl Iterator<Item = &'a Piece>) -> f64 {
    pieces.map(|piece| piece.bytes().len()).sum::<usize>() as f64 / 1e3
}

/// Shown as the median and, if it differs, the greatest.
#[derive(Default)]
struct Figures(Vec<f64>);

impl Figures {
    fn add(&mut self, figure: f64) {
        self.0.push(figure);
    }

    fn sum(&self) -> f64 {
        self.0.iter().sum()
    }
}

impl std::fmt::Display for Figures {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut sorted = self.0.clone();
        sorted.sort_by(f64::total_cmp);
        let [median, most] =
            [sorted.len() / 2, sorted.len() - 1].map(|at| (sorted[at] * 10.0).ceil() / 10.0);
        if median == most { write!(f, "{median}") } else { write!(f, "{median} (most {most})") }
    }
}
