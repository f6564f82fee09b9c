//! Random troubles, after which every envelope that an honest relay holds has been delivered exactly once.

use folkmoot_feeds::{Filter, Incarnation, Position, Reply};
use folkmoot_pool::{Class, Config, Stream};
use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::stock_relay::StockRelay;
use crate::world::*;

const LIARS: usize = 3;
const RELAYS: usize = 6;

/// Drops, repeats and alters records, and lies about positions.
fn liar(seed: u64) -> Tamper {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    Box::new(move |reply| match (rng.random_range(0..10), reply) {
        (0, Reply::Event { .. } | Reply::Ids { .. } | Reply::Reached { .. }) => Vec::new(),
        (1, reply @ (Reply::Event { .. } | Reply::Ids { .. } | Reply::Opened { .. })) => {
            vec![reply.clone(), reply]
        }
        (2, Reply::Reached { feed, .. }) => {
            vec![Reply::Skipped { feed, offset: rng.random::<u64>() >> rng.random_range(0..64) }]
        }
        (2..6, Reply::Opened { feed, .. }) => {
            let position = Position {
                incarnation: Incarnation(rng.random()),
                offset: rng.random::<u64>() >> rng.random_range(0..64),
            };
            vec![Reply::Opened { feed, position }]
        }
        (3, Reply::Event { number, mut envelope }) => {
            envelope.content[0] = JUNK;
            vec![Reply::Event { number, envelope }]
        }
        (_, reply) => vec![reply],
    })
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 0, ..ProptestConfig::with_cases(64) })]

    #[test]
    fn everything_arrives_once(seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new(RELAYS, 0);
        world.add_reader(seed);
        (0..LIARS).for_each(|relay| world.relays[relay].tamper = liar(rng.random()));
        world.relays[RELAYS - 1].stock = rng.random_bool(0.5).then(StockRelay::default);
        // An honest stock relay sends everything again within its slack, each time that it is reconnected.
        let junk = folkmoot_pool::Allowance { bytes_per_second: 1 << 20, ..Config::default().waste };
        let listen = |addresses: &[_]| Stream { junk, ..stream(Class::Chat, Filter::at(addresses.iter().copied())) };
        world.pool().listen(CHAT, listen(&[CHANNEL])).unwrap();
        let mut ids = Vec::new();
        for _ in 0..150 {
            let relay = rng.random_range(0..RELAYS);
            match rng.random_range(0..20) {
                0 => world.cut(relay),
                1..4 if !world.relays[relay].up => world.restart(relay),
                4 => world.relays[relay].bytes_per_second = rng.random_bool(0.5).then_some(2_000),
                5 => world.relays[relay].stalls = relay < LIARS,
                6 => world.pool().listen(CHAT, listen(&[CHANNEL, OTHER_CHANNEL][..rng.random_range(1..=2)])).unwrap(),
                _ => {
                    for _ in 0..rng.random_range(1..6) {
                        let envelope = world.envelope([CHANNEL, OTHER_CHANNEL][rng.random_range(0..2)]);
                        let honest = rng.random_range(LIARS..RELAYS);
                        ids.push(world.put(&envelope, (0..RELAYS).filter(|&relay| relay == honest || rng.random())));
                    }
                }
            }
            world.run(ms(rng.random_range(0..400)));
        }
        world.relays.iter_mut().for_each(|relay| (relay.up, relay.bytes_per_second) = (true, None));
        world.pool().listen(CHAT, listen(&[CHANNEL, OTHER_CHANNEL])).unwrap();
        world.run(secs(30));
        prop_assert_eq!(ids.iter().filter(|id| !world.has(id)).count(), 0);
        prop_assert_eq!(world.reader().deliveries, ids.len());
    }
}
