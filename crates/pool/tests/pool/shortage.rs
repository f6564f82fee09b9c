//! A reader whose own machine is short of time.

use std::ops::Range;
use std::time::Duration;

use folkmoot_feeds::{NostrId, Priority, Reply, ShortId};
use folkmoot_pool::{Event, RelaySet};

use crate::world::*;

/// 600 messages a second take two thirds of it.
const ENOUGH: Processor = Processor { bytes_per_second: 450_000, wait: ms(20) };

type Said = Vec<(NostrId, Duration)>;

/// Says 600 messages a second, and leaves time for them to arrive. In the seconds of the `shortage`, the reader has only `scarce`.
fn talk(world: &mut World, seconds: u64, shortage: Range<u64>, scarce: Processor) -> Said {
    let mut said = Vec::new();
    for second in 0..seconds {
        world.readers[0].processor = Some(if shortage.contains(&second) { scarce } else { ENOUGH });
        for _ in 0..200 {
            said.extend([(); 3].map(|()| (world.say(), world.now)));
            world.run(TICK);
        }
    }
    world.run(secs(30));
    said
}

fn slowest(world: &World, said: &[(NostrId, Duration)]) -> Duration {
    let delay = |(id, at): &(NostrId, Duration)| {
        *world.reader().delivered.get(id).expect("a message was lost") - *at
    };
    said.iter().map(delay).max().unwrap()
}

#[test]
fn after_a_long_shortage_new_chat_goes_before_the_backlog_and_a_message_costs_little_more() {
    let mut world = World::chatting(8);
    let said =
        talk(&mut world, 60, 5..30, Processor { bytes_per_second: 2_000_000, wait: ms(1_500) });
    let (backlog, new) = said.split_at(45 * 600);
    assert!(slowest(&world, backlog) > secs(20));
    assert!(slowest(&world, new) < secs(2), "{:?}", slowest(&world, new));
    let bytes_each = world.reader().bytes / said.len();
    assert!(bytes_each < 550, "{bytes_each}, against 499 in calm");
}

#[test]
fn a_backlog_of_under_ten_seconds_is_read_in_order() {
    let mut world = World::chatting(8);
    let said = talk(&mut world, 35, 5..30, Processor { bytes_per_second: 250_000, wait: ms(50) });
    assert!((secs(8)..secs(10)).contains(&slowest(&world, &said)), "{:?}", slowest(&world, &said));
}

#[test]
fn a_relay_that_invents_ids_does_not_hold_up_a_backlog_whichever_it_is() {
    for liar in 0..8 {
        let mut world = World::chatting(8);
        let mut invented = 0_u32;
        world.relays[liar].tamper = Box::new(move |mut reply| {
            if let Reply::Ids { number: 0, ids } = &mut reply {
                for _ in 0..ids.len() {
                    invented += 1;
                    ids.push(ShortId(std::array::from_fn(|at| invented.to_le_bytes()[at % 4])));
                }
            }
            vec![reply]
        });
        let said =
            talk(&mut world, 15, 2..15, Processor { bytes_per_second: 400_000, wait: ms(100) });
        assert!(slowest(&world, &said) < secs(4), "{liar}: {:?}", slowest(&world, &said));
    }
}

/// She is flushed before she has read her sockets, as when calls use up her first turn.
#[test]
fn a_pause_of_the_readers_own_costs_no_connection_and_no_second_request() {
    for mut world in [World::new(3, 1), World::stock(3)] {
        world.pool().listen(SENIORS, control_by(&[1])).unwrap();
        world.run(secs(1));
        let (now, post) = (world.clocks(), world.envelope(CHANNEL));
        world.pool().sync(now);
        world.pool().publish(&post, Priority::Chat, RelaySet::ALL).unwrap();
        world.run(TICK);
        world.readers[0].is_stopped = true;
        world.run(secs(60));
        let now = world.clocks();
        world.pool().flush(now);
        assert_eq!(world.pool().poll_output(), None);
        world.readers[0].is_stopped = false;
        world.run(secs(1));
        assert!(!world.reader().saw(|event| matches!(event, Event::Disconnected(_))));
        assert!(world.pool().publishing().is_empty());
    }
}
